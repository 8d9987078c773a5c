package winnow.collector.reading;

import com.google.common.math.Quantiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.replica.Replica;
import winnow.runtime.Slowness;

/** The collectors that one copy has lately found to be much slower than the others. */
public final class SlowNodes {
  /** It outlasts most large sweeps, and nothing measures a node while it is avoided. */
  private static final long AVOID_MS = 120_000;

  private static final int LATE_IN_A_ROW = 3;
  private static final int TIMES_THE_USUAL = 10;

  private static final class Replies {
    long lastTookMs;
    long lastLateAtMs = Long.MIN_VALUE;
    final Slowness slowness;

    Replies(Slowness.Standard standard) {
      slowness = new Slowness(standard);
    }
  }

  private final Replica replica;
  private final Slowness.Standard standard;
  private final Map<String, Replies> replies = new HashMap<>();
  private final Map<String, Long> slowUntil = new HashMap<>();

  /**
   * @param lateMs a quicker reply is never held against a node
   */
  SlowNodes(Replica replica, long lateMs) {
    this.replica = replica;
    standard = new Slowness.Standard(lateMs, LATE_IN_A_ROW, TIMES_THE_USUAL);
  }

  public boolean contains(String address) {
    Long until = slowUntil.get(address);
    return until != null && replica.loop().millis() < until;
  }

  public void add(String address) {
    if (!contains(address)) {
      replica.counters().get("collectors_found_slow").increment();
    }
    slowUntil.put(address, replica.loop().millis() + AVOID_MS);
  }

  /** Notes the reply to a request that takes little work. */
  void answered(String address, long askedAtMs) {
    long now = replica.loop().millis();
    Replies own = replies.computeIfAbsent(address, _ -> new Replies(standard));
    own.lastTookMs = now - askedAtMs;
    if (!standard.isLate(own.lastTookMs)) {
      own.slowness.took(own.lastTookMs);
    } else if (askedAtMs >= own.lastLateAtMs) {
      // Requests that were under way together count once, since one pause delays them all.
      own.lastLateAtMs = now;
      own.slowness.took(own.lastTookMs);
      if (own.slowness.isSuspect() && isFarBehindTheOthers(own)) {
        add(address);
      }
    }
  }

  private boolean isFarBehindTheOthers(Replies own) {
    List<Long> others =
        replies.values().stream()
            .filter(other -> !other.equals(own))
            .map(other -> other.lastTookMs)
            .toList();
    return !others.isEmpty()
        && own.slowness.isFarSlowerThan((long) Quantiles.median().compute(others));
  }
}
