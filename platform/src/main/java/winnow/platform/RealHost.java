package winnow.platform;

import com.google.common.base.Suppliers;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.lang.Thread.UncaughtExceptionHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.platform.disk.FolderDisk;
import winnow.platform.net.Address;
import winnow.platform.net.Transport;
import winnow.platform.security.Identity;
import winnow.platform.security.Secret;
import winnow.runtime.Addressing;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.Heap;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/** The runtime's ports on real threads, sockets and files. */
public final class RealHost implements Host, AutoCloseable {
  /**
   * What a host is made from.
   *
   * @param tablesBytes the memory that all of its tables share
   * @param onFatal hears of whatever a task did not catch, and must end the process
   */
  public record Settings(
      Path folder,
      Transport.Settings network,
      int lanes,
      long tablesBytes,
      UncaughtExceptionHandler onFatal) {}

  /** Each reading covers the time since the last, which the kernel counts in steps of 10 ms. */
  private static final Supplier<Double> MACHINE_LOAD =
      Suppliers.memoizeWithExpiration(new CoreLoad()::read, Duration.ofMillis(250));

  private final int lanes;
  private final UncaughtExceptionHandler onFatal;
  private final Heap heap = Heap.ofThisJvm();
  private final Counters counters = new Counters();
  private final Map<Loop, Network> networks = new ConcurrentHashMap<>();
  private final ExecutorService blocking;
  private final Transport transport;
  private @Nullable FolderDisk disk;

  public RealHost(Settings settings) {
    this(settings.network, settings.lanes, settings.onFatal);
    disk = new FolderDisk(settings.folder, settings.tablesBytes, pool("tables-"));
  }

  private RealHost(Transport.Settings network, int lanes, UncaughtExceptionHandler onFatal) {
    this.lanes = lanes;
    this.onFatal = onFatal;
    blocking = Executors.newCachedThreadPool(pool("blocking-"));
    // Few busy threads are woken less often, and pack more into each write, than many idle ones.
    int socketThreads = Math.ceilDiv(lanes, network.identity().isPresent() ? 2 : 4);
    transport = new Transport(network, socketThreads, pool("socket-"), blocking, counters);
  }

  /** A host for a tool that calls a cluster's nodes. It listens on nothing and has no disk. */
  public static RealHost visitor(
      Secret secret, List<Address> ledgers, int lanes, UncaughtExceptionHandler onFatal) {
    Optional<Identity> identity = secret.identityFor(ledgers.getFirst());
    return new RealHost(
        new Transport.Settings(null, secret, identity, Transport.TICK_MS), lanes, onFatal);
  }

  /** The same, but it outlasts a rotation, as long as the file is kept current. */
  public static RealHost visitor(
      Path secretFile, List<Address> ledgers, int lanes, UncaughtExceptionHandler onFatal) {
    RealHost host = visitor(Secret.read(secretFile), ledgers, lanes, onFatal);
    host.transport.follow(secretFile);
    return host;
  }

  @Override
  public int lanes() {
    return lanes;
  }

  @Override
  public Heap heap() {
    return heap;
  }

  @Override
  public double machineLoad() {
    return MACHINE_LOAD.get();
  }

  @Override
  public Loop newLoop(String name) {
    ThreadLoop loop = new ThreadLoop(threads().name(name), blocking);
    networks.put(loop, transport.network(loop));
    loop.start();
    return loop;
  }

  @Override
  public Loop newCallingLoop(String name) {
    EventLoop thread = transport.newThread(threads().name(name).factory());
    return newLoopOn(thread, NioSocketChannel.class, Set.of());
  }

  /**
   * A loop that runs on a socket thread, and has connections of its own there, to these peers
   * first. The thread must outlive the host.
   */
  public Loop newLoopOn(EventLoop thread, Class<? extends Channel> socketType, Set<String> peers) {
    Loop loop = new SocketLoop(thread, blocking, onFatal);
    networks.put(loop, transport.network(loop, thread, socketType, peers));
    return loop;
  }

  @Override
  public Network network(Loop loop) {
    return Objects.requireNonNull(networks.get(loop), "this host did not start that loop");
  }

  @Override
  public Addressing addressing() {
    return transport.addressing();
  }

  @Override
  public Disk disk() {
    return Objects.requireNonNull(disk, "a visitor has no disk");
  }

  @Override
  public Counters counters() {
    return counters;
  }

  /** For a host inside a longer-lived process. A node just ends: it must survive that anyway. */
  @Override
  public void close() {
    networks.keySet().forEach(loop -> ((QueuedLoop) loop).stop());
    transport.close();
    if (disk != null) {
      disk.close();
    }
    blocking.close();
  }

  private ThreadFactory pool(String prefix) {
    return threads().name(prefix, 1).factory();
  }

  private Thread.Builder threads() {
    return Thread.ofPlatform().daemon().uncaughtExceptionHandler(onFatal);
  }
}
