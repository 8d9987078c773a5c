package winnow.platform.net;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What both ends of a connection share. Silence is counted in ticks and not on the clock, so a
 * process that was itself paused does not blame its peers.
 */
abstract sealed class Connection extends SimpleChannelInboundHandler<Message> implements Frames.Room
    permits Caller, Callee {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final RateLimiter WARNINGS = RateLimiter.create(0.2);
  private static final int HANDSHAKE_TICKS = 10;

  final Outbox outbox = new Outbox();
  private final long tickMillis;
  private @Nullable Future<?> ticker;
  private boolean trusted;
  private int silentTicks;

  Connection(long tickMillis) {
    this.tickMillis = tickMillis;
  }

  /** Called at each tick once the peer is trusted, with the ticks since it last sent a byte. */
  abstract void tick(ChannelHandlerContext context, int silent);

  /** Called at least once when the connection ends. The first reason is the true one. */
  abstract void ended(String reason);

  final void end(ChannelHandlerContext context, String reason) {
    ended(reason);
    var _ = context.close();
  }

  @Override
  public final void channelActive(ChannelHandlerContext context) {
    Runnable onTick =
        () -> {
          if (trusted) {
            tick(context, ++silentTicks);
          } else if (++silentTicks > HANDSHAKE_TICKS) {
            end(context, "the handshake did not finish");
          }
        };
    ticker =
        context
            .executor()
            .scheduleWithFixedDelay(onTick, tickMillis, tickMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Handshake.Passed) {
      trusted = true;
      ConnectionLimit.trust(context.channel());
      silentTicks = 0;
      outbox.open(context.channel());
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    if (trusted) {
      silentTicks = 0;
    }
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      outbox.wake();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    if (ticker != null) {
      ticker.cancel(false);
    }
    ended("the connection was closed");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    String reason = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    boolean ordinary = cause instanceof IOException && !(cause instanceof SSLException);
    if (!ordinary && WARNINGS.tryAcquire()) {
      LOG.warn("Dropped the connection with {}: {}", context.channel().remoteAddress(), reason);
    }
    end(context, reason);
  }
}
