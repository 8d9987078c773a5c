package winnow.ledger.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import winnow.model.codec.Codec;
import winnow.model.log.Commit;
import winnow.model.log.GraphChange;
import winnow.model.log.LedgerRecord.Validated;
import winnow.model.log.PartContent;
import winnow.model.log.Write;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;

/**
 * The contents of staged parts, and what their validation found, each under the TID of its record.
 * One is in memory only until the next save. Any thread may read them.
 */
final class PartRows {
  static final char KIND = 's';
  private static final Codec<Validated> VALIDATED = Codec.of(Validated.class);

  private final KeyValues table;
  private final ConcurrentNavigableMap<Long, byte[]> unsaved = new ConcurrentSkipListMap<>();

  /** By their commit's TID. All who serve one commit at a time share one copy. */
  private final Cache<Long, GraphChange> graphs = CacheBuilder.newBuilder().weakValues().build();

  PartRows(KeyValues table) {
    this.table = table;
  }

  void put(long tid, byte[] content) {
    unsaved.put(tid, content);
  }

  void put(long tid, Validated record) {
    unsaved.put(tid, VALIDATED.encodeVersioned(record));
  }

  void forget(long tid) {
    unsaved.remove(tid);
  }

  Optional<byte[]> inMemory(long tid) {
    return Optional.ofNullable(unsaved.get(tid));
  }

  /** Blocks. */
  Optional<byte[]> get(long tid) {
    return inMemory(tid).or(() -> Optional.ofNullable(table.get(Keys.of(KIND, tid))));
  }

  /** Blocks. */
  Validated validated(long tid) {
    return VALIDATED.decodeVersioned(require(tid), "a validated part");
  }

  /** Blocks. */
  List<Write> writesOf(Commit.Part part) {
    return validated(part.validated()).writesOf(PartContent.decode(require(part.staged())));
  }

  /**
   * Blocks: the commit at this TID, with its whole graph. It reads the same rows whether or not a
   * shared copy is left, since Java's collector decides that, and a seed must replay exactly.
   */
  Commit withGraph(long tid, Commit commit) {
    GraphChange shared = graphs.getIfPresent(tid);
    if (shared == null) {
      return withGraph(tid, commit, at -> validated(at).graph());
    }
    commit.parts().named().forEach(part -> require(part.validated()));
    return commit.with(shared);
  }

  Commit withGraph(long tid, Commit commit, LongFunction<GraphChange> ofPart) {
    GraphChange whole = graphs.getIfPresent(tid);
    if (whole == null) {
      // No lock is held while the disk is read, so two feeds may join the same graph.
      whole = graphs.asMap().merge(tid, commit.joinGraphs(ofPart), (first, _) -> first);
    }
    return commit.with(whole);
  }

  long unsavedBytes() {
    return unsaved.values().stream().mapToLong(content -> content.length).sum();
  }

  void save(Consumer<KeyValues.Change> rows) {
    for (Map.Entry<Long, byte[]> row : unsaved.entrySet()) {
      rows.accept(new KeyValues.Change(Keys.of(KIND, row.getKey()), row.getValue()));
    }
  }

  void madeDurable(long through) {
    unsaved.headMap(through, true).clear();
  }

  private byte[] require(long tid) {
    return get(tid).orElseThrow(() -> new Unavailable("the log has been cut past this part"));
  }
}
