package winnow.platform.net;

import com.google.common.net.InetAddresses;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * Closes each connection whose host name no longer leads to the address that it was opened to.
 * Another node of the cluster may have taken that address over. It then answers every ping, so
 * nothing else would end the connection.
 *
 * <p>The JVM caches look-ups, so most checks ask no name server. They have a thread of their own,
 * since one that does may block for long.
 */
final class MovedHosts implements AutoCloseable {
  private record Dialled(String host, InetAddress found) {}

  private final Map<Channel, Dialled> connections = new ConcurrentHashMap<>();
  private final ScheduledExecutorService thread;

  @SuppressWarnings("FutureReturnValueIgnored") // The checks end with the thread.
  MovedHosts(ThreadFactory factory, long everyMillis) {
    thread = Executors.newSingleThreadScheduledExecutor(factory);
    thread.scheduleWithFixedDelay(this::check, everyMillis, everyMillis, TimeUnit.MILLISECONDS);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Forgetting a connection cannot fail.
  void watch(Channel connection, String host, InetAddress found) {
    if (!InetAddresses.isInetAddress(host)) {
      connections.put(connection, new Dialled(host, found));
      connection.closeFuture().addListener(_ -> connections.remove(connection));
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void check() {
    connections.forEach(
        (connection, dialled) -> {
          if (hasMoved(dialled)) {
            var _ = connection.close();
          }
        });
  }

  private static boolean hasMoved(Dialled dialled) {
    try {
      return !List.of(InetAddress.getAllByName(dialled.host())).contains(dialled.found());
    } catch (UnknownHostException e) {
      // A name server that is down must not cut the connections that work.
      return false;
    }
  }
}
