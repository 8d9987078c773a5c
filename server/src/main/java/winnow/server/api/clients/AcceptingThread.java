package winnow.server.api.clients;

import com.linecorp.armeria.common.Flags;
import com.linecorp.armeria.common.util.ThreadFactories;
import com.linecorp.armeria.common.util.TransportType;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import winnow.platform.net.ConnectionLimit;

/**
 * Accepts the public port's connections, within a {@link ConnectionLimit}. Armeria shows its
 * listening channel to nothing else before the first connection arrives.
 */
public final class AcceptingThread extends MultiThreadIoEventLoopGroup {
  private final int mostConnections;
  private final int mostStrangers;
  private final ConnectionDrain connectionDrain;

  public AcceptingThread(
      String name, int mostConnections, int mostStrangers, ConnectionDrain connectionDrain) {
    super(
        1,
        ThreadFactories.newEventLoopThreadFactory(name, false),
        Flags.transportType() == TransportType.EPOLL
            ? EpollIoHandler.newFactory()
            : NioIoHandler.newFactory());
    this.mostConnections = mostConnections;
    this.mostStrangers = mostStrangers;
    this.connectionDrain = connectionDrain;
  }

  @Override
  public ChannelFuture register(Channel listener) {
    listener
        .pipeline()
        .addFirst(ConnectionLimit.forClients(listener, mostConnections, mostStrangers));
    connectionDrain.listensOn(listener);
    return super.register(listener);
  }
}
