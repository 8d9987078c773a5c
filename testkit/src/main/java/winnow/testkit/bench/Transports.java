package winnow.testkit.bench;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import winnow.client.WinnowClient;
import winnow.testkit.Parallel;
import winnow.testkit.TestCluster;
import winnow.testkit.graph.Album;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Session;
import winnow.v1.CommitRequest;
import winnow.v1.StoredObject;

/**
 * Times gRPC against HTTP and JSON. Each of a few callers makes one call after another, on objects
 * of its own. The times include the caller's encoding, decoding and checking.
 */
final class Transports {
  private static final int CALLERS = 8;
  private static final int LARGE = 2_000;

  private record Transport(
      String name,
      Function<long[], List<StoredObject>> read,
      ToLongFunction<CommitRequest> commit) {}

  private Transports() {}

  static void compare(Bench bench) {
    Session session = bench.session();
    Known holder = bench.site().holder();
    List<Album> albums =
        Stream.generate(() -> Album.create(session, bench.site(), holder, LARGE))
            .limit(CALLERS)
            .toList();
    TestCluster.Access access = bench.cluster().access();
    var json = new JsonCalls(access.gateways().getFirst(), access.token());
    try (var first =
        WinnowClient.builder(access.gateways().subList(0, 1), access.token())
            .connectionsPerGateway(CALLERS)
            .directCallbacks()
            .connect()) {
      var grpc = new Session(first, session.bodies(), session.window());
      List<Transport> transports =
          List.of(
              new Transport("gRPC", grpc::read, first::commit),
              new Transport("JSON", json::read, json::commit));
      Map<String, IntConsumer> calls = new LinkedHashMap<>();
      for (int count : new int[] {1, LARGE}) {
        IntFunction<List<Known>> own = caller -> albums.get(caller).items().subList(0, count);
        for (Transport transport : transports) {
          calls.put(
              transport.name() + " read of " + count,
              caller -> read(session, transport, own.apply(caller)));
          calls.put(
              transport.name() + " commit of " + count,
              caller -> commit(session, transport, own.apply(caller)));
        }
      }
      // Most code serves both, so whichever went first would pay for compiling it.
      calls.values().forEach(call -> repeat(bench.settings().duration().dividedBy(2), call));
      calls.forEach((name, call) -> time(bench, name, call));
    }
  }

  private static void read(Session session, Transport transport, List<Known> objects) {
    session.expect(objects, transport.read().apply(Known.ids(objects)));
  }

  private static void commit(Session session, Transport transport, List<Known> objects) {
    Edit edit = session.edit();
    objects.forEach(object -> edit.write(object, object.refs()));
    edit.commit(transport.commit());
  }

  private static void time(Bench bench, String name, IntConsumer call) {
    Duration duration = bench.settings().duration();
    Histogram times = repeat(duration, call);
    bench
        .report()
        .add(
            "%s, %d/s".formatted(name, times.getTotalCount() * 1_000 / duration.toMillis()), times);
  }

  private static Histogram repeat(Duration duration, IntConsumer call) {
    var times = new Recorder(3);
    long end = System.nanoTime() + duration.toNanos();
    Parallel.each(
        CALLERS,
        CALLERS,
        caller -> {
          for (long start; (start = System.nanoTime()) - end < 0; ) {
            call.accept(caller);
            times.recordValue((System.nanoTime() - start) / 1_000);
          }
        });
    return times.getIntervalHistogram();
  }
}
