package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import winnow.database.ledger.Consensus;
import winnow.database.ledger.Consensus.Place;
import winnow.runtime.Promise;

/** One run of a member: real Ratis under a ledger that only lists what it is told. */
final class Node implements Consensus.Listener, Closeable {
  /** A ledger's state: a digest of each entry, and the place of the last. */
  record State(List<String> entries, Place place) {
    static final State NEW = new State(List.of(), Place.START);
  }

  final RatisConsensus consensus;
  final ThreadLoop loop = new ThreadLoop();
  private final Function<String, State> peers;
  private final List<String> entries;
  private final Map<String, Place> places = new ConcurrentHashMap<>();
  private Place place;
  volatile State saved;
  volatile long leadingTerm;
  volatile boolean copied;
  volatile Runnable onCommit = () -> {};

  Node(
      RatisConsensus.Settings settings,
      Switchboard wires,
      State saved,
      Function<String, State> peers) {
    this.saved = saved;
    this.peers = peers;
    entries = new ArrayList<>(saved.entries());
    place = saved.place();
    consensus = new RatisConsensus(loop, wires.network(settings.self(), loop), settings);
    loop.execute(() -> consensus.start(saved.place(), this));
  }

  static String digest(byte[] entry) {
    return entry.length <= 40
        ? new String(entry, StandardCharsets.UTF_8)
        : entry.length + " bytes, " + Hashing.crc32c().hashBytes(entry);
  }

  State state() {
    return loop.ask(() -> new State(List.copyOf(entries), place));
  }

  List<String> entries() {
    return state().entries();
  }

  Place placeOf(byte[] entry) {
    return places.get(digest(entry));
  }

  boolean proven() {
    return loop.ask(consensus::proven);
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
  public void committed(Place at, byte[] entry) {
    assertThat(at.index()).isGreaterThan(place.index());
    entries.add(digest(entry));
    places.put(entries.getLast(), at);
    place = at;
    onCommit.run();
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
          saved = loop.offload(() -> peers.apply(address)).await();
          entries.clear();
          entries.addAll(saved.entries());
          place = saved.place();
          copied = true;
          return place;
        });
  }

  @Override
  public void close() throws IOException {
    loop.stop();
    leadingTerm = 0;
    consensus.close();
  }
}
