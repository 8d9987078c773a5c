package winnow.platform.net;

import io.netty.channel.ChannelHandlerContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The end of a connection that sends requests. All of a node's loops share one for each peer. */
final class Caller extends Connection implements Link {
  /** A peer's socket thread answers pings, so this much silence means a dead path or process. */
  static final int DEAD_TICKS = 5;

  static final int IDLE_TICKS = 60;

  private final Map<Long, Consumer<Message>> waiting = new ConcurrentHashMap<>();
  private final String address;
  private final Consumer<Caller> onEnd;
  private final AtomicReference<@Nullable String> endReason = new AtomicReference<>();
  private volatile boolean awaitsSignOfLife;
  private volatile boolean hasLasted;
  private int unanswered;

  Caller(String address, long tickMillis, Consumer<Caller> onEnd) {
    super(tickMillis);
    this.address = address;
    this.onEnd = onEnd;
  }

  @Override
  public void send(Message request, Consumer<Message> onAnswer) {
    // Registered before the check: whichever of this and the end comes second fails the call.
    waiting.put(request.call(), onAnswer);
    String reason = endReason.get();
    if (reason != null) {
      fail(request.call(), reason);
    } else if (!outbox.offer(request)) {
      fail(request.call(), "too much is waiting to be sent to it");
    } else if (!awaitsSignOfLife) {
      awaitsSignOfLife = true;
    }
  }

  /** Whether it has been open at a tick. */
  boolean hasLasted() {
    return hasLasted;
  }

  @Override
  public void abandon(long call) {
    waiting.remove(call);
  }

  /** A large reply that nobody waits for takes no memory. */
  @Override
  public boolean reserve(long call, int bytes) {
    return waiting.containsKey(call);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Message answer) {
    if (answer.kind() == Message.Kind.PONG) {
      awaitsSignOfLife = false;
      return;
    }
    Consumer<Message> onAnswer = waiting.remove(answer.call());
    if (onAnswer != null) {
      onAnswer.accept(answer);
    }
  }

  @Override
  void tick(ChannelHandlerContext context, int silent) {
    hasLasted = true;
    // Calls with short timeouts may all be gone at each tick, so having sent one counts too.
    if (!awaitsSignOfLife && waiting.isEmpty()) {
      unanswered = 0;
      if (silent > IDLE_TICKS) {
        end(context, "the connection was idle");
      }
      return;
    }
    unanswered = Math.min(unanswered + 1, silent);
    if (unanswered > DEAD_TICKS) {
      end(context, "it has been silent for " + DEAD_TICKS + " pings");
    } else {
      outbox.offer(Message.signal(Message.Kind.PING));
    }
  }

  @Override
  void ended(String reason) {
    if (endReason.compareAndSet(null, reason)) {
      onEnd.accept(this);
      waiting.keySet().forEach(call -> fail(call, reason));
    }
  }

  private void fail(long call, String reason) {
    Consumer<Message> onAnswer = waiting.remove(call);
    if (onAnswer != null) {
      onAnswer.accept(Message.refusal(call, "cannot reach " + address + ": " + reason));
    }
  }
}
