package winnow.platform.net;

import io.netty.channel.ChannelHandlerContext;
import winnow.runtime.ServedCall;

/** The end of a connection that answers requests. */
final class Callee extends Connection implements Handlers.WayBack {
  private final Handlers handlers;
  private long writesAtLastTick;
  private int ticksWithoutAWrite;

  Callee(Handlers handlers, long tickMillis) {
    super(tickMillis);
    this.handlers = handlers;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Message message) {
    if (message.kind() == Message.Kind.PING) {
      outbox.offer(Message.signal(Message.Kind.PONG));
    } else {
      handlers.serve(message, this);
    }
  }

  @Override
  public boolean reserve(long call, int bytes) {
    boolean reserved = handlers.admission().beginArriving(bytes);
    if (!reserved) {
      refuse(handlers.noMemory(call));
    }
    return reserved;
  }

  @Override
  public void release(int bytes) {
    handlers.admission().endArriving(bytes);
  }

  @Override
  public boolean isClosed() {
    return outbox.isClosed();
  }

  /** If there is no room for this either, the call times out. */
  @Override
  public void refuse(Message refusal) {
    outbox.offer(refusal);
  }

  @Override
  public void answer(Message answer, ServedCall call) {
    boolean isKept = call.keepReply(answer.body().length, !outbox.holdsBack(answer));
    if (!isKept || !outbox.offer(answer, call)) {
      call.end();
      refuse(Message.refusal(answer.call(), "too many replies are waiting to be sent"));
    }
  }

  /**
   * A caller that is alive pings while it waits, and closes the connection once it is idle. One
   * that reads nothing loses the connection sooner, since its replies hold memory: when it has
   * given up on them, or has stopped pinging too.
   */
  @Override
  void tick(ChannelHandlerContext context, int silent) {
    ticksWithoutAWrite = outbox.writes() == writesAtLastTick ? ticksWithoutAWrite + 1 : 0;
    writesAtLastTick = outbox.writes();
    if (silent > 2 * Caller.IDLE_TICKS) {
      end(context, "the caller is gone");
    } else if (ticksWithoutAWrite > Caller.DEAD_TICKS
        && outbox.hasNextReply(call -> silent > Caller.DEAD_TICKS || call.isAbandoned())) {
      end(context, "the caller does not read its replies");
    }
  }

  @Override
  void ended(String reason) {
    outbox.close();
  }
}
