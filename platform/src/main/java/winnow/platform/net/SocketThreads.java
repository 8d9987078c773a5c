package winnow.platform.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * Netty's threads, and the sockets that end with them. A thread that is told to stop while it runs
 * a task leaves its sockets open, so they are closed first.
 */
final class SocketThreads implements AutoCloseable {
  private final EventLoopGroup group;
  private final List<EventLoopGroup> all = new CopyOnWriteArrayList<>();
  private final ChannelGroup sockets = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);

  SocketThreads(int count, ThreadFactory factory) {
    group = new MultiThreadIoEventLoopGroup(count, factory, NioIoHandler.newFactory());
    all.add(group);
  }

  EventLoopGroup group() {
    return group;
  }

  /** A thread outside the group. */
  EventLoop add(ThreadFactory factory) {
    var single = new MultiThreadIoEventLoopGroup(1, factory, NioIoHandler.newFactory());
    all.add(single);
    return single.next();
  }

  void own(Channel socket) {
    sockets.add(socket);
  }

  @Override
  public void close() {
    sockets.close().awaitUninterruptibly();
    all.forEach(it -> it.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly());
  }
}
