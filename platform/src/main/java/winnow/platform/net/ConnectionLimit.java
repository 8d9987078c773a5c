package winnow.platform.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.SocketAddress;

/** The handler of a listening channel that keeps its {@link AcceptedSockets} within their bound. */
public final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  private record Listener(Channel channel) implements AcceptedSockets.Port<Channel> {
    @Override
    public void drop(Channel socket) {
      socket.eventLoop().execute(() -> socket.unsafe().close(socket.newPromise()));
    }

    @Override
    public SocketAddress peerOf(Channel socket) {
      return socket.remoteAddress();
    }

    @Override
    public void setAccepting(boolean accepting) {
      channel.config().setAutoRead(accepting);
    }
  }

  private final AcceptedSockets<Channel> sockets;

  private ConnectionLimit(AcceptedSockets<Channel> sockets) {
    this.sockets = sockets;
  }

  public static ConnectionLimit forClients(Channel listener, int most, int mostStrangers) {
    return new ConnectionLimit(
        AcceptedSockets.ofClients(new Listener(listener), most, mostStrangers));
  }

  static ConnectionLimit forMembers(Channel listener) {
    return new ConnectionLimit(AcceptedSockets.ofMembers(new Listener(listener)));
  }

  /** The peer has shown who it is, so its connection never makes way for another. */
  public static void trust(Channel connection) {
    Channel listener = connection.parent();
    ConnectionLimit limit =
        listener == null ? null : listener.pipeline().get(ConnectionLimit.class);
    if (limit != null) {
      limit.sockets.trust(connection);
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Forgetting a connection cannot fail.
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel connection = (Channel) accepted;
    sockets.accept(
        connection,
        () -> {
          context.fireChannelRead(connection);
          connection.closeFuture().addListener(_ -> sockets.closed(connection));
        });
  }
}
