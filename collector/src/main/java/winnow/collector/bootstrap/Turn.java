package winnow.collector.bootstrap;

import java.util.OptionalLong;
import winnow.model.Member;
import winnow.model.log.Notice;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Outcome;
import winnow.replica.Cluster;
import winnow.runtime.Loop;

/**
 * Decides when this collector starts a build. The first that is up does. But a new marker cancels
 * the build before it, and a coordinator that is only busy can look down for some seconds. So a
 * collector replaces another's build only once it has been the first for a while.
 */
final class Turn {
  private static final long TAKEOVER_MS = 20_000;

  private final Loop loop;
  private final Cluster cluster;
  private final Member self;
  private long firstSinceMs;
  private long ownMarker;

  Turn(Loop loop, Cluster cluster, Member self) {
    this.loop = loop;
    this.cluster = cluster;
    this.self = self;
    firstSinceMs = loop.millis();
  }

  /** In a fiber, about once a second: the marker of a build that this collector must now make. */
  OptionalLong take() {
    if (!cluster.topology().isFirstUp(self)) {
      firstSinceMs = loop.millis();
      return OptionalLong.empty();
    }
    var newest = cluster.askLedger(new LedgerCalls.GetNewest());
    boolean anothers = newest.rebuildMarker() != 0 && newest.rebuildMarker() != ownMarker;
    if (newest.rebuilding()
        && (!anothers || loop.millis() - firstSinceMs >= TAKEOVER_MS)
        && cluster.askLedger(new LedgerCalls.Submit(new Notice.Rebuild()))
            instanceof Outcome.Accepted marker) {
      ownMarker = marker.tid();
      return OptionalLong.of(ownMarker);
    }
    return OptionalLong.empty();
  }
}
