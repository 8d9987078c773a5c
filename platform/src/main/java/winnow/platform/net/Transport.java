package winnow.platform.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.platform.SetupFailure;
import winnow.platform.security.Identity;
import winnow.platform.security.Secret;
import winnow.runtime.Addressing;
import winnow.runtime.CallAdmission;
import winnow.runtime.Counters;
import winnow.runtime.Heap;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/**
 * A node's sockets. It opens one connection to each peer that it calls, when it first calls it, and
 * answers on those that peers open to it.
 */
public final class Transport implements AutoCloseable {
  /**
   * Who the node is.
   *
   * @param address null for a visitor, which calls and does not listen
   * @param identity turns on TLS, with certificates on both sides
   * @param tickMillis the pace of pings, by which dead and idle connections are found
   */
  public record Settings(
      @Nullable Address address, Secret secret, Optional<Identity> identity, long tickMillis) {}

  /** The usual pace of pings. */
  public static final long TICK_MS = 1000;

  private static final int CONNECT_TIMEOUT_MS = 2_500;

  /** With one for each lane and store, a gateway of a large fleet would have many thousands. */
  private static final int MOST_OWN_CONNECTIONS = 80;

  /**
   * For so long after a new connection has failed, calls fail at once, so a dead peer causes no
   * storm.
   */
  private static final int RECONNECT_PAUSE_MS = 50;

  private static final RecvByteBufAllocator READ_BUFFERS =
      new AdaptiveRecvByteBufAllocator(512, 4096, 256 << 10);

  private final Settings settings;
  private final String self;
  private final Executor blocking;
  private final Counters counters;
  private final Handlers handlers;
  private final SocketThreads threads;
  private final MovedHosts movedHosts;
  private final @Nullable InetSocketAddress source;
  private final Callers shared;
  private final Addressing addressing = new Addressing();
  private final AtomicLong callNumbers = new AtomicLong();
  private volatile Credentials credentials;
  private volatile @Nullable Path followedSecret;

  private record Credentials(Secret secret, Optional<Encryption> encryption) {}

  /** One connection to each peer, on these threads. */
  private record Callers(
      EventLoopGroup threads, Class<? extends Channel> socketType, Map<String, Caller> byAddress) {
    Callers(EventLoopGroup threads, Class<? extends Channel> socketType) {
      this(threads, socketType, new ConcurrentHashMap<>());
    }
  }

  /** Starts to listen, or throws {@link SetupFailure}. */
  public Transport(
      Settings settings,
      int threadCount,
      ThreadFactory factory,
      Executor blocking,
      Counters counters) {
    this.settings = settings;
    this.blocking = blocking;
    this.counters = counters;
    Address address = settings.address;
    self = Objects.toString(address, "a visitor");
    Heap heap = Heap.ofThisJvm();
    handlers = new Handlers(self, new CallAdmission(heap::bytes));
    credentials = new Credentials(settings.secret, settings.identity.map(Encryption::new));
    source = address == null ? null : source(address.resolve());
    threads = new SocketThreads(threadCount, factory);
    shared = new Callers(threads.group(), NioSocketChannel.class);
    movedHosts = new MovedHosts(factory, settings.tickMillis);
    if (address != null) {
      listen(new InetSocketAddress(address.resolve(), address.port()));
    }
  }

  /** The network as that loop sees it. */
  public Network network(Loop loop) {
    return network(loop, address -> link(shared, address));
  }

  /**
   * The same for a loop that has connections of its own, on that thread: to these peers, and to as
   * many others as {@link #MOST_OWN_CONNECTIONS} allows.
   */
  public Network network(
      Loop loop, EventLoop thread, Class<? extends Channel> socketType, Set<String> peers) {
    Callers own = new Callers(thread, socketType);
    Predicate<String> isOwn =
        address ->
            own.byAddress.size() < MOST_OWN_CONNECTIONS
                || own.byAddress.containsKey(address)
                || peers.contains(address);
    return network(loop, address -> link(isOwn.test(address) ? own : shared, address));
  }

  /** One more socket thread, which ends with the transport and gets no connection unasked. */
  public EventLoop newThread(ThreadFactory factory) {
    return threads.add(factory);
  }

