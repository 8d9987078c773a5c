package winnow.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.model.codec.Malformed;

/** A garbled stream gives messages, or is refused as malformed. */
class FramesFuzzTest {
  private static final int ROUNDS = 1_000;

  private record Received(int messages, List<Throwable> failures) {}

  @Test
  void garbledFramesAreJoinedOrRefusedAndNothingElse() {
    ByteBuf stream = Unpooled.buffer();
    Message large = new Message(Message.Kind.REPLY, 1, 0, 0, new byte[Frames.PIECE_BYTES + 9]);
    int rest = Frames.write(stream, large, 0);
    int secondFrame = stream.writerIndex();
    Frames.write(stream, new Message(Message.Kind.REQUEST, 2, 7, 3, new byte[5]), 0);
    Frames.write(stream, large, rest);
    byte[] sound = ByteBufUtil.getBytes(stream);
    assertThat(receive(sound)).isEqualTo(new Received(2, List.of()));

    int refused = 0;
    for (int seed = 0; seed < ROUNDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] bytes = sound.clone();
      for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
        int at =
            random.nextBoolean() ? random.nextInt(29) : random.nextInt(secondFrame, bytes.length);
        bytes[at] = (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(8));
      }
      Received received = receive(bytes);
      assertThat(received.messages()).as("seed %d", seed).isLessThanOrEqualTo(3);
      assertThat(received.failures())
          .as("seed %d", seed)
          .allMatch(failure -> failure instanceof Malformed || failure instanceof DecoderException);
      refused += received.failures().isEmpty() ? 0 : 1;
    }
    assertThat(refused).isBetween(1, ROUNDS - 1);
  }

  private static Received receive(byte[] bytes) {
    List<Throwable> failures = new ArrayList<>();
    var catcher =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            failures.add(failure);
          }
        };
    EmbeddedChannel channel =
        new EmbeddedChannel(Frames.splitter(), new Frames(new Frames.Room() {}), catcher);
    channel.writeInbound(Unpooled.wrappedBuffer(bytes));
    return new Received(channel.inboundMessages().size(), failures);
  }
}
