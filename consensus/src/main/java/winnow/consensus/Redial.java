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
  private static final long STANDSTILL_MS = 10_000;

  /** Where a follower's log has ended since a time, and how long that is borne. */
  private record Standstill(long index, long sinceMs, long patienceMs) {}

  private final RaftServerRpc transport;
  private final Map<RaftPeerId, Long> askedAtMs = new ConcurrentHashMap<>();
  private final Map<RaftPeerId, Long> redialledAtMs = new HashMap<>();
  private final Map<RaftPeerId, Standstill> standstills = new HashMap<>();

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

  /**
   * Heartbeats have a connection of their own, so their answers say nothing of the one for entries.
   * The patience doubles, so that a long entry still gets through a slow link.
   */
  synchronized void follows(RaftPeerId peer, long index, long leadersIndex) {
    Standstill still = standstills.get(peer);
    if (still == null || still.index() != index || index >= leadersIndex) {
      standstills.put(peer, new Standstill(index, nowMs(), STANDSTILL_MS));
    } else if (nowMs() - still.sinceMs() >= still.patienceMs()) {
      standstills.put(peer, new Standstill(index, nowMs(), 2 * still.patienceMs()));
      silentFor(peer, still.patienceMs());
    }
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
