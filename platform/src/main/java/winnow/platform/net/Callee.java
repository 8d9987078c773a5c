package winnow.platform.net;

import io.netty.channel.ChannelHandlerContext;

/** The end of a connection that answers requests. */
final class Callee extends Connection {
  private final Handlers handlers;

  Callee(Handlers handlers, long tickMillis) {
    super(tickMillis);
    this.handlers = handlers;
    handlers.opened(outbox);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Message message) {
    if (message.kind() == Message.Kind.PING) {
      outbox.offer(Message.signal(Message.Kind.PONG));
    } else {
      handlers.send(message, this::answer);
    }
  }

  @Override
  public boolean reserve(long call, int bytes) {
    boolean reserved = handlers.reserve(bytes);
    if (!reserved) {
      answer(handlers.noMemory(call));
    }
    return reserved;
  }

  @Override
  public void release(int bytes) {
    handlers.release(bytes);
  }

  private void answer(Message answer) {
    if ((Outbox.isLarge(answer) && !handlers.hasRoomToReply(outbox)) || !outbox.offer(answer)) {
      // If there is no room for this either, the call times out.
      outbox.offer(Message.refusal(answer.call(), "too many replies are waiting to be sent"));
    }
  }

  /** A caller that is alive pings while it waits, and closes the connection once it is idle. */
  @Override
  void tick(ChannelHandlerContext context, int silent) {
    if (silent > 2 * Caller.IDLE_TICKS) {
      end(context, "the caller is gone");
    }
  }

  @Override
  void ended(String reason) {
    // Handlers finish on their own, and their answers go with the outbox.
    handlers.closed(outbox);
  }
}
