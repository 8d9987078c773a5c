package winnow.consensus;

import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.ServerTransportFilter;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.ReflectiveChannelFactory;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.util.NettyUtils;
import winnow.platform.net.AcceptedSockets;

/**
 * Keeps the {@link AcceptedSockets} of Raft's port within their bound. A peer is a stranger until
 * it has finished the TLS handshake, which takes a certificate of the cluster.
 */
final class RaftPortLimit extends ChannelInboundHandlerAdapter
    implements AcceptedSockets.Port<Channel> {
  // gRPC takes a listening channel only together with its threads. They last as long as the
  // process, so that closing a log does not wait for them.
  private static final EventLoopGroup ACCEPTOR = NettyUtils.newEventLoopGroup("raft-port", 1, true);
  private static final EventLoopGroup WORKERS = NettyUtils.newEventLoopGroup("raft-io", 4, true);

  private final Channel listener;
  private final AcceptedSockets<Channel> sockets = AcceptedSockets.ofMembers(this);

  /** gRPC tells of a finished handshake only by the peer's address. */
  private final Map<SocketAddress, Runnable> trustByPeer;

  private RaftPortLimit(Channel listener, Map<SocketAddress, Runnable> trustByPeer) {
    this.listener = listener;
    this.trustByPeer = trustByPeer;
  }

  static NettyServerBuilder install(NettyServerBuilder server) {
    Map<SocketAddress, Runnable> trustByPeer = new ConcurrentHashMap<>();
    var listeners = new ReflectiveChannelFactory<>(NettyUtils.getServerChannelClass(ACCEPTOR));
    return server
        .bossEventLoopGroup(ACCEPTOR)
        .workerEventLoopGroup(WORKERS)
        .channelFactory(
            () -> {
              ServerChannel listener = listeners.newChannel();
              listener.pipeline().addFirst(new RaftPortLimit(listener, trustByPeer));
              return listener;
            })
        .addTransportFilter(
            new ServerTransportFilter() {
              @Override
              public Attributes transportReady(Attributes transport) {
                SocketAddress peer = transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
                trustByPeer.getOrDefault(peer, () -> {}).run();
                return transport;
              }
            });
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Forgetting a connection cannot fail.
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel socket = (Channel) accepted;
    SocketAddress peer = socket.remoteAddress();
    Runnable trust = () -> sockets.trust(socket);
    trustByPeer.put(peer, trust);
    sockets.accept(
        socket,
        () -> {
          context.fireChannelRead(socket);
          socket
              .closeFuture()
              .addListener(
                  _ -> {
                    trustByPeer.remove(peer, trust);
                    sockets.closed(socket);
                  });
        });
  }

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
    listener.config().setAutoRead(accepting);
  }
}
