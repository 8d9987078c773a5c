package winnow.collector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.assertj.core.api.Assertions;
import winnow.gate.GateLog;
import winnow.gate.OpenSet;
import winnow.gate.OpenSets;
import winnow.gate.SweepGate;
import winnow.model.ForgottenSizes;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Member;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.SweepLimit;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.JudgeRecord;
import winnow.model.log.Keeping;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.RequestKey;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.model.message.DetachCalls;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LimitCalls;
import winnow.model.message.Outcome;
import winnow.model.message.Request;
import winnow.model.message.SweepStep;
import winnow.replica.Membership;
import winnow.replica.Peers;
import winnow.replica.stream.LogServer;
import winnow.replica.stream.StreamSink;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.world.JudgeOracle;
import winnow.world.World;

/** A ledger of one member that never fails, with the real feed and the real gate. */
final class SmallLedger implements GateLog {
  static final String ADDRESS = "ledger";
  static final long GRACE_MS = 3_000;

  final Graph graph = new Graph();
  final List<Entry> log = new ArrayList<>();

  /** Runs just before the ledger considers a sweep's step, so that a story can race with it. */
  Consumer<SweepStep.Step> beforeStep = _ -> {};

  /** Whether ticks let sweeps begin inside the window. */
  boolean early;

  /** Whether it prints each record. */
  boolean traces;

  final JudgeOracle verdicts = new JudgeOracle(Assertions::fail);

  private final World world;
  private final Loop loop;
  private final StreamSink sink;
  private final OpenSets sets = new OpenSets();
  private SweepGate gate;
  private final Map<String, Heartbeat> heartbeats = new TreeMap<>();
  private Topology topology;
  private long floor;
  private long lastCommit;
  private boolean paused;

  SmallLedger(World world, Topology first) {
    this.world = world;
    Host host = world.host(ADDRESS);
    Member self = new Member(ADDRESS, Role.LEDGER, ADDRESS, "");
    Membership membership = new Membership(host, new Peers(self, List.of(ADDRESS)));
    loop = host.newLoop("ledger");
    gate = new SweepGate(loop, this, List.of());
    sink = LogServer.serve(host, membership, List.of(new IndexKind()), (tid, _, _) -> history(tid));
    loop.execute(
        () -> {
          sink.restart(Position.START);
          sink.leading(true);
          Network network = host.network(loop);
          network.serve(LedgerCalls.Heartbeats.class, this::hear);
          network.serve(
              LedgerCalls.Submit.class, call -> new Outcome.Accepted(append(call.record())));
          network.serve(
              LedgerCalls.GetNewest.class,
              _ -> new LedgerCalls.Newest(position(), lastCommit, 0, 0, 0, 0, false, 0, 0, 0));

          network.serve(DetachCalls.Report.class, _ -> new Request.Done());
          network.serve(LimitCalls.GetTerms.class, _ -> terms());
          network.serve(LedgerCalls.CountKeepers.class, _ -> new LedgerCalls.Keepers(0));
          network.serve(
              LedgerCalls.GetWindows.class,
              call -> new LedgerCalls.Windows(new long[] {dueMs(call.tids()[0]) - world.millis()}));
          network.serve(
              SweepStep.class,
              request -> {
                beforeStep.accept(request.step());
                return gate.step(request);
              });
        });
    topology = first;
    setTopology(first);
    append(new Notice.Genesis(first.partitions(), GRACE_MS));
    commit(List.of(Write.creating(Ids.ROOT, new long[0], new byte[0])));
    tick();
  }

  void setTopology(Topology next) {
    topology = next;
    loop.execute(() -> sink.topology(next));
  }

  /** Returns false, and commits nothing, if a seal is in the way. */
  boolean commit(List<Write> writes) {
    IdSet touched = new IdSet();
    for (Write write : writes) {
      touched.add(write.id());
      touched.addAll(IdSet.of(write.diff().added()));
    }
    if (Arrays.stream(touched.toArray()).anyMatch(gate::isSealed)) {
      return false;
    }
    graph.commit(append(new Commit(new RequestKey(0, 0, 0), writes)), writes);
    return true;
  }

