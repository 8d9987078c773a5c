package winnow.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.runtime.Damaged;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

class LoopTest {
  private final List<String> happened = new ArrayList<>();
  Hosts hosts;
  Hosts.Node node;
  private Loop loop;

  @BeforeEach
  void start(@TempDir Path folder) {
    hosts = new Hosts(folder);
    node = startNode();
    loop = node.loop();
  }

  Hosts.Node startNode() {
    return hosts.start();
  }

  @AfterEach
  void stop() {
    hosts.close();
  }

  @Test
  void aTaskRunsAfterThoseThatOtherThreadsAddedBeforeIt() {
    node.run(
        () -> {
          CompletableFuture.runAsync(() -> loop.execute(() -> happened.add("foreign"))).join();
          loop.execute(() -> happened.add("own"));
          loop.giveWay();
        });

    assertThat(happened).containsExactly("foreign", "own");
  }

  @Test
  void timersRunInTheOrderOfTheirTimesUnlessCancelledEvenWhenAlreadyDue() {
    node.run(
        () -> {
          Loop.Timer[] doomed = new Loop.Timer[1];
          loop.after(Long.MAX_VALUE, () -> happened.add("never"));
          loop.after(0, () -> doomed[0].cancel());
          doomed[0] = loop.after(0, () -> happened.add("cancelled"));
          loop.after(1, () -> happened.add("first"));
          loop.after(1, () -> happened.add("second"));
          loop.sleep(5);
        });

    assertThat(happened).containsExactly("first", "second");
  }

  @Test
  void aBusyFiberDoesNotStarveTimers() {
    node.run(
        () -> {
          loop.after(10, () -> happened.add("timer"));
          while (happened.isEmpty()) {
            loop.giveWay();
          }
        });

    assertThat(happened).containsExactly("timer");
  }

  @Test
  void noWakeUpIsLostWhenTheLoopKeepsFallingAsleep() {
    int sum = IntStream.range(0, 20_000).parallel().map(_ -> node.call(() -> 1)).sum();

    assertThat(sum).isEqualTo(20_000);
  }

  @Test
  void offloadedWorkReturnsItsFailureToTheFiber() {
    assertThatThrownBy(
            () ->
                node.run(
                    () ->
                        loop.awaitOffloaded(
                            () -> {
                              throw new Damaged("a bad page");
                            })))
        .isInstanceOf(Damaged.class);
  }

  @Test
  void muchBlockedWorkWaitsForAFewThreads() {
    Semaphore disk = new Semaphore(0);
    AtomicInteger started = new AtomicInteger();

    List<Integer> results =
        node.call(
            () -> {
              List<Promise<Integer>> work = new ArrayList<>();
              while (work.size() < 500) {
                work.add(
                    loop.offload(
                        () -> {
                          int number = started.incrementAndGet();
                          disk.acquireUninterruptibly();
                          return number;
                        }));
              }
              loop.sleep(200);
              int atOnce = started.get();
              disk.release(500);
              assertThat(atOnce).isLessThanOrEqualTo(64);
              return Promise.awaitAll(work);
            });

    assertThat(results).hasSize(500).doesNotHaveDuplicates();
  }

  @Test
  void aTaskThatThrowsIsFatalAndNothingRunsAfterIt() throws InterruptedException {
    node.run(
        () -> {
          loop.execute(
              () -> {
                throw new IllegalStateException("a bug");
              });
          loop.execute(() -> happened.add("later"));
        });

    assertThat(hosts.fatal.take()).hasMessage("a bug");
    hosts.stop(node);
    assertThat(happened).isEmpty();
  }
}
