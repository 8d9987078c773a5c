package winnow.platform;

import java.lang.Thread.UncaughtExceptionHandler;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import winnow.platform.disk.FolderDisk;
import winnow.platform.net.Transport;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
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

  private final Settings settings;
  private final Counters counters = new Counters();
  private final Map<Loop, Network> networks = new ConcurrentHashMap<>();
  private final ExecutorService blocking;
  private final Transport transport;
  private final FolderDisk disk;

  public RealHost(Settings settings) {
    this.settings = settings;
    blocking = Executors.newCachedThreadPool(pool("blocking-"));
    transport =
        new Transport(settings.network, settings.lanes, pool("socket-"), blocking, counters);
    disk = new FolderDisk(settings.folder, settings.tablesBytes, pool("tables-"));
  }

  @Override
  public int lanes() {
    return settings.lanes;
  }

  @Override
  public Loop newLoop(String name) {
    ThreadLoop loop = new ThreadLoop(threads().name(name), blocking);
    networks.put(loop, transport.network(loop));
    loop.start();
    return loop;
  }

  @Override
  public Network network(Loop loop) {
    return Objects.requireNonNull(networks.get(loop), "this host did not start that loop");
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public Counters counters() {
    return counters;
  }

  /** For a host inside a longer-lived process. A node just ends: it must survive that anyway. */
  @Override
  public void close() {
    networks.keySet().forEach(loop -> ((ThreadLoop) loop).stop());
    transport.close();
    disk.close();
    blocking.close();
  }

  private ThreadFactory pool(String prefix) {
    return threads().name(prefix, 1).factory();
  }

  private Thread.Builder threads() {
    return Thread.ofPlatform().daemon().uncaughtExceptionHandler(settings.onFatal);
  }
}
