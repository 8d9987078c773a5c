package winnow.testkit.chaos.load;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import winnow.testkit.Time;
import winnow.v1.AddHoldRequest;
import winnow.v1.Done;
import winnow.v1.OperatorGrpc;
import winnow.v1.PauseRequest;
import winnow.v1.ReleaseHoldRequest;
import winnow.v1.ResumeRequest;
import winnow.v1.SetGraceRequest;
import winnow.v1.StatusReply;
import winnow.v1.StatusRequest;
import winnow.v1.TicketReply;
import winnow.v1.TicketRequest;
import winnow.v1.WinnowGrpc;

/** An operator who pauses reclaiming, takes holds and lengthens the window, one at a time. */
final class Warden {
  private static final String REASON = "chaos";

  private final Client client;
  private final Wire wire;
  private final Duration window;
  private final List<Runnable> controls =
      List.of(this::pause, this::holdAndRelease, this::lengthenWindow, this::holdUntilExpiry);
  private int turn;

  Warden(Client client) {
    this.client = client;
    this.wire = client.shared.wire();
    this.window = client.shared.window();
  }

  void step() {
    tidyUp();
    controls.get(turn++ % controls.size()).run();
  }

  /** An attempt that timed out can take effect after its repeat has been undone. */
  void tidyUp() {
    Optional<StatusReply> status = wire.status();
    if (status.filter(seen -> seen.getPauseReason().equals(REASON)).isPresent()) {
      resume();
    }
    if (status.filter(seen -> seen.getGraceMs() != window.toMillis()).isPresent()) {
      setWindow(window);
    }
  }

  private void pause() {
    order(
        OperatorGrpc.getPauseMethod(),
        ticket -> PauseRequest.newBuilder().setReason(REASON).setTicket(ticket).build());
    watch(aWhile());
    resume();
  }

  /** A ticket keeps a repeat from adding a second pause, and is needed to end a protection. */
  private <Q extends Message> void order(
      MethodDescriptor<Q, Done> method, Function<String, Q> withTicket) {
    if (wire.call(OperatorGrpc.getTicketMethod(), TicketRequest.getDefaultInstance())
        instanceof TicketReply reply) {
      wire.call(method, withTicket.apply(reply.getTicket()));
    }
  }

  private void holdAndRelease() {
    hold(window.multipliedBy(8));
    watch(aWhile());
    order(
        OperatorGrpc.getReleaseHoldMethod(),
        ticket -> ReleaseHoldRequest.newBuilder().setName(holdName()).setTicket(ticket).build());
  }

  private void holdUntilExpiry() {
    Duration lifetime = aWhile();
    hold(lifetime);
    watch(lifetime);
  }

  private void lengthenWindow() {
    setWindow(window.multipliedBy(2));
    watch(aWhile());
    setWindow(window);
  }

  private void resume() {
    order(
        OperatorGrpc.getResumeMethod(),
        ticket -> ResumeRequest.newBuilder().setTicket(ticket).build());
  }

  private void hold(Duration lifetime) {
    wire.call(
        OperatorGrpc.getAddHoldMethod(),
        AddHoldRequest.newBuilder().setName(holdName()).setLifetimeMs(lifetime.toMillis()).build());
  }

  private String holdName() {
    return REASON + "-" + turn;
  }

  private void setWindow(Duration to) {
    order(
        OperatorGrpc.getSetGraceMethod(),
        ticket -> SetGraceRequest.newBuilder().setGraceMs(to.toMillis()).setTicket(ticket).build());
  }

  /**
   * Waits for a status too, so that a control which an outage began under is seen to outlast it.
   */
  private void watch(Duration time) {
    Time.sleep(time);
    wire.call(WinnowGrpc.getStatusMethod(), StatusRequest.getDefaultInstance());
  }

  private Duration aWhile() {
    long beat = client.shared.beat().toMillis();
    return Duration.ofMillis(client.random.nextLong(beat / 2, beat * 3));
  }
}
