package winnow.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.platform.Handoffs;
import winnow.runtime.Heap;
import winnow.runtime.ServedCall;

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

  private final Queue<Rest> small = new ConcurrentLinkedQueue<>();
  private final Queue<Rest> large = new ConcurrentLinkedQueue<>();
  private final Queue<Rest> begun = new ArrayDeque<>();
  private final AtomicLong smallBytes = new AtomicLong();
  private final AtomicLong largeBytes = new AtomicLong();
  private final AtomicBoolean drainDue = new AtomicBoolean();
  private volatile @Nullable Channel channel;
  private volatile boolean closed;
  private long writes;

  /** A message that has been sent up to {@code from}, and the call that it answers, if any. */
  private record Rest(Message message, int from, @Nullable ServedCall call) {
    void end() {
      if (call != null) {
        call.end();
      }
    }
  }

  /** Returns false, and drops the message, if the peer is too far behind. */
  boolean offer(Message message) {
    return offer(message, null);
  }

  /** The same for an answer. If it takes that, it ends the call once the bytes are gone. */
  boolean offer(Message message, @Nullable ServedCall call) {
    boolean isLarge = isLarge(message);
    AtomicLong backlog = isLarge ? largeBytes : smallBytes;
    if (backlog.get() >= (isLarge ? LARGE_BACKLOG_BYTES : SMALL_BACKLOG_BYTES)) {
      return false;
    }
    backlog.addAndGet(message.weight());
    Queue<Rest> queue = isLarge ? large : small;
    queue.add(new Rest(message, 0, call));
    // Added before the check: whichever of this and the closing comes second ends the call.
    if (closed) {
      discard(queue);
    } else {
      Handoffs.soon(this::wake);
    }
    return true;
  }

  private static boolean isLarge(Message message) {
    return message.body().length > Frames.PIECE_BYTES;
  }

  long largeBytes() {
    return largeBytes.get();
  }

  /** Whether this message would wait behind more than one write of others of its size. */
  boolean holdsBack(Message message) {
    return isLarge(message) ? largeBytes.get() > 0 : smallBytes.get() > WRITE_BYTES;
  }

  /** On the connection's thread: how often it has written. */
  long writes() {
    return writes;
  }

  /** On the connection's thread: whether a reply that is next to go answers such a call. */
  boolean hasNextReply(Predicate<ServedCall> matches) {
    return Stream.of(begun.peek(), large.peek(), small.peek())
        .anyMatch(rest -> rest != null && rest.call != null && matches.test(rest.call));
  }

  /** On the connection's thread: throws away what waits, and whatever is offered later. */
  void close() {
    closed = true;
    discard(small);
    discard(large);
    discard(begun);
  }

  boolean isClosed() {
    return closed;
  }

  private static void discard(Queue<Rest> queue) {
    for (Rest rest = queue.poll(); rest != null; rest = queue.poll()) {
      rest.end();
    }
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
    if (closed || !open.isWritable() || isEmpty()) {
      return;
    }
    writes++;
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
      Rest whole = small.remove();
      Frames.write(out, whole.message, 0);
      packed += whole.message.weight();
      whole.end();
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
      begun.add(new Rest(rest.message, next, rest.call));
    } else {
      largeBytes.addAndGet(-rest.message.weight());
      rest.end();
    }
  }

  private boolean isEmpty() {
    return small.isEmpty() && !hasLarge();
  }

  private boolean hasLarge() {
    return !large.isEmpty() || !begun.isEmpty();
  }
}
