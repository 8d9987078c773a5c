package winnow.ledger;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.ledger.feed.FeedCalls;
import winnow.ledger.feed.FeedTuning;
import winnow.ledger.leader.Leader;
import winnow.ledger.leader.LeadershipCheck;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.leader.TokenExpiry;
import winnow.ledger.leader.window.MemberClocks;
import winnow.ledger.state.LedgerFolder;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.LedgerTable;
import winnow.model.LedgerMembers;
import winnow.model.log.Batch;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.Heartbeat;
import winnow.model.message.Request;
import winnow.model.message.Upkeep;
import winnow.replica.Peers;
import winnow.replica.stream.History;
import winnow.replica.stream.StreamSink;
import winnow.runtime.Consensus;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * One member of the ledger. It replays the committed log into its state and its feed; while it
 * leads, a {@link Leader} decides what goes into the log. Recovery and normal work are one path.
 */
public final class LedgerMember implements Consensus.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerMember.class);

  private final Host host;
  private final Loop loop;
  private final Consensus consensus;
  private final Peers peers;
  private final Founding founding;
  private final LedgerFolder folder;
  private final StreamSink stream;
  private final LeaderlessTime leaderlessTime;
  private @Nullable Leader leader;

  /** Whether a leader has committed since this member started. Until then all may be old copies. */
  private boolean sawLogGrow;

  /** Call on {@code loop}. {@code feed} makes the member's feed from the log on its disk. */
  public static LedgerMember start(
      Host host,
      Loop loop,
      Consensus consensus,
      Peers peers,
      Founding founding,
      Function<History, StreamSink> feed) {
    Network network = host.network(loop);
    LedgerFolder folder =
        new LedgerFolder(
            loop,
            network,
            host.disk(),
            consensus,
            host.tuning(FeedTuning.STANDARD),
            state ->
                LeadershipCheck.othersAreProven(
                    network, peers.others(state.ledgers(peers.ledgers()))));
    LedgerMember member =
        new LedgerMember(host, loop, consensus, peers, founding, folder, feed.apply(folder));
    Leader.serve(network, host.addressing(), member::leader);
    host.addressing()
        .guard(FeedCalls.GetPage.class, (caller, _) -> member.leader().requireInformed(caller));
    network.serve(FeedCalls.GetPage.class, member::changesAfter);
    host.addressing()
        .guard(FeedCalls.FindRecord.class, (caller, _) -> member.leader().requireInformed(caller));
    network.serve(FeedCalls.FindRecord.class, member::findRecord);
    MemberClocks.serve(loop, network);
    TokenExpiry.serve(loop, network);
    UndoAnswers.serve(host, loop, member::leader, folder::table);
    LeadershipCheck.serve(network, peers, consensus);
    CutOffWatch watch = new CutOffWatch(consensus);
    loop.repeat(Heartbeat.INTERVAL_MS, () -> member.checkReach(watch));
    member.restartStream();
    consensus.start(folder.table().place(), member);
    return member;
  }

  private LedgerMember(
      Host host,
      Loop loop,
      Consensus consensus,
      Peers peers,
      Founding founding,
      LedgerFolder folder,
      StreamSink stream) {
    this.host = host;
    this.loop = loop;
    this.consensus = consensus;
    this.peers = peers;
    this.founding = founding;
    this.folder = folder;
    this.stream = stream;
    leaderlessTime = new LeaderlessTime(loop);
  }

  /** How far this member has applied the log and erased its files, for its heartbeat. */
  public Heartbeat.Progress progress() {
    LedgerState state = folder.table().state();
    long erasedMs = Math.max(Upkeep.UNKNOWN + 1, folder.table().erasedMs());
    return new Heartbeat.Progress(
        Request.NODE,
        consensus.proven(),
        state.position(),
        state.position(),
        state.clockMs(),
        // A leader of 0.4.0 reads only this, and adds the window.
        erasedMs - state.clock().graceMs(),
        state.clockMs(),
        new Upkeep(erasedMs, false, 0, new long[0], 0));
  }

  @Override
  public void committed(Place place, byte[] entry) {
    Leader own = leader != null && leader.sequencer().term() == place.term() ? leader : null;
    Batch batch = own != null ? own.sequencer().oldestInFlight() : Batch.decode(entry);
    LedgerState state = folder.table().state();
    long topology = state.topology().version();
    Notice.Tick time = state.clock().time();
    folder.table().apply(place, batch, entry.length);
    if (state.topology().version() != topology) {
      stream.topology(state.topology());
    }
    if (batch.hasCommitInParts()) {
      // Its bodies are on disk, so it is served from there.
      stream.restart(state.newest().end());
    } else if (!batch.entries().isEmpty()) {
      stream.append(batch, entry);
    }
    if (!sawLogGrow && hasFellows() && consensus.proven()) {
      // Members that are proven without a leader move past every term that is in their logs.
      sawLogGrow = place.term() >= consensus.term();
    }
    // The only member of a ledger never sees the log grow, and may have further terms.
    if (sawLogGrow || own != null) {
      consensus.forgetRestore();
    }
    if (sawLogGrow && !state.clock().time().equals(time)) {
      leaderlessTime.watch(place.term(), state.clock().time());
    }
    if (own != null) {
      own.committed();
    }
  }

  @Override
  public void listed(LedgerMembers members) {
    folder.table().state().listed(members);
  }

  @Override
  public LedgerMembers members() {
    return folder.table().state().members();
  }

  @Override
  public void leading(long term) {
    following();
    LOG.info("leading the ledger in term {}", term);
    LedgerState state = folder.table().state();
    leader =
        new Leader(
            host,
            loop,
            consensus,
            new Sequencer(loop, consensus, term, state.position(), host::machineLoad),
            state,
            peers,
            founding,
            !sawLogGrow,
            leaderlessTime.sinceMs(state.clock().time()));
    stream.leading(true);
  }

  @Override
  public void following() {
    if (leader != null) {
      LOG.info("no longer leading the ledger");
      leader.stop();
      leader = null;
      stream.leading(false);
    }
  }

  @Override
  public Promise<Place> copyState(String address) {
    following();
    return loop.fork(
        () -> {
          folder.copyFrom(address, host.addressing().clusterVersion());
          restartStream();
          return folder.table().place();
        });
  }

  @Override
  public long databaseOf(byte[] firstEntry) {
    return Batch.decode(firstEntry).entries().stream()
        .mapToLong(
            it ->
                it.record() instanceof LedgerRecord.Placement first
                    ? first.topology().founded()
                    : 0)
        .max()
        .orElse(0);
  }

  /** Only the leader answers, since a follower that is cut off would report no news for ever. */
  private FeedCalls.Answer changesAfter(FeedCalls.GetPage request) {
    leader();
    host.counters().get("change_pages").increment();
    LedgerTable table = folder.table();
    return table.damage().guard(() -> table.changes().after(request.after(), loop));
  }

  private FeedCalls.Finding findRecord(FeedCalls.FindRecord request) {
    leader();
    LedgerTable table = folder.table();
    if (request.tid() > table.state().position()) {
      throw new Unavailable("this member's log has not reached TID " + request.tid());
    }
    return table.damage().guard(() -> table.changes().hasRecordAt(request.tid(), loop))
        ? FeedCalls.Finding.OF_THIS_LOG
        : FeedCalls.Finding.UNKNOWN;
  }

  private boolean hasFellows() {
    return folder.table().state().ledgers(peers.ledgers()).size() > 1;
  }

  private void checkReach(CutOffWatch watch) {
    if (leader != null && hasFellows()) {
      watch.check(leader.sequencer().term(), leader.seemsCutOff(), loop.millis());
    }
  }

  private void restartStream() {
    LedgerState state = folder.table().state();
    stream.restart(state.newest().end());
    if (state.position() > 0) {
      stream.topology(state.topology());
    }
  }

  private Leader leader() {
    if (leader == null) {
      throw new Unavailable(peers.self().name() + " does not lead the ledger");
    }
    return leader;
  }
}
