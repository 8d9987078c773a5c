package winnow.consensus;

import com.sun.management.OperatingSystemMXBean;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times appends and changes of leader with three members in one process. Not a test: run it with
 * {@code mvn -Dquick -pl consensus -am test -Dtest=AppendBenchmark}.
 */
class AppendBenchmark {
  @TempDir Path root;

  @Test
  void run() throws IOException {
    try (Members members = Members.started(root, 3)) {
      time(members, 100, 2, 30_000);
      System.out.println(time(members, 100, 1, 10_000));
      System.out.println(time(members, 6000, 2, 20_000));
      System.out.println(time(members, 500_000, 2, 1000));
      long[] gaps = new long[Integer.getInteger("failovers", 20)];
      for (int i = 0; i < gaps.length; i++) {
        gaps[i] = failOver(members);
      }
      Arrays.sort(gaps);
      System.out.println("ms from a leader's stop to the next: " + Arrays.toString(gaps));
    }
  }

  private static String time(Members members, int bytes, int inFlight, int count) {
    Node leader = members.node(members.leader());
    ArrayDeque<Long> sent = new ArrayDeque<>();
    LongArrayList micros = new LongArrayList();
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Runnable refill =
        () -> {
          while (sent.size() < inFlight && sent.size() + micros.size() < count) {
            sent.add(System.nanoTime());
            leader.consensus.append(leader.leadingTerm, new byte[bytes]);
          }
        };
    leader.onCommit =
        () -> {
          micros.add((System.nanoTime() - sent.remove()) / 1000);
          refill.run();
          if (sent.isEmpty()) {
            done.complete(true);
          }
        };
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long cpu = system.getProcessCpuTime();
    long began = System.nanoTime();
    leader.loop.execute(refill);
    done.orTimeout(2, TimeUnit.MINUTES).join();
    leader.onCommit = () -> {};
    double seconds = (System.nanoTime() - began) / 1e9;
    micros.sort(null);
    return "%d bytes, %d in flight: %.0f/s, p50 %d us, p99 %d us, worst %d us, CPU %d us each"
        .formatted(
            bytes,
            inFlight,
            count / seconds,
            micros.getLong(count / 2),
            micros.getLong(count * 99 / 100),
            micros.getLong(count - 1),
            (system.getProcessCpuTime() - cpu) / 1000 / count);
  }

  private static long failOver(Members members) throws IOException {
    int old = members.leader();
    members.commit("in term " + members.node(old).leadingTerm);
    IntStream.range(0, 3).forEach(member -> members.node(member).saveAndCut(Long.MAX_VALUE));
    long began = System.nanoTime();
    members.stop(old);
    members.leader();
    long gap = (System.nanoTime() - began) / 1_000_000;
    members.await("its proof", members.start(old)::proven);
    return gap;
  }
}
