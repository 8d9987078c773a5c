package winnow.audit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.message.DetachCalls;
import winnow.model.message.MarkCalls.Origin;
import winnow.model.message.MarkCalls.Part;

/** The former detaches that one verdict of a build marks. */
final class DetachBatch {
  /** Past so many groups of one commit, one top stands for several, as in the judge's verdicts. */
  static final int MOST_GROUPS = 256;

  /** A large detach may take as much work as so many groups of small ones. */
  private static final int GROUPS_AS_A_LARGE_DETACH = 256;

  // For all the small detaches together.
  private static final int MOST_SMALL_OBJECTS = 100_000;
  private static final int MOST_PARENTS = 32_768;

  /** Every partition is sent the size of every commit. */
  private static final int MOST_SIZES_SENT = 1 << 18;

  /**
   * One commit's orphans.
   *
   * @param dropped as in a {@link Part}
   */
  record Detach(Size size, boolean isMadeUp, List<Orphans> groups, ReferenceSet dropped) {
    /** Returns how many groups that adds. */
    private int add(long top, IdSet ids) {
      for (int i = 0; i < groups.size(); i++) {
        if (groups.get(i).top() == top || i == MOST_GROUPS - 1) {
          groups.get(i).ids().addAll(ids);
          return 0;
        }
      }
      groups.add(new Orphans(size.commit(), top, ids));
      return 1;
    }

    boolean isLarge() {
      return DetachBatch.isLarge(size);
    }

    private boolean has(long id) {
      return groups.stream().anyMatch(group -> group.ids().contains(id));
    }
  }

  private final int mostLargeDetaches;
  private final int mostSmallGroups;
  private final Map<Long, Detach> detaches = new TreeMap<>();

  private int largeDetaches;
  private int smallGroups;
  private long smallObjects;

  DetachBatch(AuditTuning tuning, int partitions) {
    mostLargeDetaches = Math.ceilDiv(tuning.verdictGroups(), GROUPS_AS_A_LARGE_DETACH);
    mostSmallGroups = Math.min(tuning.verdictGroups(), MOST_SIZES_SENT / partitions);
  }

  /** Oldest first. */
  Collection<Detach> detaches() {
    return detaches.values();
  }

  boolean has(long commit) {
    return detaches.containsKey(commit);
  }

  /** A commit that it has begun always fits. */
  boolean hasRoomFor(Size size) {
    return has(size.commit())
        || (isLarge(size)
            ? largeDetaches < mostLargeDetaches
            : smallGroups < mostSmallGroups && smallObjects < MOST_SMALL_OBJECTS);
  }

  /** Takes the commit, whether or not there is room. */
  Detach open(Part part) {
    return detaches.computeIfAbsent(
        part.size().commit(),
        _ -> {
          largeDetaches += isLarge(part.size()) ? 1 : 0;
          boolean isMadeUp = part.origin() == Origin.MADE_UP;
          return new Detach(part.size(), isMadeUp, new ArrayList<>(), part.dropped());
        });
  }

  void add(Part part, long top, IdSet ids) {
    int groups = open(part).add(top, ids);
    if (!isLarge(part.size())) {
      smallGroups += groups;
      smallObjects += ids.size();
    }
  }

  /** For each detach, the references that it took from its tops: all of them, or none. */
  ReferenceSet formerParents() {
    ReferenceSet.Builder parents = new ReferenceSet.Builder();
    int room = MOST_PARENTS;
    for (Detach detach : detaches.values()) {
      long[] ids = detach.dropped().ids();
      if (detach.groups().size() < MOST_GROUPS && ids.length <= room) {
        for (int i = 0; i < ids.length; i++) {
          if (detach.has(ids[i])) {
            parents.add(detach.dropped().parents()[i], ids[i]);
            room--;
          }
        }
      }
    }
    return parents.build();
  }

  private static boolean isLarge(Size size) {
    return size.objects() >= DetachCalls.LEAST_LISTED;
  }
}
