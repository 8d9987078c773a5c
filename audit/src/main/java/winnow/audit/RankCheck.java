package winnow.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.Role;
import winnow.runtime.Unavailable;

/**
 * Checks the ranks and supports of a sample of objects. Where they are wrong, the collector could
 * overlook the day that an object becomes an orphan.
 */
final class RankCheck {
  /** Few enough that looking them up is one short step. */
  private static final int REQUEST_IDS = 256;

  /**
   * The sampled objects that break a rule.
   *
   * @param living they have no mark, and lack the lower, unmarked referrer that the judge relies on
   * @param detached they have a mark and no lower referrer, and so must be queued
   */
  record Unsupported(IdSet living, IdSet detached) {}

  private final CheckpointHolders auditCopies;
  private final Verdicts verdicts;
  private final Unsupported unsupported = new Unsupported(new IdSet(), new IdSet());
  private List<Calls.Sampled> waiting = new ArrayList<>();

  /** For unmarked objects, the referrers that would support them if they had no mark. */
  private final Map<Long, IdSet> markedSupports = new HashMap<>();

  /** By the first {@link #add}, the verdicts must have the large detaches. */
  RankCheck(CheckpointHolders auditCopies, Verdicts verdicts) {
    this.auditCopies = auditCopies;
    this.verdicts = verdicts;
  }

  /** In a fiber. Objects gather, so that each partition is asked about many at once. */
  void add(List<Calls.Sampled> sample) {
    waiting.addAll(sample);
    if (waiting.size() >= auditCopies.tuning().requestIds()) {
      checkWaiting();
    }
  }

  /**
   * In a fiber, after the last {@link #add}. The judge logs a commit's new supports before the
   * verdict that takes their marks away, and the marker may lie between.
   */
  Unsupported finish(Mark mark) {
    checkWaiting();
    unsupported.living().removeAll(verdicts.unjudged());
    markedSupports.keySet().removeIf(id -> !unsupported.living().contains(id));
    if (!markedSupports.isEmpty()) {
      IdSet revived = verdicts.mayBeRevived(mark);
      markedSupports.values().removeIf(supports -> !supports.intersects(revived));
      markedSupports.keySet().forEach(unsupported.living()::remove);
    }
    return unsupported;
  }

  private void checkWaiting() {
    List<Calls.Sampled> objects = waiting;
    waiting = new ArrayList<>();
    IdSet referrers = new IdSet();
    objects.forEach(object -> Arrays.stream(object.referrers()).forEach(referrers::add));
    Map<Long, Rank> ranks = new HashMap<>();
    IdSet gone = referrers.and(verdicts.detached());
    Map<Integer, IdSet> shares = referrers.byPartition(auditCopies.partitions());
    while (!shares.values().stream().allMatch(IdSet::isEmpty)) {
      auditCopies.askAll(
          Role.COLLECTOR,
          copy -> lookUp(copy, shares.getOrDefault(copy.partition(), new IdSet()), ranks, gone));
    }
    for (Calls.Sampled object : objects) {
      LongStream lower =
          Arrays.stream(object.referrers())
              .filter(id -> mayBeBelow(ranks.getOrDefault(id, Rank.TOP), object.rank()));
      if (object.marked() || verdicts.detached().contains(object.id())) {
        if (!object.rank().equals(Rank.OLD) && lower.findAny().isEmpty()) {
          unsupported.detached().add(object.id());
        }
      } else {
        checkLiving(object, lower, gone);
      }
    }
  }

  private void checkLiving(Calls.Sampled object, LongStream lower, IdSet gone) {
    long[] supports = lower.filter(id -> object.support() < 0 || id == object.support()).toArray();
    if (Arrays.stream(supports).allMatch(gone::contains)) {
      unsupported.living().add(object.id());
      if (supports.length > 0) {
        markedSupports.put(object.id(), IdSet.of(supports));
      }
    }
  }

  /** The rows of a build share one rank, and have no order that could be checked. */
  private static boolean mayBeBelow(Rank referrer, Rank object) {
    return referrer.isBelow(object) || (referrer.equals(Rank.OLD) && object.equals(Rank.OLD));
  }

  /** The copies of a partition take from the same ids, and so share the work. */
  private boolean lookUp(Witness copy, IdSet ids, Map<Long, Rank> ranks, IdSet gone) {
    while (!ids.isEmpty()) {
      long[] some = ids.take(REQUEST_IDS).toArray();
      Calls.Ranks found;
      try {
        found = copy.ask(new Calls.GetRanks(copy.partition(), auditCopies.marker(), some));
      } catch (Unavailable e) {
        ids.addAll(IdSet.of(some));
        throw e;
      }
      gone.addAll(found.gone());
      for (int i = 0; i < some.length; i++) {
        ranks.put(some[i], found.ranks().get(i));
      }
    }
    return true;
  }
}
