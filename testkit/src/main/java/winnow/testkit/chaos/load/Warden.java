package winnow.testkit.chaos.load;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import winnow.testkit.Time;
import winnow.v1.AddHoldRequest;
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

  /** Without a ticket, a repeat could add a second pause, which a bare resume does not end. */
  private void pause() {
    if (wire.call(OperatorGrpc.getTicketMethod(), TicketRequest.getDefaultInstance())
        instanceof TicketReply reply) {
      wire.call(
          OperatorGrpc.getPauseMethod(),
          PauseRequest.newBuilder().setReason(REASON).setTicket(reply.getTicket()).build());
      watch(aWhile());
      resume();
    }
  }

  private void holdAndRelease() {
    hold(window.multipliedBy(8));
    watch(aWhile());
    wire.call(
        OperatorGrpc.getReleaseHoldMethod(),
        ReleaseHoldRequest.newBuilder().setName(holdName()).build());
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
    wire.call(OperatorGrpc.getResumeMethod(), ResumeRequest.getDefaultInstance());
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
    wire.call(
        OperatorGrpc.getSetGraceMethod(),
        SetGraceRequest.newBuilder().setGraceMs(to.toMillis()).build());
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
