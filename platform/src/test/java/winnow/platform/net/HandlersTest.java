package winnow.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.model.message.Request;
import winnow.platform.Hosts;
import winnow.runtime.CallAdmission;
import winnow.runtime.Promise;
import winnow.runtime.ServedCall;
import winnow.runtime.Unavailable;

class HandlersTest {
  private static final int MIB = 1 << 20;
  private static final RequestType TYPE = RequestType.of(Work.class);

  record Work() implements Request<Request.Done> {}

  /** Large requests may take 4 MiB of this heap, replies 16 MiB, and handlers' work 6.4 MiB. */
  private final CallAdmission admission = new CallAdmission(() -> 64 * MIB);

  private final Handlers handlers = new Handlers("a node", admission);
  private final List<Runnable> unanswered = new ArrayList<>();
  private final List<Message.Kind> answers = new ArrayList<>();
  @TempDir Path folder;
  private Hosts hosts;
  private Hosts.Node node;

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
  void largeRequestsAreRefusedWhileUnansweredOnesFillTheirShareAndSmallOnesPass() {
    serve(0);

    send(6 * MIB);
    send(MIB);
    send(100);
    assertThat(unanswered).hasSize(2);
    assertThat(answers).containsExactly(Message.Kind.REFUSAL);

    unanswered.removeFirst().run();
    send(MIB);
    assertThat(unanswered).hasSize(2);
    assertThat(answers).containsExactly(Message.Kind.REFUSAL, Message.Kind.REPLY);
  }

  @Test
  void aRequestTakesItsShareFromItsFirstFrameUntilItsConnectionEnds() {
    EmbeddedChannel first = connection();
    EmbeddedChannel second = connection();

    frames(first, 6 * MIB, 1);
    frames(second, MIB, MIB / Frames.PIECE_BYTES);
    assertThat(second.inboundMessages()).isEmpty();

    first.finishAndReleaseAll();
    frames(second, MIB, MIB / Frames.PIECE_BYTES);
    assertThat(second.<Message>readInbound().body()).hasSize(MIB);
    frames(second, 6 * MIB, 6 * MIB / Frames.PIECE_BYTES);
    assertThat(second.<Message>readInbound().body()).hasSize(6 * MIB);
    assertThat(admission.beginArriving(MIB)).isTrue();
  }

  @Test
  void callersThatReadNothingCannotEachHaveTheirOwnBacklogOfReplies() {
    serve(2 * MIB);
    List<Callee> callees = Stream.generate(() -> new Callee(handlers, 1_000)).limit(3).toList();
    List<EmbeddedChannel> channels = callees.stream().map(EmbeddedChannel::new).toList();

    channels.forEach(this::askTenTimes);

    assertThat(callees).extracting(it -> it.outbox.largeBytes() / MIB).containsExactly(16L, 2L, 2L);
    channels.get(0).finishAndReleaseAll();
    channels.get(1).finishAndReleaseAll();
    askTenTimes(channels.get(2));
    assertThat(callees.get(2).outbox.largeBytes() / MIB).isEqualTo(18);
  }

  @Test
  void repliesThatAreNotReadKeepTheirMemoryFromFurtherWork() {
    serve(16 * MIB);
    List<EmbeddedChannel> channels =
        Stream.generate(() -> new EmbeddedChannel(new Callee(handlers, 1_000))).limit(2).toList();
    channels.forEach(this::askTenTimes);
    ServedCall next = admit(0, CallAdmission.NO_TIMEOUT, () -> false);
    Promise<Boolean> charged = new Promise<>();

    next.start(
        () -> {
          ServedCall.charge(1);
          charged.complete(true);
        });
    assertThat(node.call(() -> charged.doneWithin(100))).isFalse();

    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    assertThat(node.call(charged::await)).isTrue();
  }

  @Test
  void aCallerThatHasGivenUpAndReadsNothingLosesItsConnection() {
    Callee callee = new Callee(handlers, 1_000);
    EmbeddedChannel channel = new EmbeddedChannel(callee);
    AtomicBoolean hasGivenUp = new AtomicBoolean();
    callee.answer(
        new Message(Message.Kind.REPLY, 1, 0, 0, new byte[MIB]),
        admit(0, CallAdmission.NO_TIMEOUT, hasGivenUp::get));

    for (int tick = 0; tick < 10; tick++) {
      callee.tick(channel.pipeline().firstContext(), 1);
    }
    assertThat(channel.isOpen()).isTrue();

    hasGivenUp.set(true);
    callee.tick(channel.pipeline().firstContext(), 1);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aFrozenCallerThatStatedNoTimeoutLosesItsConnection() {
    Callee callee = new Callee(handlers, 1_000);
    EmbeddedChannel channel = new EmbeddedChannel(callee);
    callee.answer(
        new Message(Message.Kind.REPLY, 1, 0, 0, new byte[MIB]),
        admit(0, CallAdmission.NO_TIMEOUT, () -> false));

    for (int silent = 1; silent <= Caller.DEAD_TICKS + 1; silent++) {
      assertThat(channel.isOpen()).isTrue();
      callee.tick(channel.pipeline().firstContext(), silent);
    }

    assertThat(channel.isOpen()).isFalse();
  }

  /** Each call is answered, with so many bytes, when its entry in {@link #unanswered} is run. */
  private void serve(int replyBytes) {
    handlers.add(
        TYPE,
        Request.NODE,
        (request, back) -> {
          try {
            ServedCall call = admit(request.body().length, request.patienceMs(), back::isClosed);
            unanswered.add(() -> back.answer(request.reply(new byte[replyBytes]), call));
          } catch (Unavailable e) {
            back.refuse(Message.refusal(request.call(), e.getMessage()));
          }
        });
  }

  private ServedCall admit(int bytes, long patienceMs, BooleanSupplier isCutOff) {
    return admission.entrance(node.loop(), Work.class).admit(bytes, patienceMs, isCutOff);
  }

  private void askTenTimes(EmbeddedChannel channel) {
    for (int call = 0; call < 10; call++) {
      channel.writeInbound(
          new Message(Message.Kind.REQUEST, call, TYPE.id(), Request.NODE, new byte[0]));
      unanswered.removeFirst().run();
    }
  }

  private EmbeddedChannel connection() {
    return new EmbeddedChannel(Frames.splitter(), new Frames(new Callee(handlers, 1_000)));
  }

  private static void frames(EmbeddedChannel channel, int bytes, int count) {
    var message = new Message(Message.Kind.REQUEST, 1, TYPE.id(), Request.NODE, new byte[bytes]);
    ByteBuf out = Unpooled.buffer();
    for (int i = 0; i < count; i++) {
      Frames.write(out, message, i * Frames.PIECE_BYTES);
    }
    channel.writeInbound(out);
  }

  private void send(int bytes) {
    handlers.send(
        new Message(Message.Kind.REQUEST, 1, TYPE.id(), Request.NODE, new byte[bytes]),
        answer -> answers.add(answer.kind()));
  }
}
