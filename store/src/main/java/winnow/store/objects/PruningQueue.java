package winnow.store.objects;

import java.util.ArrayList;
import java.util.List;
import winnow.replica.Replica;
import winnow.store.Backlog;
import winnow.store.objects.OldVersions.Replaced;

/** Old versions that wait for the same floor to pass the TIDs that replaced them. */
final class PruningQueue {
  /** In TID order, and stored as one row. */
  record Group(List<Replaced> versions) {}

  private final Replica replica;
  private final int versionsAGroup;
  private final Backlog<Group> groups;
  private final List<Replaced> recent = new ArrayList<>();

  /** Those from a peer arrive by id, so they cannot join the groups. They go in the first. */
  private final List<VersionQueue> unordered;

  /** The first TID in the oldest group, or 0 if it has not been read. */
  private long oldestGroupAt;

  PruningQueue(Replica replica, int versionsAGroup, char groupsKind, char... unorderedKinds) {
    this.replica = replica;
    this.versionsAGroup = versionsAGroup;
    groups = new Backlog<>(replica.rows(), groupsKind, Group.class);
    unordered = new ArrayList<>();
    for (char kind : unorderedKinds) {
      unordered.add(new VersionQueue(replica.rows(), kind));
    }
  }

  /** For a version that the log has just replaced. */
  void add(Replaced version) {
    recent.add(version);
    if (recent.size() == versionsAGroup) {
      flush();
    }
  }

  void addCopied(Replaced version) {
    unordered.getFirst().add(version);
  }

  void flush() {
    if (!recent.isEmpty()) {
      groups.add(replica.time().clockMs(), new Group(recent));
      recent.clear();
    }
  }

  boolean isEmpty() {
    return recent.isEmpty() && oldest() == VersionQueue.NONE;
  }

  /** The lowest TID that replaced one of them, or {@link VersionQueue#NONE}. */
  long oldest() {
    if (oldestGroupAt == 0 && groups.size() > 0) {
      oldestGroupAt = groups.get(0).work().versions().getFirst().tid();
    }
    long oldest = oldestGroupAt == 0 ? VersionQueue.NONE : oldestGroupAt;
    for (VersionQueue queue : unordered) {
      oldest = Math.min(oldest, queue.oldest());
    }
    return oldest;
  }

  /** Removes and returns at most a group of versions. The floor must have reached the oldest. */
  List<Replaced> take(long floor) {
    for (VersionQueue queue : unordered) {
      if (queue.oldest() <= floor) {
        return queue.take(floor, versionsAGroup);
      }
    }
    return takeFromOldestGroup(floor);
  }

  /** The floor may stand inside a group for days, so the earlier versions do not wait for it. */
  private List<Replaced> takeFromOldestGroup(long floor) {
    List<Replaced> versions = groups.get(0).work().versions();
    int due = (int) versions.stream().takeWhile(it -> it.tid() <= floor).count();
    if (due == versions.size()) {
      groups.removeOldest(1);
    } else {
      groups.replaceOldest(new Group(versions.subList(due, versions.size())));
    }
    oldestGroupAt = 0;
    return versions.subList(0, due);
  }
}
