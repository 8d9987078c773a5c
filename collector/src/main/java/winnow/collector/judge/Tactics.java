package winnow.collector.judge;

import com.google.common.math.LongMath;
import java.util.function.Supplier;
import winnow.collector.index.CollectorTuning;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;

/**
 * Chooses how each search of a {@link LargeCommit} decides one group of unseated objects.
 *
 * <p>It climbs from a few of them. Of many, it climbs only from a sample. If some of that is dead,
 * the workers search below all the others together, and if none is, the others are {@link Reseating
 * reseated}. The sample doubles each time, so what neither can decide is climbed in the end.
 */
final class Tactics {
  /** The first sample is this fraction of a batch of climbs. */
  private static final int SAMPLES_A_BATCH = 256;

  /** A search below many objects may read so many times the rows that their sample promises. */
  private static final int MARGIN = 4;

  /** With parent pointers, an object has about two references. */
  private static final int REFERENCES_A_LINE = 2;

  private static final int MOST_GROWTH = 1 << 20;
  private static final int RAISES_SINCE = 7;

  private final Supplier<SearchContext> living;
  private final CollectorTuning limits;
  private final LineLog ranks;
  private int growth = 1;

  /** Whether the last reseating has left most of its objects, which are then cheaper to climb. */
  private boolean climbsFromAll;

  /** {@code living} gives a view of all that the attempt has logged so far. */
  Tactics(Supplier<SearchContext> living, LineLog ranks) {
    this.living = living;
    this.ranks = ranks;
    limits = living.get().limits();
  }

  /** In a fiber: adds some of the dead to the search, and returns some that now have supports. */
  IdSet search(Search search, IdSet unseated) {
    long sampled = (long) growth * Math.ceilDiv(limits.sweepCandidates(), SAMPLES_A_BATCH);
    int climbs = Math.clamp(climbsFromAll ? unseated.size() : sampled, 1, Integer.MAX_VALUE);
    long linesBefore = ranks.found();
    Search.Sample sample = search.decideSome(unseated, climbs);
    IdSet rest = sample.undecided();
    IdSet reseated = new IdSet();
    climbsFromAll = false;
    if (!rest.isEmpty() && sample.deadEach() > 0) {
      // A larger set spreads by itself, and says little of the others.
      long rows = Math.min(sample.deadEach(), limits.spreading().rows()) * rest.size();
      search.fall(rest, LongMath.saturatedMultiply(rows, (long) MARGIN * growth));
    } else if (!rest.isEmpty() && search.members().isEmpty() && mayRaise()) {
      // A raise should take no more lines than a climb has.
      long linesEach = Math.ceilDiv(ranks.found() - linesBefore, climbs);
      int room = Math.clamp(REFERENCES_A_LINE * linesEach, 1, 2 * limits.inlineLinks());
      ranks.flush();
      reseated = Reseating.run(living.get(), ranks, rest, room);
      climbsFromAll = 2 * rest.without(reseated).size() > rest.size();
    }
    growth = Math.min(2 * growth, MOST_GROWTH);
    return reseated;
  }

  private boolean mayRaise() {
    return living.get().replica().cluster().topology().clusterVersion() >= RAISES_SINCE;
  }
}
