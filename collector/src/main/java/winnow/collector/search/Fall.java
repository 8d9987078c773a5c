package winnow.collector.search;

import java.util.stream.IntStream;
import winnow.collector.search.SearchCalls.Along;
import winnow.collector.search.SearchCalls.Followed;
import winnow.collector.search.spread.DistributedWalk;
import winnow.model.IdSet;

/**
 * Finds the dead at and below any number of the judge's unseated objects, with two floods on the
 * workers. Its round trips follow the graph's depth, however many components there are.
 *
 * <p>The first flood goes down the supports, so it enters only what may have fallen, and it lists
 * the referrers of all that it enters. The second starts from those referrers that were not
 * entered, and stays within what was. What that does not reach is dead, since all its referrers are
 * marked or dead too. That holds wherever the first flood has stopped.
 */
final class Fall {
  private final SearchContext context;
  private final Findings findings;

  private Fall(SearchContext context, Findings findings) {
    this.context = context;
    this.findings = findings;
  }

  /**
   * In a fiber. Returns whether it has seen to the referents of all the objects that it began from.
   *
   * @param mostRows after about so many it goes no further down, as it may be in a living subtree
   */
  static boolean run(
      SearchContext context, Findings findings, Along along, IdSet from, long mostRows) {
    // It leaves out of the border what rests on a living object, so it must see every new support.
    context.ranks().flush();
    context.replica().counters().get("falls_searched").increment();
    IntStream.range(0, context.replica().partitions()).forEach(findings.claimedIn::add);
    var latest = context.with(context.view().at(context.replica().position()));
    return new Fall(latest, findings).decide(along, from, mostRows);
  }

  private boolean decide(Along along, IdSet from, long mostRows) {
    DistributedWalk descent = DistributedWalk.downTheSupports(context, along, from, mostRows);
    Followed down = run(descent);
    IdSet dead = down.visited();
    IdSet outside = down.aside().without(dead).without(findings.members);
    if (!outside.isEmpty()) {
      IdSet fence = dead.copy();
      fence.addAll(outside);
      // If this is cut short, all is lost. It may have to go up the first flood's way and down
      // again.
      long mostHops = 2 * descent.depth() + context.limits().spreading().roundTrips();
      DistributedWalk rescue = DistributedWalk.within(context, outside, fence, mostHops);
      Followed reached = run(rescue);
      if (rescue.wasCutShort()) {
        return false;
      }
      // With one referrer, an object that lives cannot rest on one that is dead.
      findings.unseated.addAll(reached.spared().and(dead));
      dead.removeAll(reached.visited());
    }
    findings.members.addAll(dead);
    findings.unseated.addAll(down.spared());
    return from.without(dead).isEmpty();
  }

  private Followed run(DistributedWalk flood) {
    try {
      return flood.run(objects -> findings.walked = Math.max(findings.walked, objects));
    } finally {
      flood.dismiss(false);
    }
  }
}
