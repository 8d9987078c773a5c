package winnow.collector;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.RequestKey;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LimitCalls;
import winnow.model.message.Outcome;
import winnow.model.message.Request;
import winnow.model.message.SweepStep;
import winnow.replica.Membership;
import winnow.replica.Peers;
import winnow.replica.stream.Feed;
import winnow.replica.stream.StreamSink;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.world.World;

/** A ledger of one member that never fails, with the real feed and the rules for sweeps. */
final class SmallLedger {
  static final String ADDRESS = "ledger";
  static final long GRACE_MS = 3_000;

  private static final class Open {
    final IdSet ids = new IdSet();
    final Set<Integer> partitions = new TreeSet<>();
    long startedAt;
    long last;
    long heardMs;
    long sealedUntilMs;
  }

  final Graph graph = new Graph();
  final List<Entry> log = new ArrayList<>();

  /** Runs just before the ledger considers a sweep's step, so that a story can race with it. */
  Consumer<SweepStep.Step> beforeStep = _ -> {};

  private final World world;
  private final Loop loop;
  private final StreamSink sink;
  private final Map<Long, Open> open = new TreeMap<>();
  private final Map<String, Heartbeat> heartbeats = new TreeMap<>();
  private Topology topology;
  private long floor;
  private boolean paused;

  SmallLedger(World world, Topology first) {
    this.world = world;
    Host host = world.host(ADDRESS);
    Member self = new Member(ADDRESS, Role.LEDGER, ADDRESS, "");
    Membership membership = new Membership(host, new Peers(self, List.of(ADDRESS)));
    loop = host.newLoop("ledger");
    sink = Feed.serve(host, membership, List.of(new IndexKind()), (tid, _, _) -> history(tid));
    loop.execute(
        () -> {
          sink.restart(0);
          sink.leading(true);
          Network network = host.network(loop);
          network.serve(LedgerCalls.Heartbeats.class, this::hear);
          network.serve(
              LedgerCalls.Submit.class, call -> new Outcome.Accepted(append(call.record())));
          network.serve(
              LedgerCalls.GetNewest.class, _ -> new LedgerCalls.Newest(0, 0, 0, 0, 0, 0, false, 0));
          network.serve(
              LimitCalls.GetTerms.class,
              _ -> new LimitCalls.Terms(Long.MAX_VALUE, false, new long[0]));
          network.serve(SweepStep.class, this::step);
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
    if (open.values().stream()
        .anyMatch(sweep -> isSealed(sweep) && sweep.ids.intersects(touched))) {
      return false;
    }
    graph.commit(append(new Commit(new RequestKey(0, 0, 0), writes)), writes);
    return true;
  }

  long append(LogRecord record) {
    switch (record) {
      case Notice.NewLeader _ -> open.clear();
      case Notice.Pause _ -> {
        open.clear();
        paused = true;
      }
      case Notice.Resume _ -> paused = false;
      default -> {}
    }
    long previous = position();
    Entry entry = new Entry(Math.max(previous + 1, world.millis() * 1_000), record);
    log.add(entry);
    loop.execute(() -> sink.append(new Batch(previous, List.of(entry))));
    return entry.tid();
  }

  long position() {
    return log.isEmpty() ? 0 : log.getLast().tid();
  }

  IdSet condemned() {
    IdSet ids = new IdSet();
    open.values().forEach(sweep -> ids.addAll(sweep.ids));
    return ids;
  }

  void lapseSeals() {
    open.values().forEach(sweep -> sweep.sealedUntilMs = 0);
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
    for (long sweep : List.copyOf(open.keySet())) {
      if (world.millis() - open.get(sweep).heardMs > SweepStep.LEASE_MS) {
        end(sweep);
      }
    }
    floor = Math.max(0, (world.millis() - GRACE_MS) * 1_000);
    append(new Notice.Tick(world.millis(), floor, 0, 1_000));
    world.after(100, this::tick);
  }

  private Outcome step(SweepStep request) {
    beforeStep.accept(request.step());
    long name = request.sweep();
    Open sweep = open.get(name);
    boolean opens = sweep == null && request.previous() == 0;
    if (request.step() instanceof SweepStep.Condemn condemn && opens) {
      return condemn(name, new Open(), condemn);
    }
    boolean anyTurn =
        request.step() instanceof SweepStep.End || request.step() instanceof SweepStep.Renew;
    if (sweep == null || (!anyTurn && sweep.last != request.previous())) {
      return new Outcome.Refused(Outcome.Reason.OUT_OF_TURN);
    }
    sweep.heardMs = world.millis();
    return switch (request.step()) {
      case SweepStep.Condemn condemn -> condemn(name, sweep, condemn);
      case SweepStep.Seal _ -> {
        sweep.sealedUntilMs = world.millis() + SweepStep.SEAL_MS;
        yield accept(sweep, new SweepRecord.Seal(name));
      }
      case SweepStep.Unseal _ -> {
        sweep.sealedUntilMs = 0;
        yield accept(sweep, new SweepRecord.Unseal(name));
      }
      case SweepStep.Spare spare -> {
        sweep.ids.removeAll(spare.ids());
        yield accept(sweep, new SweepRecord.Spare(name, spare.ids()));
      }
      case SweepStep.Execute execute -> execute(name, sweep, execute);
      case SweepStep.End _ -> new Outcome.Accepted(end(name));
      case SweepStep.Renew _ -> new Outcome.Accepted(sweep.last);
    };
  }

  private Outcome condemn(long name, Open sweep, SweepStep.Condemn condemn) {
    if (paused) {
      return new Outcome.Refused(Outcome.Reason.PAUSED);
    }
    sweep.startedAt = condemn.startedAt();
    for (Map.Entry<Long, Open> other : open.entrySet()) {
      if (other.getKey() != name && other.getValue().ids.intersects(condemn.ids())) {
        long theirs = other.getValue().startedAt;
        boolean older =
            theirs != sweep.startedAt ? theirs < sweep.startedAt : other.getKey() < name;
        return new Outcome.Refused(
            older ? Outcome.Reason.OLDER_HOLDS : Outcome.Reason.YOUNGER_HOLDS);
      }
    }
    open.put(name, sweep);
    sweep.heardMs = world.millis();
    sweep.ids.addAll(condemn.ids());
    sweep.partitions.addAll(condemn.ids().byPartition(topology.partitions()).keySet());
    return accept(sweep, new SweepRecord.Condemn(name, condemn.ids()));
  }

  private Outcome execute(long name, Open sweep, SweepStep.Execute execute) {
    if (!isSealed(sweep)) {
      return new Outcome.Refused(Outcome.Reason.NOT_SEALED);
    }
    graph.reclaim(sweep.ids, floor, execute.bytes());
    open.remove(name);
    long objects = sweep.ids.size();
    return accept(
        sweep, new SweepRecord.Execute(name, objects, execute.bytes(), partitions(sweep)));
  }

  private long end(long name) {
    return append(new SweepRecord.End(name, partitions(open.remove(name))));
  }

  private Outcome accept(Open sweep, SweepRecord record) {
    sweep.last = append(record);
    return new Outcome.Accepted(sweep.last);
  }

  private boolean isSealed(Open sweep) {
    return world.millis() < sweep.sealedUntilMs;
  }

  private static int[] partitions(Open sweep) {
    return sweep.partitions.stream().mapToInt(partition -> partition).toArray();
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
