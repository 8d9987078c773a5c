package winnow.collector.judge;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.message.Request;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Shares work on any number of objects among the collectors. Each takes one portion after another,
 * so a slow one takes fewer. A helper that fails gets no more, and its portion goes back. The judge
 * takes portions too while helpers are few, and its own calls are repeated.
 */
final class Portions<R> {
  /** With so many, the judge has enough to do with their results. */
  private static final int ENOUGH_HELPERS = 8;

  /** A node, and one partition that it serves. */
  private record Helper(String node, int partition) {}

  /** {@code helper} is null for the judge's own. */
  private record Arrival<R>(@Nullable Helper helper, IdSet ids, Promise<R> reply) {}

  private final SearchContext context;
  private final int portion;
  private final int mostHelpers;
  private final Function<IdSet, R> here;
  private final BiFunction<Integer, IdSet, Request<R>> elsewhere;
  private final Queue<Arrival<R>> arrivals = new ArrayDeque<>();
  private Promise<Boolean> arrived = new Promise<>();
  private boolean busyHere;
  private int busyHelpers;

  /**
   * @param here does a portion's work, in a fiber
   * @param elsewhere makes the request for the same work, to a copy of a partition
   */
  Portions(
      SearchContext context,
      int portion,
      int mostHelpers,
      Function<IdSet, R> here,
      BiFunction<Integer, IdSet, Request<R>> elsewhere) {
    this.context = context;
    this.portion = portion;
    this.mostHelpers = mostHelpers;
    this.here = here;
    this.elsewhere = elsewhere;
  }

  /**
   * In a fiber.
   *
   * @param take gets each result in this fiber, and returns the objects that need another turn
   */
  void run(IdSet ids, Function<R, IdSet> take) {
    IdSet rest = ids.copy();
    Deque<Helper> idle = helpers(Math.ceilDiv(rest.size(), portion) - 1);
    while (!rest.isEmpty() || busyHere || busyHelpers > 0) {
      context.checkStillWanted();
      handOut(rest, idle);
      Arrival<R> next = awaitArrival();
      Helper helper = next.helper();
      if (helper == null) {
        busyHere = false;
      } else {
        busyHelpers--;
        if (!hasAnswered(next.reply())) {
          context.replica().counters().get("calls_repeated").increment();
          rest.addAll(next.ids());
          continue;
        }
        idle.addFirst(helper);
      }
      rest.addAll(take.apply(next.reply().await()));
    }
  }

  private static boolean hasAnswered(Promise<?> reply) {
    try {
      reply.await();
      return true;
    } catch (Unavailable e) {
      return false;
    }
  }

  private void handOut(IdSet rest, Deque<Helper> idle) {
    if (!busyHere && !rest.isEmpty() && busyHelpers + idle.size() < ENOUGH_HELPERS) {
      busyHere = true;
      IdSet own = rest.take(portion);
      expect(new Arrival<>(null, own, context.replica().loop().fork(() -> here.apply(own))));
    }
    for (; busyHelpers < mostHelpers && !idle.isEmpty() && !rest.isEmpty(); busyHelpers++) {
      Helper helper = idle.remove();
      IdSet ids = rest.take(portion);
      Request<R> request = elsewhere.apply(helper.partition(), ids);
      expect(
          new Arrival<>(helper, ids, context.copies().ask(helper.node(), request, context.view())));
    }
  }

  private void expect(Arrival<R> arrival) {
    arrival
        .reply()
        .whenDone(
            () -> {
              arrivals.add(arrival);
              arrived.complete(true);
            });
  }

  private Arrival<R> awaitArrival() {
    if (arrivals.isEmpty()) {
      arrived = new Promise<>();
      arrived.await();
    }
    return arrivals.remove();
  }

  private Deque<Helper> helpers(long wanted) {
    Map<String, Helper> helpers = new LinkedHashMap<>();
    for (int to = context.replica().partitions() - 1; to >= 0 && helpers.size() < wanted; to--) {
      int partition = to;
      String node = context.copies().insistOn(() -> context.copies().choose(partition));
      helpers.putIfAbsent(node, new Helper(node, to));
    }
    return new ArrayDeque<>(helpers.values());
  }
}
