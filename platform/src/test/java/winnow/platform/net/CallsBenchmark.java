package winnow.platform.net;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.platform.Hosts;
import winnow.platform.security.Identity;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/** Times calls between hosts in one JVM, over loopback. journal/transport.md has the command. */
final class CallsBenchmark {
  private static final int RUN_MS = 3000;
  private static final int PEERS = 1000;

  private CallsBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory("winnow-calls");
    try (Hosts hosts = new Hosts(folder)) {
      for (boolean tls : List.of(false, true)) {
        Optional<Identity> identity = Optional.of(hosts.secret.identity()).filter(_ -> tls);
        Supplier<Hosts.Node> start =
            () ->
                hosts.start(
                    new Transport.Settings(Hosts.freeAddress(), hosts.secret, identity, 1000));
        Hosts.Node caller = start.get();
        List<String> peer = List.of(Calls.echoing(start.get()).address());
        for (int round = 0; round < 4; round++) {
          String label = (tls ? "TLS" : "plain") + (round == 0 ? ", warming up" : "");
          caller.run(() -> measure(label + ", 512 at once", caller, peer, 512, 0));
          caller.run(() -> measure(label + ", one at a time", caller, peer, 1, 0));
          caller.run(() -> measure(label + ", beside 100 MB echoes", caller, peer, 1, 100 << 20));
        }
      }
      Hosts.Node caller = hosts.start();
      List<String> peers =
          Stream.generate(() -> Calls.echoing(hosts.start()).address()).limit(PEERS).toList();
      caller.run(() -> measure("plain, " + PEERS + " peers", caller, peers, PEERS, 0));
    } finally {
      MoreFiles.deleteRecursively(folder);
    }
  }

  private static void measure(
      String label, Hosts.Node from, List<String> peers, int fibers, int largeBytes) {
    long end = from.loop().millis() + RUN_MS;
    LongStream.Builder nanos = LongStream.builder();
    List<Promise<Boolean>> work = new ArrayList<>();
    for (int i = 0; i < fibers; i++) {
      String peer = peers.get(i % peers.size());
      work.add(from.loop().fork(() -> echoUntil(end, from, peer, new byte[100], nanos)));
    }
    if (largeBytes > 0) {
      // From another loop, so that only the connection is shared.
      Loop loop = from.host().newLoop("large");
      Hosts.Node other =
          new Hosts.Node(from.host(), loop, from.host().network(loop), from.address());
      work.add(
          from.loop()
              .offload(
                  () ->
                      other.call(
                          () ->
                              echoUntil(
                                  end,
                                  other,
                                  peers.getFirst(),
                                  new byte[largeBytes],
                                  LongStream.builder()))));
    }
    Promise.awaitAll(work);
    long[] sorted = nanos.build().sorted().toArray();
    System.out.printf(
        "%-45s %,9d calls/s  p50 %.2f ms  p99 %.2f ms  worst %.1f ms%n",
        label,
        sorted.length * 1000L / RUN_MS,
        sorted[sorted.length / 2] / 1e6,
        sorted[(int) (sorted.length * 0.99)] / 1e6,
        sorted[sorted.length - 1] / 1e6);
  }

  private static boolean echoUntil(
      long end, Hosts.Node from, String peer, byte[] bytes, LongStream.Builder nanos) {
    while (from.loop().millis() < end) {
      long start = from.loop().nanos();
      Calls.send(from, peer, bytes).await();
      nanos.add(from.loop().nanos() - start);
    }
    return true;
  }
}
