package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import winnow.model.LedgerMembers;
import winnow.model.codec.Codec;
import winnow.platform.RealHost;
import winnow.platform.net.Address;
import winnow.platform.net.Transport;
import winnow.platform.security.Secret;
import winnow.runtime.Consensus;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

/** One run of a member: real Ratis under a ledger that only lists what it is told. */
final class Node implements Consensus.Listener, Closeable {
  /** A ledger's state: a digest of each entry, and the place of the last. */
  record State(List<String> entries, Place place, LedgerMembers members) {
    static final State NEW = new State(List.of(), Place.START, LedgerMembers.NONE);
  }

  final RatisConsensus consensus;
  final Loop loop;
  final Network network;
  final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final RealHost host;
  private final Function<String, State> peers;
  private final List<String> entries;
  private final Map<String, Place> places = new ConcurrentHashMap<>();
  private Place place;
  private volatile LedgerMembers members;
  volatile State saved;
  volatile long leadingTerm;
  volatile boolean copied;
  volatile Runnable onCommit = () -> {};

  Node(
      RatisConsensus.Settings settings, Secret secret, State saved, Function<String, State> peers) {
    this.saved = saved;
    this.peers = peers;
    entries = new ArrayList<>(saved.entries());
    place = saved.place();
    members = saved.members();
    var transport =
        new Transport.Settings(
            Address.parse(settings.self()), secret, Optional.empty(), Transport.TICK_MS);
    Path unused = settings.folder().resolveSibling("host-" + settings.folder().getFileName());
    host =
        new RealHost(
            new RealHost.Settings(unused, transport, 1, 1 << 20, (_, e) -> failure.complete(e)));
    host.addressing().clusterVersion().learn(Codec.SCHEMA);
    loop = host.newLoop("ledger");

    network = host.network(loop);
    consensus = new RatisConsensus(host, loop, network, settings);
    if (!entries.isEmpty()) {
      join(1);
    }
    loop.execute(() -> consensus.start(saved.place(), this));
  }

  static String digest(byte[] entry) {
    return entry.length <= 40
        ? new String(entry, StandardCharsets.UTF_8)
        : entry.length + " bytes, " + Hashing.crc32c().hashBytes(entry);
  }

  long directAppends() {
    return host.counters().get("raft_direct_appends").sum();
  }

  void join(long database) {
    host.addressing().join(database);
  }

  synchronized State state() {
    return new State(List.copyOf(entries), place, members);
  }

  List<String> entries() {
    return state().entries();
  }

  Place placeOf(byte[] entry) {
    return places.get(digest(entry));
  }

  boolean proven() {
    var answer = CompletableFuture.supplyAsync(consensus::proven, loop);
    return answer.applyToEither(failure.thenApply(_ -> false), Function.identity()).join();
  }

  void append(byte[] entry) {
    loop.execute(() -> consensus.append(leadingTerm, entry));
  }

  void saveAndCut(long cut) {
    State state = state();
    saved = state;
    loop.execute(() -> consensus.release(state.place(), Math.min(cut, state.place().index())));
  }

  @Override
  public synchronized void committed(Place at, byte[] entry) {
    assertThat(at.index()).isGreaterThan(place.index());
    if (host.addressing().database() == 0) {
      join(1);
    }
    entries.add(digest(entry));
    places.put(entries.getLast(), at);
    place = at;
    onCommit.run();
  }

  @Override
  public void listed(LedgerMembers list) {
    members = list;
  }

  @Override
  public LedgerMembers members() {
    return members;
  }

  @Override
  public long databaseOf(byte[] firstEntry) {
    return 1;
  }

  @Override
  public void leading(long term) {
    assertThat(leadingTerm).isZero();
    leadingTerm = term;
  }

  @Override
  public void following() {
    leadingTerm = 0;
  }

  @Override
  public Promise<Place> copyState(String address) {
    return loop.fork(
        () -> {
          adopt(loop.offload(() -> peers.apply(address)).await());
          return saved.place();
        });
  }

  private synchronized void adopt(State copy) {
    saved = copy;
    entries.clear();
    entries.addAll(copy.entries());
    place = copy.place();
    members = copy.members();
    copied = true;
  }

  @Override
  public void close() throws IOException {
    host.close();
    leadingTerm = 0;
    consensus.close();
  }
}
