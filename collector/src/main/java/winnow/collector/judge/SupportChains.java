package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Row;
import winnow.collector.judge.JudgeCalls.Chains;
import winnow.collector.judge.JudgeCalls.GetChains;
import winnow.collector.reading.Reading;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;

/**
 * Follows the supports of objects that have a build's rank, many at a time. One such object may
 * rest on another, and keep its rank, if the supports above that lead to the root or to a lower
 * rank. Those cannot pass through the first, which has lost its own.
 */
final class SupportChains {
  /** Where a chain ends that is neither at the root nor at a lower rank. */
  private static final long BROKEN = -1;

  /** Where it ends at an object that is unseated too. Once that has a support, it may hold. */
  private static final long FALLEN = -3;

  private static final long UNREAD = -2;
  private static final int ROWS_A_START = 16;

  private final Long2LongOpenHashMap next = new Long2LongOpenHashMap();

  /**
   * In a fiber.
   *
   * @param proposed unseated objects, and the new support of each
   */
  SupportChains(RowSource source, Long2LongMap proposed) {
    CollectorTuning limits = source.limits();
    next.defaultReturnValue(UNREAD);
    next.putAll(proposed);
    long mostRows = (long) ROWS_A_START * limits.followRows();
    IdSet unread = unreadAmong(new LongArrayList(proposed.values()));
    for (int round = 0;
        round < limits.searching().quickRoundTrips() && !unread.isEmpty();
        round++) {
      long ahead = (mostRows - next.size()) / unread.size() - 1;
      if (ahead < 0) {
        break;
      }
      LongArrayList above = new LongArrayList();
      List<Chains> replies =
          source.askEach(
              unread,
              (to, ids) -> new GetChains(to, source.view(), ids, (int) (ahead * ids.size())));
      for (Chains links : replies) {
        for (int i = 0; i < links.pairs().length; i += 2) {
          next.putIfAbsent(links.pairs()[i], links.pairs()[i + 1]);
          above.add(links.pairs()[i + 1]);
        }
      }
      unread = unreadAmong(above);
    }
  }

  /** In a fiber: a partition's answer. */
  static Chains read(Reading reading, GetChains request, int partitions) {
    LongArrayList pairs = new LongArrayList();
    IdBits seen = IdBits.of(request.ids());
    int[] budget = {request.budget()};
    reading.expecting(request.ids());
    request
        .ids()
        .forEach(
            start -> {
              long id = start;
              do {
                pairs.add(id);
                id = nextOf(reading.living(id));
                pairs.add(id);
              } while (id > Ids.ROOT
                  && Ids.partition(id, partitions) == request.partition()
                  && budget[0]-- > 0
                  && seen.add(id));
            });
    return new Chains(pairs.toLongArray());
  }

  private static long nextOf(@Nullable Row row) {
    if (row == null) {
      return FALLEN;
    }
    if (row.rank().isBelow(Rank.OLD)) {
      return Ids.ROOT;
    }
    return row.rank().equals(Rank.OLD) && row.isSupported() ? row.hints().support() : BROKEN;
  }

  /** Whether the object's chain ends well, once all the proposed supports on it are taken. */
  boolean holds(long id) {
    return endOf(id) == Ids.ROOT;
  }

  /** Whether it ends at another unseated object, for which nothing was proposed. */
  boolean waits(long id) {
    return endOf(id) == FALLEN;
  }

  private long endOf(long id) {
    LongArrayList way = new LongArrayList();
    long at = id;
    while (at > Ids.ROOT) {
      way.add(at);
      at = next.put(at, BROKEN); // That also ends a cycle.
    }
    long end = at == UNREAD ? BROKEN : at;
    way.forEach((long passed) -> next.put(passed, end));
    return end;
  }

  private IdSet unreadAmong(LongArrayList ids) {
    ids.removeIf((long id) -> id <= Ids.ROOT || next.containsKey(id));
    return IdSet.of(ids.toLongArray());
  }
}
