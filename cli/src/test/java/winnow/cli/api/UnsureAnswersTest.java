package winnow.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import winnow.cli.SharedCluster;
import winnow.cli.SharedCluster.Output;
import winnow.v1.CheckRescueRequest;
import winnow.v1.CommitReply;
import winnow.v1.Done;
import winnow.v1.DrainRequest;
import winnow.v1.OperatorGrpc;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;
import winnow.v1.RelinkRequest;
import winnow.v1.RescueVerdict;
import winnow.v1.SetGraceRequest;
import winnow.v1.StatusReply;
import winnow.v1.StatusRequest;
import winnow.v1.TicketReply;
import winnow.v1.TicketRequest;
import winnow.v1.WinnowGrpc;

/** The commands that guard against a loss fail when a gateway cannot tell them what is so. */
class UnsureAnswersTest {
  private static final long UNDECIDED = 7;
  private static final long UNANSWERED = 8;
  private static final long REACHABLE = 9;

  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final Queue<StatusReply> statuses = new ConcurrentLinkedQueue<>();
  private final List<PreviewReply.Subtree> rows = new CopyOnWriteArrayList<>();
  private volatile boolean previewIsComplete;

  private final Server gateway =
      NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
          .addService(new Applications())
          .addService(new Operators())
          .build();

  UnsureAnswersTest() throws IOException {
    gateway.start();
  }

  @AfterEach
  void stop() {
    gateway.shutdownNow();
  }

  @Test
  void relinkSucceedsOnlyIfTheRootIsKnownToReachTheObject() {
    assertThat(winnow("relink", REACHABLE, "--under", 1).exitCode()).isZero();

    for (long id : new long[] {UNDECIDED, UNANSWERED}) {
      Output output = winnow("relink", id, "--under", 1);

      assertThat(output.exitCode()).isOne();
      assertThat(output.err()).contains("the link is made", "NOT KNOWN");
    }
  }

  @Test
  void graceIsNotShortenedOnTheWordOfAnEmptyPreviewThatIsIncomplete() {
    Output output = winnow("grace", "1s");

    assertThat(output.exitCode()).isOne();
    assertThat(output.err()).contains("not known", "--yes");
  }

  @Test
  void aPreviewSaysWhichRowsMayAddUpSeveralSubtrees() {
    var row = PreviewReply.Subtree.newBuilder().setCounted(true).setTop(70).setMark(500);
    rows.add(row.setTops(1).build());
    assertThat(winnow("preview").out()).doesNotContain("at least", "+");

    rows.add(row.setTop(71).setTops(0).build());
    assertThat(winnow("preview").out())
        .contains("wait: at least", "SEVERAL subtrees", "relink --commit")
        .containsPattern("71 .* \\+")
        .doesNotContainPattern("70 .* \\+");
  }

  /** The ledger refuses the order if the window was set after its ticket was made. */
  @Test
  void graceTakesItsTicketBeforeItLooks() {
    previewIsComplete = true;

    assertThat(winnow("grace", "1s").exitCode()).isZero();

    assertThat(calls).containsExactly("ticket", "status", "preview", "grace");
  }

  @Test
  void aDrainSaysOnceWhichStoresLackRoomAndWaits() {
    var store = StatusReply.Node.newBuilder().setName("store-1").setRole("store").setCopies(4);
    var blocked = StatusReply.newBuilder().addNodes(store).addStoresWithoutRoom("store-2").build();
    statuses.addAll(List.of(blocked, blocked));

    Output output = winnow("drain", "store-1");

    assertThat(statuses).isEmpty();
    assertThat(output.err()).containsOnlyOnce("would fill these stores past 85%: store-2.");
    assertThat(output.out()).contains("can be stopped");
  }

  private Output winnow(Object... words) {
    Stream<String> options =
        Stream.of("--url=http://127.0.0.1:" + gateway.getPort(), "--token=any", "--timeout=5s");
    return SharedCluster.command(Stream.concat(Stream.of(words), options).toArray());
  }

  private static <T> void answer(StreamObserver<T> observer, T reply) {
    observer.onNext(reply);
    observer.onCompleted();
  }

  private final class Applications extends WinnowGrpc.WinnowImplBase {
    @Override
    public void status(StatusRequest request, StreamObserver<StatusReply> observer) {
      calls.add("status");
      StatusReply usual = StatusReply.newBuilder().setGraceMs(600_000).build();
      answer(observer, Objects.requireNonNullElse(statuses.poll(), usual));
    }
  }

  private final class Operators extends OperatorGrpc.OperatorImplBase {
    @Override
    public void ticket(TicketRequest request, StreamObserver<TicketReply> observer) {
      calls.add("ticket");
      answer(observer, TicketReply.newBuilder().setTicket("0".repeat(32)).build());
    }

    @Override
    public void relink(RelinkRequest request, StreamObserver<CommitReply> observer) {
      answer(observer, CommitReply.newBuilder().setTid(1).build());
    }

    @Override
    public void checkRescue(CheckRescueRequest request, StreamObserver<RescueVerdict> observer) {
      long id = request.getRelink().getId();
      if (id == UNANSWERED) {
        observer.onError(Status.UNAVAILABLE.asException());
        return;
      }
      var outcome = id == UNDECIDED ? RescueVerdict.Outcome.NOT_KNOWN : RescueVerdict.Outcome.KEPT;
      answer(observer, RescueVerdict.newBuilder().setOutcome(outcome).build());
    }

    @Override
    public void preview(PreviewRequest request, StreamObserver<PreviewReply> observer) {
      calls.add("preview");
      answer(
          observer,
          PreviewReply.newBuilder().setComplete(previewIsComplete).addAllSubtrees(rows).build());
    }

    @Override
    public void drain(DrainRequest request, StreamObserver<Done> observer) {
      answer(observer, Done.newBuilder().setTid(1).build());
    }

    @Override
    public void setGrace(SetGraceRequest request, StreamObserver<Done> observer) {
      calls.add("grace");
      answer(observer, Done.newBuilder().setTid(1).build());
    }
  }
}
