package winnow.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.model.Member;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.log.Entry;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.replica.stream.LogServer;
import winnow.replica.stream.StreamSink;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;
import winnow.world.World;

/** Three ledger members that serve one log, which the test writes. It ticks while one leads. */
final class ScriptedLedger {
  static final List<String> MEMBERS = List.of("ledger-0", "ledger-1", "ledger-2");

  /** A call for the leader, which answers with its name after so long. */
  record Knock(long pauseMs) implements Request<Member> {}

  private final World world;
  private final List<Batch> log = new ArrayList<>();
  private final Map<String, Seat> seats = new TreeMap<>();
  private final Map<String, Heartbeat> heartbeats = new TreeMap<>();
  private Topology topology;
  private String leader = MEMBERS.getFirst();
  private long cut;
  private long newestTid;

  /** How much of its older log a member reads at once. */
  int batchesARead = 50;

  boolean ticksAsTheFirstRelease;
  long commitMicros = 1_000;

  /** One member's feed, and how much of the log it has been given. */
  private static final class Seat {
    Loop loop;
    StreamSink sink;
    int delivered;
    boolean stalled;
  }

  ScriptedLedger(World world, Topology first) {
    this.world = world;
    this.topology = first;
    MEMBERS.forEach(this::start);
    tick();
  }

  /** Starts the member, or starts it again with nothing in memory. */
  void start(String name) {
    Host host = world.host(name);
    Member self = new Member(name, Role.LEDGER, name, "");
    Membership membership = new Membership(host, new Peers(self, MEMBERS));
    Seat seat = new Seat();
    seat.loop = host.newLoop("ledger");
    seat.sink = LogServer.serve(host, membership, List.of(new Notebook.Kind()), this::history);
    seat.delivered = log.size();
    seats.put(name, seat);
    long position = position();
    seat.loop.execute(
        () -> {
          seat.sink.restart(new Position(position, 0));
          seat.sink.topology(topology);
          seat.sink.leading(name.equals(leader));
          Network network = host.network(seat.loop);
          network.serve(LedgerCalls.Heartbeats.class, beats -> hear(name, beats));
          network.serve(
              Knock.class,
              knock -> {
                requireLeader(name);
                seat.loop.sleep(knock.pauseMs());
                return self;
              });
        });
  }

  /** Makes it a node that has none of the log, as one has that waits to be added. */
  void empty(String name) {
    Seat seat = seats.get(name);
    seat.stalled = true;
    seat.loop.execute(() -> seat.sink.restart(Position.START));
  }

  long append(LogRecord... records) {
    List<Entry> entries = new ArrayList<>();
    for (LogRecord record : records) {
      newestTid = Math.max(newestTid + 2, world.millis() * 1_000);
      entries.add(new Entry(newestTid, record));
    }
    log.add(new Batch(position(), entries));
    seats.values().forEach(this::deliver);
    return position();
  }

  long position() {
    return log.isEmpty() ? 0 : log.getLast().last();
  }

  String leader() {
    return leader;
  }

  /** The old leader is not told: it may be dead, frozen or cut off. */
  void elect(String name) {
    leader = name;
    Seat seat = seats.get(name);
    seat.loop.execute(() -> seat.sink.leading(true));
  }

  /** The member hears of nothing more, as if cut off from the quorum. */
  void stall(String name) {
    seats.get(name).stalled = true;
  }

  void setTopology(Topology next) {
    topology = next;
    seats.values().forEach(this::deliver);
  }

  /** Restarts the members with a log that starts here. */
  void cutAt(long tid) {
    cut = tid;
    restartAll();
  }

  /** Restarts the members with a log that has lost its end, as a forced recovery may. */
  void forgetAfter(long tid) {
    log.removeIf(batch -> batch.last() > tid);
    restartAll();
  }

  /** Restarts the members with the empty log of a new database. */
  void foundAgain(Topology first) {
    topology = first;
    forgetAfter(0);
  }

  Heartbeat heartbeatOf(String node) {
    return heartbeats.get(node);
  }

  private void restartAll() {
    for (String member : MEMBERS) {
      world.machine(member).kill();
      start(member);
    }
  }

  private void tick() {
    long wallMs = ticksAsTheFirstRelease ? 0 : 1;
    append(
        new Notice.Tick(
            world.millis(),
            0,
            0,
            commitMicros,
            0,
            0,
            false,
            0,
            0,
            wallMs,
            Notice.Tick.START.keeping()));
    world.after(100, this::tick);
  }

  private void deliver(Seat seat) {
    if (seat.stalled) {
      return;
    }
    List<Batch> fresh = List.copyOf(log.subList(seat.delivered, log.size()));
    Topology current = topology;
    seat.delivered = log.size();
    seat.loop.execute(
        () -> {
          seat.sink.topology(current);
          fresh.forEach(each -> seat.sink.append(each, each.encode()));
        });
  }

  private List<Batch> history(long tid, boolean bodies, int maxBytes) {
    return tid < cut
        ? null
        : log.stream().filter(batch -> batch.last() > tid).limit(batchesARead).toList();
  }

  private Request.Done hear(String member, LedgerCalls.Heartbeats beats) {
    requireLeader(member);
    beats.heartbeats().forEach(beat -> heartbeats.put(beat.member().name(), beat));
    return new Request.Done();
  }

  private void requireLeader(String member) {
    if (!member.equals(leader)) {
      throw new Unavailable(member + " does not lead");
    }
  }
}
