package winnow.collector.search.spread;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.message.Request;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** Finds, enlists and calls the workers of a flood. Every call is made in a fiber. */
final class WorkerGroup {
  private final SearchContext context;

  private final boolean isFenced;

  /** If the flood {@code isFenced}, the sets that {@link #enlist} is given are its fence. */
  WorkerGroup(SearchContext context, boolean isFenced) {
    this.isFenced = isFenced;
    this.context = context;
  }

  List<Integer> allPartitions() {
    return IntStream.range(0, context.replica().partitions()).boxed().toList();
  }

  /** The newest plan of a flood of this name that an earlier sweep has left. */
  Optional<Plan> find(Plan.Name name) {
    List<Promise<SpreadCalls.Found>> replies = new ArrayList<>();
    for (int partition : allPartitions()) {
      var request = new SpreadCalls.Find(partition, name, context.copies().run());
      replies.add(context.copies().ask(request, context.view().inBackground(false)));
    }
    return replies.stream()
        .flatMap(reply -> answer(reply).stream())
        .flatMap(found -> found.plans().stream())
        .max(Comparator.comparingLong(Plan::since).thenComparingLong(Plan::version));
  }

  /**
   * New workers for the partitions. A node gets several only where the nodes are few. One that does
   * not answer is shunned, so that the next try goes to other copies.
   */
  List<Plan.Contact> enlist(List<Integer> partitions, IdSet dead) {
    Map<Integer, IdSet> deadShares = dead.byPartition(context.replica().partitions());
    List<Plan.Contact> workers = new ArrayList<>();
    Set<Integer> lacking = new TreeSet<>(partitions);
    return context
        .copies()
        .insistOn(
            () -> {
              List<Promise<Plan.Contact>> replies = askToEnlist(lacking, deadShares);
              for (Promise<Plan.Contact> reply : replies) {
                answer(reply).ifPresent(workers::add);
              }
              workers.forEach(
                  worker -> Arrays.stream(worker.partitions()).forEach(lacking::remove));
              Promise.awaitAll(replies);
              return workers;
            });
  }

  private List<Promise<Plan.Contact>> askToEnlist(
      Set<Integer> partitions, Map<Integer, IdSet> deadShares) {
    Map<String, List<Integer>> byNode = new TreeMap<>();
    for (int partition : partitions) {
      byNode
          .computeIfAbsent(context.copies().choose(partition), _ -> new ArrayList<>())
          .add(partition);
    }
    int all = context.replica().partitions();
    int each = Math.ceilDiv(all, context.limits().spreading().workers());
    List<Promise<Plan.Contact>> workers = new ArrayList<>();
    byNode.forEach(
        (address, own) -> {
          int count = Math.max(1, own.size() / each);
          for (List<Integer> group : Lists.partition(own, Math.ceilDiv(own.size(), count))) {
            workers.add(fork(() -> enlist(address, group, deadShares)));
          }
        });
    return workers;
  }

  boolean isUp(Plan.Contact worker) {
    return context.copies().isUp(worker.host(), worker.address());
  }

  /** Tries a few times, because giving a worker up costs all its marks. */
  <R> R call(String address, Request<R> request) {
    for (int attempt = 1; ; attempt++) {
      if (!context.copies().isUp(request.partition(), address)) {
        throw new Unavailable(address + " no longer serves index partition " + request.partition());
      }
      try {
        return callOnce(address, request).await();
      } catch (Unavailable e) {
        if (attempt == SpreadCalls.ATTEMPTS) {
          throw e;
        }
        context.replica().loop().sleep(SpreadCalls.RETRY_MS);
      }
    }
  }

  /** Does not wait. */
  <R> Promise<R> callOnce(String address, Request<R> request) {
    return context.copies().ask(address, request, context.view().inBackground(false));
  }

  /** If this copy is behind the log, waits for a turn as background work does. */
  void yieldToTheLog() {
    if (context.replica().isBehind()) {
      context.replica().pace(context.replica().time().clockMs() - context.view().dueMs());
    }
  }

  <T> Promise<T> fork(Supplier<T> body) {
    return context.replica().loop().fork(body);
  }

  static <T> Optional<T> answer(Promise<T> reply) {
    try {
      return Optional.of(reply.await());
    } catch (Unavailable e) {
      return Optional.empty();
    }
  }

  private Plan.Contact enlist(String address, List<Integer> group, Map<Integer, IdSet> deadShares) {
    IdSet dead = new IdSet();
    group.forEach(partition -> dead.addAll(deadShares.getOrDefault(partition, new IdSet())));
    long id = call(address, new SpreadCalls.Enlist(group.getFirst(), dead, isFenced)).worker();
    return new Plan.Contact(id, address, Ints.toArray(group));
  }
}
