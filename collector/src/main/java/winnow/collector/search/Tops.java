package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import winnow.model.IdSet;

/**
 * The members of a quick search that all others hang from, each with its due TID.
 *
 * <p>All that a set releases counts from its oldest top. If one old top could date a large new set,
 * each would leave several as old, and under a steady load the lag would grow for ever.
 */
final class Tops {
  /** Work that is handed on shares a job within a quarter of its age, and must stay together. */
  private static final long SPANS_AN_AGE = 3;

  private final Long2LongOpenHashMap dues = new Long2LongOpenHashMap();

  void add(long id, long due) {
    dues.put(id, due);
  }

  /**
   * In a fiber: the members that fell due long after the middle top, and the tops that did so long
   * before it.
   *
   * @param ageMs for how long a TID has been due
   */
  IdSet ofOtherAges(IdSet members, LongUnaryOperator ageMs, SearchContext context) {
    IdSet others = new IdSet();
    if (dues.isEmpty()) {
      return others;
    }
    long[] sorted = dues.values().longStream().sorted().toArray();
    long middleMs = ageMs.applyAsLong(sorted[(sorted.length - 1) / 2]);
    long spanMs = Math.max(context.limits().sweeping().ageSpanMs(), middleMs / SPANS_AN_AGE);
    dues.forEach(
        (id, due) -> {
          if (ageMs.applyAsLong(due) > middleMs + spanMs) {
            others.add(id);
          }
        });
    for (IdSet rest = members.copy(); middleMs > spanMs && !rest.isEmpty(); ) {
      context.sketch(rest.take(context.limits().sweepCandidates())).stream()
          .filter(row -> ageMs.applyAsLong(row.due()) < middleMs - spanMs)
          .forEach(row -> others.add(row.id()));
    }
    return others.and(members);
  }

  OptionalLong earliestDueAmong(IdSet ids) {
    return dues.keySet().longStream().filter(ids::contains).map(dues).min();
  }
}
