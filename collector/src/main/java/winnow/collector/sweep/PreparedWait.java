package winnow.collector.sweep;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.message.LedgerCalls;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Waits for the prepared transactions that had a large set spared. No row shows that they name it,
 * so another sweep would find and lose the same set again.
 */
final class PreparedWait {
  private static final Logger LOG = LoggerFactory.getLogger(PreparedWait.class);
  private static final long ASK_EVERY_MS = 1_000;

  /**
   * Some of the set may have been spared for another reason, and must not wait for a long lease.
   */
  private static final long LONGEST_MS = 180_000;

  private PreparedWait() {}

  /** In a fiber: returns once one of them has ended, and at once if there are none. */
  static void await(Replica replica, long sweep) {

    long untilMs = replica.loop().millis() + LONGEST_MS;
    try {
      int atFirst = keepers(replica, sweep);
      while (atFirst > 0
          && replica.loop().millis() < untilMs
          && keepers(replica, sweep) == atFirst) {
        replica.loop().sleep(ASK_EVERY_MS);
      }
    } catch (Unavailable e) {
      LOG.debug("the set of sweep {} is tried again without waiting: {}", sweep, e.getMessage());
    }
  }

  private static int keepers(Replica replica, long sweep) {
    return replica.cluster().askLedger(new LedgerCalls.CountKeepers(sweep)).transactions();
  }
}
