package winnow.ledger.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;
import winnow.model.log.Amount;
import winnow.model.log.LedgerRecord;
import winnow.model.log.RequestKey;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * The parts of transactions that are not yet prepared, as a function of the log.
 *
 * <p>A part's content is in memory only until the next save. Then it has a row, which is removed
 * and erased once its transaction is prepared or has ended.
 */
public final class StagedParts {
  private static final char CONTENTS = 's';
  private static final byte[] SUMMARY_KEY = Keys.of('w');
  private static final Codec<Summary> SUMMARY = Codec.of(Summary.class);

  /** A part that was staged at {@code tid}. */
  public record Part(long name, long tid, Amount amount) {}

  /**
   * All that is staged under one request id. Times are on the log's clock, and a pause of the lease
   * moves both.
   */
  public record Open(RequestKey request, long sinceMs, long untilMs, List<Part> parts) {
    public Optional<Part> part(long name) {
      return parts.stream().filter(part -> part.name() == name).findAny();
    }
  }

  private record Summary(
      long newest, List<Open> open, long unerasedSinceMs, @Since(5) long namedFrom) {}

  private final KeyValues table;
  private final RowErasure erasure;
  private final Map<RequestKey, Open> open = new LinkedHashMap<>();

  /** By TID, the contents that are not yet known to be durable. */
  private final NavigableMap<Long, byte[]> unsaved = new TreeMap<>();

  private final List<Part> obsolete = new ArrayList<>();
  private long newest;
  private long namedFrom;
  private long savedThrough;
  private boolean changed;

  StagedParts(KeyValues table) {
    this.table = table;
    erasure = new RowErasure(table);
    byte[] row = table.get(SUMMARY_KEY);
    if (row != null) {
      Summary summary = SUMMARY.decodeVersioned(row, "the staged parts");
      summary.open().forEach(each -> open.put(each.request(), each));
      erasure.removedAt(summary.unerasedSinceMs());
      newest = summary.newest();
      namedFrom = summary.namedFrom();
      savedThrough = newest;
    }
  }

  public Collection<Open> all() {
    return Collections.unmodifiableCollection(open.values());
  }

  /** What is staged under this request's id. */
  public Optional<Open> find(RequestKey request) {
    return Optional.ofNullable(open.get(request.withoutContent()));
  }

  public long[] namesOf(RequestKey request) {
    return find(request)
        .map(it -> it.parts().stream().mapToLong(Part::name).toArray())
        .orElse(new long[0]);
  }

  /** Whether the names of its parts were known when this TID was committed. */
  public boolean wereNamedAt(long commit) {
    return namedFrom != 0 && commit >= namedFrom;
  }

  /** In a fiber. It is empty if the part has gone meanwhile. */
  public Optional<byte[]> content(Part part, Loop loop) {
    byte[] key = Keys.of(CONTENTS, part.tid());
    return Optional.ofNullable(unsaved.get(part.tid()))
        .or(() -> loop.offload(() -> Optional.ofNullable(table.get(key))).await());
  }

  /** What it holds in memory. */
  public long unsavedBytes() {
    return unsaved.values().stream().mapToLong(content -> content.length).sum();
  }

  /** The TID of the last part that was staged, or 0. */
  long newest() {
    return newest;
  }

  long unerasedSinceMs() {
    return erasure.sinceMs();
  }

  void add(long tid, LedgerRecord.Staged record) {
    RequestKey request = record.request().withoutContent();
    List<Part> parts = new ArrayList<>(find(request).map(Open::parts).orElse(List.of()));
    parts.add(new Part(record.request().content(), tid, record.amount()));
    open.put(request, new Open(request, record.sinceMs(), record.untilMs(), parts));
    unsaved.put(tid, record.content());
    newest = tid;
    changed = true;
  }

  /** Call it for each commit from cluster version 5 on, before {@link #end}. */
  long[] namesAtCommit(long tid, RequestKey request, Optional<LedgerRecord.Prepared> prepared) {
    boolean named = prepared.map(LedgerRecord.Prepared::namesItsParts).orElse(true);
    if (namedFrom == 0 || !named) {
      namedFrom = named ? tid : tid + 1;
      changed = true;
    }
    return prepared.map(LedgerRecord.Prepared::parts).orElseGet(() -> namesOf(request));
  }

  void renew(LedgerRecord.Renewed lease) {
    Open old = open.get(lease.request().withoutContent());
    if (old != null) {
      long sinceMs = old.sinceMs() + lease.pausedMs();
      open.put(old.request(), new Open(old.request(), sinceMs, lease.untilMs(), old.parts()));
      changed = true;
    }
  }

  /** It does nothing unless something is staged under the request's id. */
  void end(RequestKey request) {
    Open ended = open.isEmpty() ? null : open.remove(request.withoutContent());
    if (ended != null) {
      ended.parts().forEach(part -> unsaved.remove(part.tid()));
      ended.parts().stream().filter(part -> part.tid() <= savedThrough).forEach(obsolete::add);
      changed = true;
    }
  }

  /** Hands over the changes to the rows. {@link #madeDurable} must follow their write. */
  void save(long clockMs, Consumer<KeyValues.Change> rows) {
    if (changed) {
      for (Part part : obsolete) {
        rows.accept(new KeyValues.Change(Keys.of(CONTENTS, part.tid()), null));
        erasure.removedAt(clockMs);
      }
      obsolete.clear();
      unsaved.forEach(
          (tid, content) -> rows.accept(new KeyValues.Change(Keys.of(CONTENTS, tid), content)));
      var summary = new Summary(newest, List.copyOf(open.values()), erasure.sinceMs(), namedFrom);
      rows.accept(new KeyValues.Change(SUMMARY_KEY, SUMMARY.encodeVersioned(summary)));
      savedThrough = newest;
      changed = false;
    }
  }

  void madeDurable() {
    unsaved.headMap(savedThrough, true).clear();
  }

  /** See {@link RowErasure#runIfDue}. */
  void erase(Loop loop, long clockMs) {
    if (erasure.runIfDue(loop, clockMs, Keys.of(CONTENTS), Keys.after(CONTENTS))) {
      changed = true;
    }
  }
}
