package winnow.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.model.codec.Malformed;
import winnow.runtime.Network;

/**
 * The wire format. A message travels as one or more frames, between which those of other messages
 * may come: length (4), kind (1), call (8), type (8), partition (4), the whole body's length (4),
 * then the next piece of the body. An instance joins one connection's frames into messages.
 */
final class Frames extends SimpleChannelInboundHandler<ByteBuf> {
  static final int PIECE_BYTES = Network.ORDERED_BYTES;

  private static final int HEADER_BYTES = 25;
  private static final List<Message.Kind> KINDS = List.of(Message.Kind.values());

  /** Memory for messages that have begun to arrive. By default there is enough. */
  interface Room {
    /** If this is false, the message is dropped as it comes. */
    default boolean reserve(long call, int bytes) {
      return true;
    }

    default void release(int bytes) {}
  }

  private final Room room;
  private final Map<Long, ByteBuffer> unfinished = new HashMap<>();

  /** How many bytes are still to come of each message that had no room. */
  private final Map<Long, Integer> dropping = new HashMap<>();

  Frames(Room room) {
    this.room = room;
  }

  /** Cuts a stream into frames, and refuses at once a length that no frame has. */
  static ChannelHandler splitter() {
    return new LengthFieldBasedFrameDecoder(
        Integer.BYTES + HEADER_BYTES + PIECE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  /** Writes the frame whose piece starts at {@code from}, and returns where the next starts. */
  static int write(ByteBuf out, Message message, int from) {
    int length = Math.min(PIECE_BYTES, message.body().length - from);
    out.writeInt(HEADER_BYTES + length)
        .writeByte(KINDS.indexOf(message.kind()))
        .writeLong(message.call())
        .writeLong(message.type())
        .writeInt(message.partition())
        .writeInt(message.body().length)
        .writeBytes(message.body(), from, length);
    return from + length;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (frame.readableBytes() < HEADER_BYTES
        || frame.getUnsignedByte(frame.readerIndex()) >= KINDS.size()) {
      throw new Malformed("a frame has no header, or an unknown kind");
    }
    Message.Kind kind = KINDS.get(frame.readByte());
    long call = frame.readLong();
    long type = frame.readLong();
    int partition = frame.readInt();
    int length = frame.readInt();
    if (length < frame.readableBytes() || length > Network.MAX_MESSAGE_BYTES) {
      throw new Malformed("a frame claims a body of " + length + " bytes");
    }
    boolean whole = length == frame.readableBytes();
    if (!whole && !unfinished.containsKey(call) && drops(call, length, frame.readableBytes())) {
      return;
    }
    ByteBuffer body =
        whole
            ? ByteBuffer.allocate(length)
            : unfinished.computeIfAbsent(call, _ -> ByteBuffer.allocate(length));
    if (length != body.capacity() || frame.readableBytes() > length - body.position()) {
      throw new Malformed("a frame does not fit the message that it continues");
    }
    frame.readBytes(body.limit(body.position() + frame.readableBytes()));
    if (body.position() == body.capacity()) {
      if (!whole) {
        unfinished.remove(call);
        room.release(length);
      }
      context.fireChannelRead(new Message(kind, call, type, partition, array(body)));
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    unfinished.values().forEach(body -> room.release(body.capacity()));
    unfinished.clear();
  }

  private boolean drops(long call, int length, int piece) {
    Integer left = dropping.remove(call);
    if (left == null && room.reserve(call, length)) {
      return false;
    }
    int rest = (left == null ? length : left) - piece;
    if (rest > 0) {
      dropping.put(call, rest);
    }
    return true;
  }

  @SuppressWarnings("ByteBufferBackingArray") // It was allocated here, whole.
  private static byte[] array(ByteBuffer body) {
    return body.array();
  }
}
