package winnow.collector.search.spread;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import winnow.collector.index.CollectorTuning;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** The workers that one copy holds. Soft state: a flood replaces any that is gone. */
public final class Workers {
  private static final long EXPIRY_CHECK_MS = 1_000;

  private final Replica replica;
  private final CollectorTuning limits;
  private final Map<Long, Worker> workers = new LinkedHashMap<>();

  private Workers(Replica replica, CollectorTuning limits) {
    this.replica = replica;
    this.limits = limits;
  }

  public static void serve(Replica replica, CollectorTuning limits) {
    Workers all = new Workers(replica, limits);
    Network network = replica.network();
    int partition = replica.partition();
    network.serve(SpreadCalls.Find.class, partition, all::find);
    network.serve(SpreadCalls.Enlist.class, partition, all::enlist);
    network.serve(SpreadCalls.Poll.class, partition, all::poll);
    network.serve(SpreadCalls.Deliver.class, partition, all::deliver);
    network.serve(SpreadCalls.Fetch.class, partition, ask -> all.get(ask.worker()).fetch(ask));
    network.serve(SpreadCalls.Dismiss.class, partition, all::dismiss);
    replica.loop().repeat(EXPIRY_CHECK_MS, () -> all.workers.values().removeIf(Worker::isOver));
  }

  private SpreadCalls.Found find(SpreadCalls.Find request) {
    return new SpreadCalls.Found(
        workers.values().stream()
            .flatMap(worker -> worker.offer(request.name(), request.run()).stream())
            .toList());
  }

  private SpreadCalls.Enlisted enlist(SpreadCalls.Enlist request) {
    long id = replica.loop().random().nextLong(1, Long.MAX_VALUE);
    workers.put(id, new Worker(replica, limits, id, request.ids(), request.isFence()));
    return new SpreadCalls.Enlisted(id);
  }

  private SpreadCalls.Report poll(SpreadCalls.Poll request) {
    return held(request.worker())
        .map(worker -> worker.poll(request))
        .orElseGet(SpreadCalls.Report::ofNoWorker);
  }

  private Request.Done deliver(SpreadCalls.Deliver batch) {
    get(batch.worker()).receive(batch);
    replica.counters().get("search_batches").increment();
    return new Request.Done();
  }

  private Request.Done dismiss(SpreadCalls.Dismiss request) {
    Worker worker = get(request.worker());
    if (worker.serves(request.sweep())) {
      worker.rest();
      if (!request.keepMarks()) {
        workers.remove(request.worker());
      }
    }
    return new Request.Done();
  }

  private Worker get(long id) {
    return held(id)
        .orElseThrow(() -> new Unavailable("this copy no longer has the marks of that search"));
  }

  private Optional<Worker> held(long id) {
    return Optional.ofNullable(workers.get(id)).filter(worker -> !worker.isOver());
  }
}
