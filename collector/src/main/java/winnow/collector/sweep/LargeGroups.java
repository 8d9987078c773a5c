package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.trash.Detach;
import winnow.collector.index.trash.Mark;
import winnow.model.IdSet;
import winnow.replica.Replica;

/**
 * The large groups of orphans whose tops are in this partition. The judge has walked them, so each
 * is first proposed as it was marked: a tenth of the way into its window, or else when it is due.
 */
final class LargeGroups {
  private record Group(long commit, long top) {}

  private final Replica replica;
  private final Index index;
  private final Set<Group> offeredEarly = new HashSet<>();
  private final Set<Group> takenWhenDue = new HashSet<>();

  LargeGroups(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
  }

  /**
   * Hands over a job for each group that is ready, once. A top that has been used is due with that
   * use.
   */
  void offerEarly(Consumer<Job> onReady) {
    Set<Group> groups = groups();
    offeredEarly.retainAll(groups);
    takenWhenDue.retainAll(groups);
    long last = Math.min(replica.time().earlyFloor(), index.marks().judged().through());
    for (Group group : groups) {
      Row top = offeredEarly.contains(group) ? null : index.row(group.top());
      long due = top == null ? 0 : Math.max(group.commit(), top.used());
      if (due > replica.time().floor() && due <= last) {
        offeredEarly.add(group);
        onReady.accept(Job.early(IdSet.of(group.top()), due).whole(group.commit()));
      }
    }
  }

  /** For when the sweeps that it has begun have been dropped. */
  void forgetOffers() {
    offeredEarly.clear();
    takenWhenDue.clear();
  }

  /** Takes the tops of large groups out of a job's due candidates, and returns a job for each. */
  List<Job> takeFrom(IdSet candidates, Job job) {
    List<Job> jobs = new ArrayList<>();
    Map<Long, IdSet> small = new HashMap<>();
    for (long id : candidates.toArray()) {
      Mark mark = index.marks().trash().largeMarkOf(id);
      Row row =
          mark.isSetBy(index.horizon()) && mark.top() == id && isLarge(mark.size().objects())
              ? index.row(id)
              : null;
      if (row != null
          && row.used() <= index.horizon()
          && !isPrepared(id)
          && !small.computeIfAbsent(mark.commit(), this::smallTops).contains(id)
          && takenWhenDue.add(new Group(mark.commit(), id))) {
        candidates.remove(id);
        jobs.add(job.only(IdSet.of(id)).whole(mark.commit()));
      }
    }
    return jobs;
  }

  /**
   * A large commit may be many small groups. One search of those is quicker than a set for each.
   */
  private IdSet smallTops(long commit) {
    IdSet tops = new IdSet();
    index
        .marks()
        .trash()
        .find(commit)
        .ifPresent(
            detach -> {
              List<Detach.Group> own =
                  detach.groups().stream()
                      .filter(group -> group.ids().contains(group.top()))
                      .toList();
              if (own.size() > index.limits().sweeping().laneSweeps()
                  && !isLarge(detach.size().objects() / own.size())) {
                own.stream()
                    .filter(group -> !isLarge(group.ids().size() * replica.partitions()))
                    .forEach(group -> tops.add(group.top()));
              }
            });
    return tops;
  }

  private Set<Group> groups() {
    Set<Group> groups = new LinkedHashSet<>();
    for (Detach detach : index.marks().trash().large()) {
      for (Detach.Group group : detach.groups()) {
        if (isLarge(detach.size().objects()) && group.ids().contains(group.top())) {
          groups.add(new Group(detach.commit(), group.top()));
        }
      }
    }
    return groups;
  }

  /**
   * A set that a later use keeps is condemned for that use's window, and must not be taken from
   * there.
   */
  private boolean isPrepared(long top) {
    return replica.reclaimed().openSets().stream()
        .anyMatch(set -> set.close().isPresent() && set.hasMember(top));
  }

  private boolean isLarge(long objects) {
    return objects >= index.limits().early().objects();
  }
}
