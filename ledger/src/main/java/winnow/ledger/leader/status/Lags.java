package winnow.ledger.leader.status;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat;
import winnow.model.message.Heartbeat.Progress;
import winnow.model.message.Upkeep;

/**
 * How far each stage of collecting is behind, in true time. What is not known to be done counts as
 * lagging.
 */
public final class Lags {
  /** Reports are this old even when all is well. */
  private static final long REPORT_AGE_MS = 1_500;

  /** A new leader has heard by then from every store that is up. */
  private static final long FIRST_REPORTS_MS = 3_000;

  private final LedgerState state;
  private final NodeReports roster;
  private final StoreErasure stores;
  private final SilentNodes silentPurgers;
  private final SilentNodes silentErasers;
  private final SilentNodes silentMembers;
  private final long beganMs;

  /** Where the leader before this one last knew the stores to be. */
  private final LedgerRecord.Analysed inherited;

  /**
   * For each partition, the log's clock up to which its slowest copy has freed space. With no copy
   * to ask, that stays where it last was, or else where the slowest was when this term began.
   */
  private final Int2LongOpenHashMap purgedMs = new Int2LongOpenHashMap();

  public Lags(LedgerState state, NodeReports roster) {
    this.state = state;
    this.roster = roster;
    stores = new StoreErasure(state, roster, this::broughtForwardMs);
    beganMs = state.clockMs();
    inherited = state.analysed();
    purgedMs.defaultReturnValue(orTermsStart(inherited.purgedMs()));
    silentPurgers = new SilentNodes(state, roster, Role.STORE, orTermsStart(inherited.purgedMs()));
    silentErasers = new SilentNodes(state, roster, Role.STORE, orTermsStart(inherited.erasedMs()));
    silentMembers = new SilentNodes(state, roster, Role.LEDGER, orTermsStart(inherited.erasedMs()));
  }

  /** The copies that are left after a crash may be behind what was once recorded. */
  long analysisMs() {
    LedgerRecord.Analysed analysed = state.analysed();
    long lagMs = behindMs(analysed.position(), analysed.clockMs());
    Topology topology = state.topology();
    for (int partition = 0; partition < topology.partitions(); partition++) {
      long bestMs =
          open(topology.copies(Role.COLLECTOR, partition), partition)
              .filter(Progress::serving)
              .mapToLong(progress -> behindMs(progress.position(), progress.clockMs()))
              .min()
              .orElse(0);
      lagMs = Math.max(lagMs, bestMs);
    }
    return lagMs;
  }

  private long behindMs(long position, long clockMs) {
    return position >= state.newest().lastCommit() ? 0 : sinceMs(clockMs);
  }

  /** Time under a hold that stops all reclaiming does not count. */
  long reclaimMs() {
    LedgerRecord.Analysed analysed = state.analysed();
    long reportAgeMs = sinceMs(analysed.clockMs());
    // Under a hold the wait stands still, so it has not grown since the report.
    boolean hasAged = reportAgeMs <= REPORT_AGE_MS && !state.held();
    return Math.max(0, state.clock().waitedMs(analysed.settledMs()) - (hasAged ? reportAgeMs : 0));
  }

  /** The log's clock up to which the stores and the ledger's members have erased. */
  public long erasedMs() {
    return Longs.min(
        stores.observe(unheardMs(inherited.erasedMs()), undatedFromMs()),
        silentErasers.slowestBeside(stores.byStore()),
        membersErasedMs(),
        silentMembers.slowestBeside(provenMembers()));
  }

  /** How long a body that should be gone has been left in a file of a running node. */
  long erasureMs() {
    return sinceMs(erasedMs());
  }

  /** The same for the files of the ledger's members that are up. */
  long logErasureMs() {
    return sinceMs(membersErasedMs());
  }

  /** See {@link Upkeep#OTHER_ERASURE_LAG_MS}. A store's known work is in the purge lag. */
  long otherErasureMs() {
    return Math.max(logErasureMs(), sinceMs(stores.undatedSinceMs(undatedFromMs())));
  }

  /** Since when a running store has had files that it cannot date, or 0. */
  public long undatedMs() {
    long sinceMs = stores.undatedSinceMs(undatedFromMs());
    return sinceMs < state.clockMs() ? sinceMs : 0;
  }

  /** Files that a new leader finds undated may have been so under the one before. */
  private long undatedFromMs() {
    return inherited.undatedMs() == 0 ? state.clockMs() : unheardMs(inherited.undatedMs());
  }

  private long membersErasedMs() {
    return memberReports().values().stream()
        .mapToLong(this::erasedMs)
        .reduce(state.clockMs(), Math::min);
  }

  /** A member that is not proven keeps the files that it has given up, and cannot date them. */
  private Map<String, Long> provenMembers() {
    Map<String, Long> reachedMs = new HashMap<>();
    memberReports()
        .forEach(
            (name, progress) -> {
              if (progress.serving()) {
                reachedMs.put(name, erasedMs(progress));
              } else {
                silentMembers.limit(name, erasedMs(progress));
              }
            });
    return reachedMs;
  }

  private Map<String, Progress> memberReports() {
    Map<String, Progress> reports = new HashMap<>();
    for (Heartbeat node : roster.up()) {
      if (node.member().role() == Role.LEDGER) {
        node.replicas().stream()
            .filter(progress -> progress.position() > 0)
            .forEach(progress -> reports.put(node.member().name(), progress));
      }
    }
    return reports;
  }

  /** A member of 0.4.0 says only when its oldest body was written. */
  private long erasedMs(Progress member) {
    long erasedMs = member.upkeep().erasedMs();
    if (erasedMs == Upkeep.UNKNOWN) {
      return member.settledMs() + state.clock().graceMs();
    }
    return erasedMs < member.clockMs() ? erasedMs : broughtForwardMs(member.clockMs(), erasedMs);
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
  public long purgedMs() {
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
    return Math.min(worst, silentPurgers.slowestBeside(storesPurgedMs()));
  }

  /** By name, for the stores that are up and have reported on all their copies. */
  private Map<String, Long> storesPurgedMs() {
    Topology topology = state.topology();
    Map<String, Long> reachedMs = new HashMap<>();
    Set<String> silent = new HashSet<>();
    topology.nodes().stream()
        .map(node -> node.member().name())
        .filter(roster::isUp)
        .forEach(name -> reachedMs.put(name, state.clockMs()));
    for (int partition = 0; partition < topology.partitions(); partition++) {
      for (Topology.Node copy : topology.copies(Role.STORE, partition)) {
        String name = copy.member().name();
        Progress progress = roster.progress(name, partition);
        if (progress == null) {
          silent.add(name);
        } else if (progress.clockMs() > 0) {
          long doneMs = broughtForwardMs(progress.clockMs(), progress.settledMs());
          reachedMs.computeIfPresent(name, (_, others) -> Math.min(others, doneMs));
        }
      }
    }
    reachedMs.keySet().removeAll(silent);
    return reachedMs;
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
