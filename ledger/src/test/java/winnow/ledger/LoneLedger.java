package winnow.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import winnow.model.LedgerMembers;
import winnow.model.Member;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.ReachCalls;
import winnow.model.message.Request;
import winnow.replica.Peers;
import winnow.replica.stream.StreamSink;
import winnow.runtime.Consensus;
import winnow.runtime.Counters;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.world.World;

/** A ledger of one member, whose log is a list that outlives its crashes. */
final class LoneLedger {
  static final long GRACE_MS = 2_000;
  private static final int PARTITIONS = 4;
  private static final String ADDRESS = "ledger";

  final World world = new World(1);
  final Loop loop;
  private final Network network;
  private final List<byte[]> log = new ArrayList<>();
  private Counters counters;
  private long term;
  private long epochAbove;
  private ListLog running;

  LoneLedger() {
    Host client = world.host("client");
    loop = client.newLoop("client");
    network = client.network(loop);
    loop.execute(() -> loop.repeat(50, this::reportAsGatewayAndStores));
    boot();
    // The floor must have moved before anything can be due.
    world.runFor(GRACE_MS + 4 * Heartbeat.INTERVAL_MS);
  }

  /** The window's clock runs only while a gateway is up and every partition is served. */
  private void reportAsGatewayAndStores() {
    List<Heartbeat.Progress> served =
        IntStream.range(0, PARTITIONS)
            .mapToObj(partition -> new Heartbeat.Progress(partition, true, 0, 0, world.millis(), 0))
            .toList();
    network.call(
        ADDRESS,
        LedgerCalls.Heartbeats.of(
            List.of(beat("gateway", Role.GATEWAY, List.of()), beat("store", Role.STORE, served))),
        1_000);
    Promise<ReachCalls.Reading> now = network.call(ADDRESS, new ReachCalls.Report(0), 1_000);
    now.whenDone(
        () -> {
          if (now.succeeded()) {
            network.call(ADDRESS, new ReachCalls.Report(now.await().clockMs()), 1_000);
          }
        });
  }

  private Heartbeat beat(String name, Role role, List<Heartbeat.Progress> replicas) {
    return new Heartbeat(
        new Member(name, role, name, ""),
        1,
        world.millis(),
        false,
        Heartbeat.Space.AMPLE,
        0,
        replicas,
        List.of());
  }

  void crashAndRestart() {
    world.machine(ADDRESS).crash();
    boot();
  }

  void forceRecovery(long aboveTid) {
    epochAbove = aboveTid;
    crashAndRestart();
  }

  /** The member hears that these are the members now, and goes on leading. */
  void list(long version, String... addresses) {
    var list =
        new LedgerMembers(version, LedgerMembers.founding(List.of(addresses)).seats(), List.of());
    running.own.execute(() -> running.listener.listed(list));
    world.runFor(2 * Heartbeat.INTERVAL_MS);
  }

  void freeze(long millis) {
    world.machine(ADDRESS).pause();
    world.runFor(millis);
    world.machine(ADDRESS).resume();
  }

  void jumpClock(long millis) {
    world.machine(ADDRESS).jumpClock(millis);
  }

  <R> Promise<R> send(Request<R> request) {
    return loop.fork(() -> network.call(ADDRESS, request, 30_000).await());
  }

  <R> R ask(Request<R> request) {
    return world.call(loop, () -> network.call(ADDRESS, request, 30_000).await());
  }

  LedgerCalls.Newest newest() {
    return ask(new LedgerCalls.GetNewest());
  }

  long counted(String name) {
    return counters.get(name).sum();
  }

  private void boot() {
    Host host = world.host(ADDRESS);
    counters = host.counters();
    Loop own = host.newLoop("ledger");
    Peers peers = new Peers(new Member("ledger-1", Role.LEDGER, ADDRESS, ""), List.of(ADDRESS));
    running = new ListLog(own, ++term);
    own.execute(
        () ->
            LedgerMember.start(
                host,
                own,
                running,
                peers,
                new Founding(PARTITIONS, GRACE_MS, 1, 3),
                _ -> new NoStream()));
    world.runFor(50);
  }

  private final class ListLog implements Consensus {
    private final Loop own;
    private final long ownTerm;
    private Listener listener;
    private long released = -1;

    ListLog(Loop own, long ownTerm) {
      this.own = own;
      this.ownTerm = ownTerm;
    }

    @Override
    public void start(Place saved, Listener listener) {
      this.listener = listener;
      for (int index = (int) saved.index() + 1; index < log.size(); index++) {
        listener.committed(new Place(ownTerm - 1, index), log.get(index));
      }
      listener.leading(ownTerm);
    }

    @Override
    public void append(long term, byte[] entry) {
      Place place = new Place(term, log.size());
      log.add(entry);
      own.execute(() -> listener.committed(place, entry));
    }

    @Override
    public byte[] read(long index) {
      return log.get((int) index);
    }

    @Override
    public void release(Place saved, long cut) {
      released = cut;
    }

    @Override
    public long firstHeld() {
      return released + 1;
    }

    @Override
    public void handOver() {
      throw new AssertionError("a lone member has nobody to hand over to");
    }

    @Override
    public long epochAbove() {
      return epochAbove;
    }

    @Override
    public long term() {
      return ownTerm;
    }

    @Override
    public void checkMembers(List<String> wanted) {}

    @Override
    public void changeMembers(List<String> wanted) {
      throw new Unavailable("this ledger stays alone");
    }

    @Override
    public boolean proven() {
      return true;
    }
  }

  private static final class NoStream implements StreamSink {
    @Override
    public void restart(Position position) {}

    @Override
    public void append(Batch batch, byte[] encoded) {}

    @Override
    public void topology(Topology topology) {}

    @Override
    public void leading(boolean leading) {}
  }
}
