package winnow.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.model.message.Request;

class HandlersTest {
  private static final int MIB = 1 << 20;
  private static final RequestType TYPE = RequestType.of(Work.class);

  record Work() implements Request<Request.Done> {}

  private final Handlers handlers = new Handlers("a node", 2 * MIB);
  private final List<Runnable> unanswered = new ArrayList<>();
  private final List<Message.Kind> answers = new ArrayList<>();

  @Test
  void largeRequestsAreRefusedWhileUnansweredOnesFillTheirShareAndSmallOnesPass() {
    handlers.add(
        TYPE,
        Request.NODE,
        (request, onAnswer) -> unanswered.add(() -> onAnswer.accept(request.reply(new byte[0]))));

    send(3 * MIB);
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

    frames(first, 3 * MIB, 1);
    frames(second, MIB, MIB / Frames.PIECE_BYTES);
    assertThat(second.inboundMessages()).isEmpty();

    first.finishAndReleaseAll();
    frames(second, MIB, MIB / Frames.PIECE_BYTES);
    assertThat(second.<Message>readInbound().body()).hasSize(MIB);
    frames(second, 3 * MIB, 3 * MIB / Frames.PIECE_BYTES);
    assertThat(second.<Message>readInbound().body()).hasSize(3 * MIB);
    assertThat(handlers.reserve(MIB)).isTrue();
  }

  @Test
  void callersThatReadNothingCannotEachHaveTheirOwnBacklogOfReplies() {
    handlers.add(
        TYPE, Request.NODE, (request, onAnswer) -> onAnswer.accept(request.reply(new byte[MIB])));
    List<Callee> callees = Stream.generate(() -> new Callee(handlers, 1_000)).limit(3).toList();
    List<EmbeddedChannel> channels = callees.stream().map(EmbeddedChannel::new).toList();

    channels.forEach(HandlersTest::askTenTimes);

    assertThat(callees).extracting(it -> it.outbox.largeBytes() / MIB).containsExactly(8L, 1L, 1L);
    channels.get(0).finishAndReleaseAll();
    channels.get(1).finishAndReleaseAll();
    askTenTimes(channels.get(2));
    assertThat(callees.get(2).outbox.largeBytes() / MIB).isEqualTo(8);
  }

  private static void askTenTimes(EmbeddedChannel channel) {
    for (int call = 0; call < 10; call++) {
      channel.writeInbound(
          new Message(Message.Kind.REQUEST, call, TYPE.id(), Request.NODE, new byte[0]));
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
