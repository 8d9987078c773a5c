package winnow.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.Request.Done;
import winnow.model.message.RequestId;
import winnow.platform.Hosts;
import winnow.runtime.CallAdmission;
import winnow.runtime.Promise;
import winnow.runtime.ServedCall;
import winnow.runtime.Unavailable;

/** How calls share a real loop, whose work takes time. Only the order of events is checked. */
class CostlyCallsTest {
  private static final long PATIENT_MS = 600_000;

  @RequestId(value = 1, cost = Cost.READ)
  record Read(long chargedBytes, byte[] filler) implements Request<Done> {}

  @TempDir Path folder;
  private Hosts hosts;
  private Hosts.Node node;
  private int worked;

  @BeforeEach
  void start() {
    hosts = new Hosts(folder);
    node = hosts.start();
  }

  @AfterEach
  void stop() {
    hosts.close();
  }

  @Test
  void otherWorkWaitsForOneLongRequestAtATime() {
    assertThat(mostWorkedInARow(100, new Read(0, new byte[1_000]))).isEqualTo(1);
  }

  @Test
  void otherWorkWaitsForOneCallAtATimeThatFindsItselfLarge() {
    assertThat(mostWorkedInARow(100, new Read(1, new byte[0]))).isEqualTo(1);
  }

  @Test
  void otherWorkWaitsForOnlySomeOfAFloodOfSmallReads() {
    assertThat(mostWorkedInARow(600, new Read(0, new byte[0]))).isBetween(2, 257);
  }

  @Test
  void aHandlerLearnsThatItsCallersTimeoutHasPassed() {
    Semaphore dropped = serveUntilDropped(new Semaphore(0));
    Hosts.Node caller = hosts.start();

    // A call that is late even for its start does not reach the handler.
    for (long timeoutMs = 50; dropped.availablePermits() == 0; timeoutMs *= 2) {
      assertThat(timeoutMs).isLessThan(60_000);
      long patience = timeoutMs;
      caller.call(() -> ask(caller, new Read(0, new byte[0]), patience).doneWithin(PATIENT_MS));
    }
  }

  @Test
  void aHandlerLearnsThatItsCallerHasGone() throws InterruptedException {
    Semaphore begun = new Semaphore(0);
    Semaphore dropped = serveUntilDropped(begun);
    Hosts.Node caller = hosts.start();
    caller.call(() -> ask(caller, new Read(0, new byte[0]), 100 * PATIENT_MS));
    begun.acquire();

    hosts.stop(caller);

    assertThat(Uninterruptibles.tryAcquireUninterruptibly(dropped, Duration.ofMinutes(2))).isTrue();
  }

  @Test
  void aCallsNumberHoldsItsTimeoutUnlessAnOlderReleaseSentIt() {
    assertThat(request(Message.callNumber(7, 5_000)).patienceMs()).isEqualTo(5_000);
    assertThat(request(Message.callNumber((1L << 41) + 7, 4 * 3_600_000)).patienceMs())
        .isEqualTo(4 * 3_600_000);
    assertThat(request(Message.callNumber(7, Long.MAX_VALUE)).patienceMs())
        .isEqualTo(CallAdmission.NO_TIMEOUT);
    assertThat(request(999_999_999_999L).patienceMs()).isEqualTo(CallAdmission.NO_TIMEOUT);
  }

  /** Stands for the log: a fiber that wants the loop all the time, while the calls are answered. */
  private int mostWorkedInARow(int calls, Read read) {
    node.run(() -> node.network().serve(Read.class, this::work));
    return node.call(
        () -> {
          List<Promise<Done>> answers = new ArrayList<>();
          IntStream.range(0, calls).forEach(_ -> answers.add(ask(node, read, PATIENT_MS)));
          int most = 0;
          while (!answers.stream().allMatch(Promise::isDone)) {
            int before = worked;
            node.loop().giveWay();
            most = Math.max(most, worked - before);
          }
          assertThat(answers).allMatch(Promise::succeeded);
          return most;
        });
  }

  private Done work(Read read) {
    ServedCall.charge(read.chargedBytes());
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
    worked++;
    return new Done();
  }

  private Semaphore serveUntilDropped(Semaphore begun) {
    Semaphore dropped = new Semaphore(0);
    node.run(
        () ->
            node.network()
                .serve(
                    Read.class,
                    _ -> {
                      begun.release();
                      try {
                        while (true) {
                          ServedCall.requireCaller();
                          node.loop().sleep(1);
                        }
                      } catch (Unavailable e) {
                        dropped.release();
                        throw e;
                      }
                    }));
    return dropped;
  }

  private Promise<Done> ask(Hosts.Node caller, Read read, long timeoutMs) {
    return caller.network().call(node.address(), read, timeoutMs);
  }

  private static Message request(long call) {
    return new Message(Message.Kind.REQUEST, call, 0, 0, new byte[0]);
  }
}
