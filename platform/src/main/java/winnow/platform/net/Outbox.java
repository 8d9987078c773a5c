package winnow.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import winnow.platform.Handoffs;
import winnow.runtime.Heap;

/**
 * What waits to go out on one connection. Any thread adds; the connection's thread packs all that
 * has gathered into one write. Small messages go first, and the oldest large ones take turns piece
 * by piece.
 */
final class Outbox {
  /** A message is taken while less than this waits, so even the largest gets its turn. */
  private static final long SMALL_BACKLOG_BYTES = 32 << 20;

  private static final long LARGE_BACKLOG_BYTES = Math.min(192 << 20, Heap.ofThisJvm().part(8));
  private static final int WRITE_BYTES = 128 << 10;

  /** The receiver sets memory aside for the whole of each large message that has begun. */
  private static final int MOST_BEGUN = 4;

  private final Queue<Message> small = new ConcurrentLinkedQueue<>();
  private final Queue<Rest> large = new ConcurrentLinkedQueue<>();
  private final Queue<Rest> begun = new ArrayDeque<>();
  private final AtomicLong smallBytes = new AtomicLong();
  private final AtomicLong largeBytes = new AtomicLong();
  private final AtomicBoolean drainDue = new AtomicBoolean();
  private volatile @Nullable Channel channel;

  /** A large message that has been sent up to {@code from}. */
  private record Rest(Message message, int from) {}

  /** Returns false, and drops the message, if the peer is too far behind. */
  boolean offer(Message message) {
    boolean isLarge = isLarge(message);
    AtomicLong backlog = isLarge ? largeBytes : smallBytes;
    if (backlog.get() >= (isLarge ? LARGE_BACKLOG_BYTES : SMALL_BACKLOG_BYTES)) {
      return false;
    }
    backlog.addAndGet(message.weight());
    if (isLarge) {
      large.add(new Rest(message, 0));
    } else {
      small.add(message);
    }
    Handoffs.soon(this::wake);
    return true;
  }

  static boolean isLarge(Message message) {
    return message.body().length > Frames.PIECE_BYTES;
  }

  long largeBytes() {
    return largeBytes.get();
  }

  /** Nothing leaves until the peer has proved itself. */
  void open(Channel trusted) {
    channel = trusted;
    wake();
  }

  /** Called when there is more to send, or room for more. */
  void wake() {
    Channel open = channel;
    if (open != null && !drainDue.get() && drainDue.compareAndSet(false, true)) {
      open.eventLoop().execute(() -> drain(open));
    }
  }

  private void drain(Channel open) {
    drainDue.set(false);
    if (!open.isWritable() || isEmpty()) {
      return;
    }
    ByteBuf out = open.alloc().ioBuffer(hasLarge() ? 2 * WRITE_BYTES : 4096);
    packSmall(out);
    // At least one piece in each write, so that small messages cannot starve the large.
    do {
      packPiece(out);
    } while (out.readableBytes() < WRITE_BYTES && hasLarge());
    var _ = open.writeAndFlush(out, open.voidPromise());
    if (!isEmpty()) {
      wake();
    }
  }

  private void packSmall(ByteBuf out) {
    long packed = 0;
    while (out.readableBytes() < WRITE_BYTES && !small.isEmpty()) {
      Message message = small.remove();
      Frames.write(out, message, 0);
      packed += message.weight();
    }
    smallBytes.addAndGet(-packed);
  }

  private void packPiece(ByteBuf out) {
    Rest rest = begun.size() < MOST_BEGUN && !large.isEmpty() ? large.poll() : begun.poll();
    if (rest == null) {
      return;
    }
    int next = Frames.write(out, rest.message, rest.from);
    if (next < rest.message.body().length) {
      begun.add(new Rest(rest.message, next));
    } else {
      largeBytes.addAndGet(-rest.message.weight());
    }
  }

  private boolean isEmpty() {
    return small.isEmpty() && !hasLarge();
  }

  private boolean hasLarge() {
    return !large.isEmpty() || !begun.isEmpty();
  }
}