  @Override
  public long append(LogRecord record) {
    switch (record) {
      case Notice.NewLeader _ -> lapseSeals();
      case Notice.Pause _ -> {
        gate.forgetAll();
        sets.apply((Notice) record);
        paused = true;
      }
      case Notice.Resume _ -> paused = false;
      default -> {}
    }
    long previous = position();
    Entry entry = new Entry(Math.max(previous + 1, world.millis() * 1_000), record);
    log.add(entry);
    if (traces && !(record instanceof Notice.Tick)) {
      System.out.println(
          entry.tid()
              + " "
              + (record instanceof Commit commit
                  ? commit.writes().stream()
                      .map(
                          write ->
                              write.id()
                                  + " +"
                                  + Arrays.toString(write.diff().added())
                                  + " -"
                                  + Arrays.toString(write.diff().dropped()))
                      .toList()
                  : record));
    }
    if (record instanceof Commit commit) {
      lastCommit = entry.tid();
      verdicts.committed(lastCommit, commit.writes());
    } else if (record instanceof JudgeRecord verdict) {
      verdicts.apply(verdict);
    }
    if (record instanceof SweepRecord step) {
      Optional<OpenSet> set = sets.apply(entry.tid(), step);
      if (step instanceof SweepRecord.Execute execute) {
        graph.reclaim(set.orElseThrow().condemned(), floor, execute.bytes());
        sets.forget(set.orElseThrow());
      }
    }
    Batch batch = new Batch(previous, List.of(entry));
    loop.execute(() -> sink.append(batch, batch.encode()));
    return entry.tid();
  }

  long position() {
    return log.isEmpty() ? 0 : log.getLast().tid();
  }

  IdSet condemned() {
    IdSet ids = new IdSet();
    sets.all().forEach(set -> ids.addAll(set.membersAmong(set.condemned())));
    return ids;
  }

  /** As a new leader does. */
  void lapseSeals() {
    gate = new SweepGate(loop, this, sets.all());
  }

  /** How long the oldest due work has waited, by the worst of the copies' last reports. */
  long lagMs() {
    return heartbeats.values().stream()
        .flatMap(beat -> beat.replicas().stream())
        .mapToLong(progress -> progress.clockMs() - progress.settledMs())
        .max()
        .orElse(0);
  }

  private void tick() {
    gate.expire();
    long now = world.millis();
    floor = Math.max(0, (now - GRACE_MS) * 1_000);
    long earlyFloor = early ? Math.max(0, (now - GRACE_MS / 10) * 1_000) : floor;
    append(new Notice.Tick(now, floor, 0, 1_000, 0, 0, false, earlyFloor, 0, 0, Keeping.NOTHING));
    world.after(100, this::tick);
  }

  @Override
  public void awaitCommitted() {}

  @Override
  public long newest() {
    return position();
  }

  @Override
  public long floor() {
    return floor;
  }

  @Override
  public long dueMs(long horizon) {
    return Math.max(world.millis(), horizon / 1_000 + GRACE_MS);
  }

  @Override
  public int partitions() {
    return topology.partitions();
  }

  @Override
  public boolean mayReclaim() {
    return !paused;
  }

  @Override
  public long limitSetAt() {
    return 0;
  }

  @Override
  public boolean needsApproval(JudgeRecord.Size size) {
    return terms().allowance().waits(size);
  }

  @Override
  public boolean awaitsApproval(IdSet ids) {
    return false;
  }

  private LimitCalls.Terms terms() {
    return new LimitCalls.Terms(
        SweepLimit.DEFAULT, 0, false, new long[0], 0, List.of(), ForgottenSizes.NONE, 0);
  }

  @Override
  public long earlyBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public void reclaimed(IdSet ids) {}

  @Override
  public void raiseAlarm(String reason) {
    throw new AssertionError(reason);
  }

  private Request.Done hear(LedgerCalls.Heartbeats beats) {
    beats.heartbeats().forEach(beat -> heartbeats.put(beat.member().name(), beat));
    return new Request.Done();
  }

  private List<Batch> history(long tid) {
    List<Batch> batches = new ArrayList<>();
    for (int i = 0; i < log.size() && batches.size() < 200; i++) {
      if (log.get(i).tid() > tid) {
        batches.add(new Batch(i == 0 ? 0 : log.get(i - 1).tid(), List.of(log.get(i))));
      }
    }
    return batches;
  }
}
