package winnow.platform.net;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import winnow.model.message.Request;
import winnow.runtime.Network;

/** This node's handlers. They are also its link to itself, which needs no socket. */
final class Handlers implements Link {
  private static final int LARGE_BYTES = 256 << 10;

  /** Large replies that wait to be sent may take this many times the memory of large requests. */
  private static final int REPLY_SHARES = 4;

  private record Route(long type, int partition) {}

  private final Map<Route, Link> handlers = new ConcurrentHashMap<>();
  private final String self;
  private final long mostLargeBytes;
  private final AtomicLong largeBytes = new AtomicLong();
  private final Set<Outbox> replies = ConcurrentHashMap.newKeySet();

  /** Large requests are refused while those not yet answered hold {@code mostLargeBytes}. */
  Handlers(String self, long mostLargeBytes) {
    this.self = self;
    this.mostLargeBytes = mostLargeBytes;
  }

  Network.Binding add(RequestType type, int partition, Link handler) {
    Route route = new Route(type.id(), partition);
    if (handlers.putIfAbsent(route, handler) != null) {
      throw new IllegalStateException(
          self + " already serves " + type.name() + " for partition " + partition);
    }
    return () -> handlers.remove(route, handler);
  }

  /** Counts a request that is arriving or being answered, unless there is no memory for it. */
  boolean reserve(long bytes) {
    if (largeBytes.getAndAdd(bytes) >= mostLargeBytes && bytes >= LARGE_BYTES) {
      release(bytes);
      return false;
    }
    return true;
  }

  void release(long bytes) {
    largeBytes.addAndGet(-bytes);
  }

  /**
   * Whether a large reply may join this outbox. One with none waiting always takes it, so callers
   * that have stopped reading do not starve the others.
   */
  boolean hasRoomToReply(Outbox outbox) {
    return outbox.largeBytes() == 0
        || replies.stream().mapToLong(Outbox::largeBytes).sum() < REPLY_SHARES * mostLargeBytes;
  }

  void opened(Outbox outbox) {
    replies.add(outbox);
  }

  void closed(Outbox outbox) {
    replies.remove(outbox);
  }

  Message noMemory(long call) {
    return Message.refusal(call, self + " has no memory for more large requests");
  }

  @Override
  public void send(Message request, Consumer<Message> onAnswer) {
    Link handler = handlers.get(new Route(request.type(), request.partition()));
    long weight = request.weight();
    if (handler == null) {
      String scope =
          request.partition() == Request.NODE ? "" : " for partition " + request.partition();
      onAnswer.accept(Message.refusal(request.call(), self + " does not serve that now" + scope));
    } else if (weight < LARGE_BYTES) {
      handler.send(request, onAnswer);
    } else if (reserve(weight)) {
      handler.send(
          request,
          answer -> {
            release(weight);
            onAnswer.accept(answer);
          });
    } else {
      onAnswer.accept(noMemory(request.call()));
    }
  }
}
