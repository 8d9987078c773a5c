package winnow.ledger.leader;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.stream.Stream;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat.Progress;

/**
 * How far each stage of collecting is behind, in true time. What is not known to be done counts as
 * lagging.
 */
final class Lags {
  /** Reports are this old even when all is well. */
  private static final long REPORT_AGE_MS = 1_500;

  /** A new leader has heard by then from every store that is up. */
  private static final long FIRST_REPORTS_MS = 3_000;

  private final LedgerState state;
  private final NodeReports roster;
  private final StoreErasure stores;
  private final long beganMs;

  /** Where the leader before this one last knew the stores to be. */
  private final LedgerRecord.Analysed inherited;

  /**
   * For each partition, the log's clock up to which its slowest copy has freed space. With no copy
   * to ask, that stays where it last was, or else where the slowest was when this term began.
   */
  private final Int2LongOpenHashMap purgedMs = new Int2LongOpenHashMap();

  Lags(LedgerState state, NodeReports roster) {
    this.state = state;
    this.roster = roster;
    stores = new StoreErasure(state, roster, this::broughtForwardMs);
    beganMs = state.clockMs();
    inherited = state.analysed();
    purgedMs.defaultReturnValue(orTermsStart(inherited.purgedMs()));
  }

  long analysisMs() {
    LedgerRecord.Analysed analysed = state.analysed();
    boolean done = analysed.position() >= state.newest().lastCommit();
    return done ? 0 : sinceMs(analysed.clockMs());
  }

  /** Time under a hold that stops all reclaiming does not count. */
  long reclaimMs() {
    LedgerRecord.Analysed analysed = state.analysed();
    long reportAgeMs = sinceMs(analysed.clockMs());
    boolean fresh = reportAgeMs <= REPORT_AGE_MS;
    return Math.max(0, state.clock().waitedMs(analysed.settledMs()) - (fresh ? reportAgeMs : 0));
  }

  /** The log's clock up to which the running stores have erased. */
  long erasedMs() {
    return stores.observe(unheardMs(inherited.erasedMs()));
  }

  /** How long a body that should be gone has been left in a file of a running node. */
  long erasureMs() {
    return Math.max(logErasureMs(), sinceMs(erasedMs()));
  }

  /**
   * The same for the ledger's log, whose oldest body may have died a window after it was written.
   */
  long logErasureMs() {
    long cut = state.cut().stores();
    long ageMs = state.lastBodies() <= cut ? 0 : state.history().ageMs(cut, state.clockMs());
    long writtenMs = state.clockMs() - Math.max(ageMs, slowestMemberMs());
    return Math.max(0, sinceMs(writtenMs + state.clock().graceMs()));
  }

  /** A member deletes its files some time after the cut, and only as far as it has applied. */
  private long slowestMemberMs() {
    return roster.up().stream()
        .filter(node -> node.member().role() == Role.LEDGER)
        .flatMap(node -> node.replicas().stream())
        .filter(progress -> progress.position() > 0)
        .mapToLong(progress -> state.clockMs() - progress.settledMs())
        .max()
        .orElse(0);
  }

  /** The stores whose erasure is more than this far behind, each with its reason. */
  Stream<String> storesErasingLaterThan(long lagMs) {
    erasedMs();
    return stores.behind(erasedMs -> sinceMs(erasedMs) > lagMs);
  }

  long purgeMs() {
    return sinceMs(purgedMs());
  }

  /** The log's clock up to which space is freed. A copy counts once open, serving or not. */
  long purgedMs() {
    Topology topology = state.topology();
    long worst = unheardMs(inherited.purgedMs());
    for (int partition = 0; partition < topology.partitions(); partition++) {
      long slowest =
          open(topology.copies(Role.STORE, partition), partition)
              .mapToLong(progress -> broughtForwardMs(progress.clockMs(), progress.settledMs()))
              .min()
              .orElse(purgedMs.get(partition));
      purgedMs.put(partition, slowest);
      worst = Math.min(worst, slowest);
    }
    return worst;
  }

  /** Where a copy may be that this leader has not heard of: the slowest, while the term is new. */
  private long unheardMs(long inheritedMs) {
    boolean isNew = state.clockMs() - beganMs < FIRST_REPORTS_MS;
    return isNew ? orTermsStart(inheritedMs) : state.clockMs();
  }

  private long orTermsStart(long inheritedMs) {
    return inheritedMs == 0 ? beganMs : inheritedMs;
  }

  /** A copy that is empty, or is being replaced, has no clock. */
  private Stream<Progress> open(List<Topology.Node> copies, int partition) {
    return copies.stream()
        .map(copy -> copy.member().name())
        .filter(roster::isUp)
        .flatMap(name -> Stream.ofNullable(roster.progress(name, partition)))
        .filter(progress -> progress.clockMs() > 0);
  }

  /** Takes a fresh report for one of this moment, unless that would skip time that was lost. */
  private long broughtForwardMs(long reportedAtMs, long doneMs) {
    long forwardMs = Math.min(state.clockMs(), doneMs + state.clockMs() - reportedAtMs);
    boolean isRecent = state.clockMs() - reportedAtMs <= REPORT_AGE_MS;
    return isRecent && sinceMs(doneMs) - sinceMs(forwardMs) <= REPORT_AGE_MS ? forwardMs : doneMs;
  }

  private long sinceMs(long clockMs) {
    return state.clock().sinceMs(clockMs);
  }
}
