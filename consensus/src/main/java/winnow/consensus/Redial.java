package winnow.consensus;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerRpc;

/**
 * Replaces the connections to a peer that has gone silent. Thread-safe.
 *
 * <p>Ratis sets no keepalive, and keeps a connection on which requests time out. After a network
 * fault it would wait for TCP's next retransmission, which may be two minutes away.
 */
final class Redial {
  private static final long SILENCE_MS = 3_000;

  private final RaftServerRpc transport;
  private final Map<RaftPeerId, Long> askedAtMs = new ConcurrentHashMap<>();
  private final Map<RaftPeerId, Long> redialledAtMs = new HashMap<>();

  Redial(RaftServerRpc transport) {
    this.transport = transport;
  }

  /** Silence counts from the first request since the last {@link #answered}. */
  void asking(RaftPeerId peer) {
    silentFor(peer, nowMs() - askedAtMs.computeIfAbsent(peer, _ -> nowMs()));
  }

  void answered(RaftPeerId peer) {
    askedAtMs.remove(peer);
  }

  synchronized void silentFor(RaftPeerId peer, long millis) {
    Long last = redialledAtMs.get(peer);
    if (millis >= SILENCE_MS && (last == null || nowMs() - last >= SILENCE_MS)) {
      redialledAtMs.put(peer, nowMs());
      // Closing the old connections takes seconds.
      Thread.startVirtualThread(
          () -> transport.handleException(peer, new IOException(peer + " is silent"), true));
    }
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