  private Network network(Loop loop, Function<String, Link> links) {
    return new LoopNetwork(
        loop, handlers, addressing, links, callNumbers::incrementAndGet, counters);
  }

  /** Reads the file before each connection that it opens, so a visitor outlasts a rotation. */
  public void follow(Path secretFile) {
    followedSecret = secretFile;
  }

  private synchronized Credentials newestCredentials() {
    Path file = followedSecret;
    Credentials known = credentials;
    Secret secret = file == null ? known.secret : readOr(file, known.secret);
    if (!secret.equals(known.secret)) {
      credentials =
          new Credentials(secret, known.encryption.map(_ -> new Encryption(secret.identity())));
    }
    return credentials;
  }

  private static Secret readOr(Path file, Secret known) {
    try {
      Secret read = Secret.read(file);
      return read.clusterId().equals(known.clusterId()) ? read : known;
    } catch (SetupFailure | UncheckedIOException e) {
      // It is being copied, or was removed after the start.
      return known;
    }
  }

  public Addressing addressing() {
    return addressing;
  }

  @Override
  public void close() {
    movedHosts.close();
    threads.close();
  }

  private void listen(InetSocketAddress listening) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads.group())
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                onNewChannel(port -> port.pipeline().addLast(ConnectionLimit.forMembers(port))))
            .childHandler(
                onNewChannel(
                    channel -> {
                      credentials.encryption.ifPresent(tls -> tls.accept(channel));
                      assemble(
                          channel, credentials.secret, new Callee(handlers, settings.tickMillis));
                    }))
            .bind(listening)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new SetupFailure(
          "cannot listen on " + self + ": " + bound.cause().getMessage(), bound.cause());
    }
    threads.own(bound.channel());
  }

  private Link link(Callers callers, String address) {
    if (address.equals(self)) {
      return handlers;
    }
    Caller known = callers.byAddress.get(address);
    return known != null
        ? known
        : callers.byAddress.computeIfAbsent(address, _ -> dial(callers, address));
  }

  private Caller dial(Callers callers, String address) {
    Caller caller =
        new Caller(
            address, settings.tickMillis, ended -> forgetSoon(callers.byAddress, address, ended));
    // Looking up a host name may block.
    blocking.execute(
        () -> {
          try {
            connect(callers, Address.parse(address), caller);
          } catch (IllegalArgumentException | SetupFailure e) {
            caller.ended(String.valueOf(e.getMessage()));
          }
        });
    return caller;
  }

  private void connect(Callers callers, Address peer, Caller caller) {
    InetAddress found = peer.resolve();
    Credentials shown = newestCredentials();
    new Bootstrap()
        .group(callers.threads)
        .channel(callers.socketType)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .handler(
            onNewChannel(
                channel -> {
                  shown.encryption.ifPresent(tls -> tls.connect(channel, peer));
                  assemble(channel, shown.secret, caller);
                  movedHosts.watch(channel, peer.host(), found);
                }))
        .connect(new InetSocketAddress(found, peer.port()), source)
        .addListener(
            attempt -> {
              if (!attempt.isSuccess()) {
                caller.ended(String.valueOf(attempt.cause().getMessage()));
              }
            });
  }

  /**
   * Calls come from the node's own address, so a firewall can tell nodes apart. From 127.0.0.1 they
   * do so anyway, and binding would use up a port for each connection of each local node.
   */
  private static @Nullable InetSocketAddress source(InetAddress own) {
    return own.getHostAddress().equals("127.0.0.1") ? null : new InetSocketAddress(own, 0);
  }

  private void assemble(Channel channel, Secret secret, Connection end) {
    threads.own(channel);
    channel.config().setRecvByteBufAllocator(READ_BUFFERS);
    channel
        .pipeline()
        .addLast(Frames.splitter(), new Handshake(secret, end instanceof Caller), end);
  }

  private static void forgetSoon(Map<String, Caller> callers, String address, Caller ended) {
    if (ended.hasLasted()) {
      callers.remove(address, ended);
      return;
    }
    CompletableFuture.delayedExecutor(RECONNECT_PAUSE_MS, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> callers.remove(address, ended));
  }

  private static ChannelHandler onNewChannel(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }
}
