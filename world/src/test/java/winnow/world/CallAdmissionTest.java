package winnow.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.Request.Done;
import winnow.model.message.RequestId;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.ServedCall;

class CallAdmissionTest {
  private static final long MIB = 1 << 20;

  /** Handlers get a tenth, which is two queries' worth. */
  private static final long HEAP = 80 * MIB;

  private static final long WORK_MS = 100;
  private static final long PATIENT_MS = 600_000;

  @RequestId(value = 1, cost = Cost.QUERY)
  record Query() implements Request<Done> {}

  @RequestId(value = 2, cost = Cost.QUERY)
  record OtherQuery() implements Request<Done> {}

  /** Its handler charges each amount in turn, and works after each. */
  @RequestId(value = 3, cost = Cost.READ)
  record Read(long[] charges, byte[] filler) implements Request<Done> {
    Read(long... charges) {
      this(charges, new byte[0]);
    }
  }

  @RequestId(value = 4, cost = Cost.REPAIR)
  record Repair() implements Request<Done> {}

  @RequestId(value = 5, cost = Cost.PROMPT)
  record Append() implements Request<Done> {}

  private final World world = new World(1);
  private final Host client = world.host("client");
  private final Loop clientLoop = client.newLoop("calls");
  private final Host node = world.host("node");
  private final Loop lane = node.newLoop("lane");
  private final List<Class<?>> begun = new ArrayList<>();
  private long heldBytes;
  private long mostHeldBytes;

  @BeforeEach
  void serve() {
    world.machine("node").setHeapBytes(HEAP);
    Network network = node.network(lane);
    network.serve(Query.class, it -> work(it, ServedCall.QUERY_BYTES));
    network.serve(OtherQuery.class, it -> work(it, ServedCall.QUERY_BYTES));
    network.serve(Append.class, it -> work(it, 0));
    network.serve(
        Repair.class,
        it -> {
          ServedCall.charge(HEAP);
          return work(it, 0);
        });
    network.serve(
        Read.class,
        it -> {
          for (long bytes : it.charges()) {
            ServedCall.charge(bytes);
            work(it, bytes);
          }
          return new Done();
        });
  }

  @Test
  void queriesAndReadsBeginOnlyWhileTheirMemoryFitsTogether() {
    List<Promise<Done>> calls = send(50, new Query(), PATIENT_MS);
    calls.addAll(send(50, new Read(3 * MIB), PATIENT_MS));

    awaitDone(calls);

    assertThat(calls).allMatch(Promise::succeeded);
    assertThat(mostHeldBytes).isEqualTo(HEAP / 10);
  }

  @Test
  void callsThatFindThatTheyNeedMoreDoNotWaitForEachOtherAndAHugeOneRunsAlone() {
    List<Promise<Done>> calls = send(4, new Read(2 * MIB, HEAP / 2), PATIENT_MS);

    awaitDone(calls);

    assertThat(calls).allMatch(Promise::succeeded);
    assertThat(mostHeldBytes).isEqualTo(HEAP / 2);
  }

  @Test
  void callsWhoseCallersHaveGivenUpAreNotWorkedOff() {
    awaitDone(send(1_000, new Query(), 10 * WORK_MS));
    world.runFor(PATIENT_MS);

    assertThat(begun).hasSizeBetween(20, 22);
    assertThat(awaitDone(send(2, new Query(), 2 * WORK_MS))).allMatch(Promise::succeeded);
  }

  @Test
  void aNodeThatWakesUpDropsOldReadsButNotTheLogsCalls() {
    world.machine("node").pause();
    send(1, new Read(0), 1_000);
    send(1, new Append(), 1_000);
    world.runFor(2_000);
    world.machine("node").resume();
    world.runFor(1_000);

    assertThat(begun).containsExactly(Append.class);
  }

  @Test
  void underLastingOverloadTheWorkThatIsDoneIsStillWanted() {
    List<Promise<Done>> calls = new ArrayList<>();
    for (int tenth = 0; tenth < 600; tenth++) {
      calls.addAll(send(20, new Query(), 1_000));
      world.runFor(WORK_MS);
    }
    awaitDone(calls);

    assertThat(calls.stream().filter(Promise::succeeded).count())
        .isGreaterThan(1_100)
        .isGreaterThan(begun.size() - 5L);
  }

  @Test
  void aFloodOfOneTypeDoesNotStarveAnother() {
    List<Promise<Done>> flood = send(1_000, new Query(), PATIENT_MS);
    world.runFor(10 * WORK_MS);

    assertThat(flood.stream().filter(call -> !call.isDone()).count()).isBetween(400L, 530L);
    assertThatThrownBy(
            flood.stream()
                    .filter(call -> call.isDone() && !call.succeeded())
                    .findAny()
                    .orElseThrow()
                ::await)
        .hasMessageContaining("too many such calls wait");
    assertThat(awaitDone(send(1, new OtherQuery(), 4 * WORK_MS))).allMatch(Promise::succeeded);
    assertThat(awaitDone(send(1, new Read(HEAP), 4 * WORK_MS))).allMatch(Promise::succeeded);
  }

  @Test
  void aFloodOfLongReadsIsRefusedWhileShortOnesAndTheLogsCallsPass() {
    Read longRead = new Read(new long[] {HEAP}, new byte[10_000]);
    List<Promise<Done>> flood = send(1_000, longRead, PATIENT_MS);
    world.runFor(WORK_MS / 2);

    assertThat(flood.stream().filter(call -> !call.isDone()).count()).isBetween(40L, 60L);
    assertThatThrownBy(flood.stream().filter(Promise::isDone).findAny().orElseThrow()::await)
        .hasMessageContaining("no memory for more such requests");
    assertThat(awaitDone(send(1, new Read(0), 2 * WORK_MS))).allMatch(Promise::succeeded);
    assertThat(awaitDone(send(1, new Append(), 2 * WORK_MS))).allMatch(Promise::succeeded);

    awaitDone(flood);
    assertThat(awaitDone(send(40, longRead, PATIENT_MS))).allMatch(Promise::succeeded);
  }

  @Test
  void aRepairDoesNotWaitForTheReadsThatWaitForIt() {
    node.network(lane)
        .serve(
            Probe.class,
            _ -> {
              ServedCall.charge(HEAP);
              return node.network(lane).call("node", new Repair(), 1_000).await();
            });

    assertThat(awaitDone(send(3, new Probe(), PATIENT_MS))).allMatch(Promise::succeeded);
  }

  @RequestId(value = 6, cost = Cost.READ)
  record Probe() implements Request<Done> {}

  private Done work(Request<?> request, long bytes) {
    begun.add(request.getClass());
    heldBytes += bytes;
    mostHeldBytes = Math.max(mostHeldBytes, heldBytes);
    lane.sleep(WORK_MS);
    heldBytes -= bytes;
    return new Done();
  }

  private List<Promise<Done>> send(int count, Request<Done> request, long timeoutMs) {
    Network network = client.network(clientLoop);
    return world.call(
        clientLoop,
        () ->
            new ArrayList<>(
                IntStream.range(0, count)
                    .mapToObj(_ -> network.call("node", request, timeoutMs))
                    .toList()));
  }

  private List<Promise<Done>> awaitDone(List<Promise<Done>> calls) {
    calls.forEach(call -> world.runUntil(call::isDone));
    return calls;
  }
}
