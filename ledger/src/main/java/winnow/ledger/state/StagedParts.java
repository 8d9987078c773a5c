package winnow.ledger.state;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;
import winnow.model.log.Amount;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.GraphChange;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LedgerRecord.Validated;
import winnow.model.log.RequestKey;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * The parts of transactions, as a function of the log.
 *
 * <p>The contents are in {@link PartRows}, since the log is cut without regard to them. A commit
 * only names its parts, so their rows stay until the log is cut past it. Then they are removed and
 * erased, like those of a transaction that was aborted.
 */
public final class StagedParts {
  private static final byte[] SUMMARY_KEY = Keys.of('w');
  private static final Codec<Summary> SUMMARY = Codec.of(Summary.class);

  /** A part that was staged at {@code tid}. */
  public record Part(long name, long tid, Amount amount) {}

  /**
   * All that is staged under one request id. Times are on the log's clock, and a pause of the lease
   * moves both.
   *
   * @param sinceMs when the newest part came
   */
  public record Open(RequestKey request, long sinceMs, long untilMs, List<Part> parts) {
    public Optional<Part> part(long name) {
      return parts.stream().filter(part -> part.name() == name).findAny();
    }
  }

  /** The rows of a commit's parts. */
  private record Committed(long tid, long[] rows) {}

  /** A part's newest validation. What it checked stays in its row, since only a new leader asks. */
  private record Found(long tid, GraphChange graph, boolean hasChecks) {}

  private record Summary(
      long newest,
      List<Open> open,
      long unerasedSinceMs,
      @Since(5) long namedFrom,
      @Since(6) long[] validated,
      @Since(6) List<Committed> committed) {}

  private final PartRows rows;
  private final RowErasure erasure;
  private final Map<RequestKey, Open> open = new LinkedHashMap<>();

  /** By request id, and then by the part's name. */
  private final Map<RequestKey, Map<Long, Found>> validated = new LinkedHashMap<>();

  private final List<Committed> committed = new ArrayList<>();
  private final LongArrayList obsolete = new LongArrayList();
  private long newest;
  private long newestRow;
  private long namedFrom;
  private long savedThrough;
  private boolean changed;

  StagedParts(KeyValues table) {
    rows = new PartRows(table);
    erasure = new RowErasure(table);
    byte[] row = table.get(SUMMARY_KEY);
    if (row != null) {
      Summary summary = SUMMARY.decodeVersioned(row, "the staged parts");
      summary.open().forEach(each -> open.put(each.request(), each));
      Arrays.stream(summary.validated()).forEach(tid -> note(tid, rows.validated(tid)));
      committed.addAll(summary.committed());
      erasure.removedAt(summary.unerasedSinceMs());
      newest = summary.newest();
      newestRow = Arrays.stream(summary.validated()).reduce(newest, Math::max);
      namedFrom = summary.namedFrom();
      savedThrough = newestRow;
    }
  }

  PartRows rows() {
    return rows;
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
    return rows.inMemory(part.tid()).or(() -> loop.offload(() -> rows.get(part.tid())).await());
  }

  /** What it holds in memory until the next save. */
  public long unsavedBytes() {
    return rows.unsavedBytes();
  }

  /** What each part's graph takes in memory, by the part's name. */
  public Map<Long, Long> graphBytes(RequestKey request) {
    return Maps.transformValues(validatedOf(request), part -> part.graph().bytes());
  }

  /** Blocks: visits the graph of each part of a prepared commit, with the ids that it checked. */
  public void forEachValidated(Commit commit, BiConsumer<GraphChange, long[]> action) {
    for (Found part : foundFor(commit).values()) {
      action.accept(
          part.graph(), part.hasChecks() ? rows.validated(part.tid()).checked() : new long[0]);
    }
  }

  private Map<Long, Found> foundFor(Commit commit) {
    Map<Long, Found> all = Maps.uniqueIndex(validatedOf(commit.request()).values(), Found::tid);
    return Maps.toMap(
        Lists.transform(commit.parts().named(), Commit.Part::validated),
        tid -> Objects.requireNonNull(all.get(tid)));
  }

  /** For a prepared commit in parts, which has got this TID. */
  public Commit withGraph(long tid, Commit commit) {
    Map<Long, Found> parts = foundFor(commit);
    return rows.withGraph(tid, commit, at -> Objects.requireNonNull(parts.get(at)).graph());
  }

  /** Call it before the batch is applied. Its commits' parts were validated in earlier ones. */
  Batch withGraphs(Batch batch) {
    if (!batch.hasCommitInParts()) {
      return batch;
    }
    return new Batch(
        batch.previous(),
        batch.entries().stream()
            .map(
                entry ->
                    entry.record() instanceof Commit commit && commit.isInParts()
                        ? new Entry(entry.tid(), withGraph(entry.tid(), commit))
                        : entry)
            .toList());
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
    rows.put(tid, record.content());
    newest = tid;
    newestRow = tid;
    changed = true;
  }

  void add(long tid, Validated record) {
    if (find(record.request()).isPresent()) {
      Optional.ofNullable(validatedOf(record.request()).get(record.request().content()))
          .ifPresent(older -> discard(older.tid()));
      note(tid, record);
      rows.put(tid, record);
      newestRow = tid;
      changed = true;
    }
  }

  private void note(long tid, Validated record) {
    validated
        .computeIfAbsent(record.request().withoutContent(), _ -> new LinkedHashMap<>())
        .put(
            record.request().content(),
            new Found(tid, record.graph(), record.checked().length > 0));
  }

  private Map<Long, Found> validatedOf(RequestKey request) {
    return validated.getOrDefault(request.withoutContent(), Map.of());
  }

  /** Call it for each commit from cluster version 5 on, before {@link #committed}. */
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

  void committed(long tid, Commit commit) {
    if (commit.isInParts()) {
      long[] named =
          commit.parts().named().stream()
              .flatMapToLong(part -> LongStream.of(part.staged(), part.validated()))
              .toArray();
      committed.add(new Committed(tid, named));
      end(commit.request(), LongSet.of(named));
    } else {
      end(commit.request());
    }
  }

  /** It does nothing unless something is staged under the request's id. */
  void end(RequestKey request) {
    end(request, LongSet.of());
  }

  private void end(RequestKey request, LongSet rowsKept) {
    Open ended = open.isEmpty() ? null : open.remove(request.withoutContent());
    if (ended != null) {
      LongStream.concat(
              ended.parts().stream().mapToLong(Part::tid),
              validatedOf(request).values().stream().mapToLong(Found::tid))
          .filter(tid -> !rowsKept.contains(tid))
          .forEach(this::discard);
      validated.remove(request.withoutContent());
      changed = true;
    }
  }

  private void discard(long row) {
    rows.forget(row);
    if (row <= savedThrough) {
      obsolete.add(row);
    }
  }

  /**
   * Hands over the changes to the rows. {@link #madeDurable} must follow their write.
   *
   * @param cutThrough no commit up to this TID is served from the consensus log any more
   */
  void save(
      long clockMs, ClockHistory history, long cutThrough, Consumer<KeyValues.Change> changes) {
    while (!committed.isEmpty() && committed.getFirst().tid() <= cutThrough) {
      // The cut may come long after these bodies have died.
      erasure.removedAt(history.notBeforeMs(committed.getFirst().tid() - 1));
      for (long row : committed.removeFirst().rows()) {
        rows.forget(row);
        obsolete.add(row);
      }
      changed = true;
    }
    if (changed) {
      for (long row : obsolete.toLongArray()) {
        changes.accept(new KeyValues.Change(Keys.of(PartRows.KIND, row), null));
        erasure.removedAt(clockMs);
      }
      obsolete.clear();
      rows.save(changes);
      var summary =
          new Summary(
              newest,
              List.copyOf(open.values()),
              erasure.sinceMs(),
              namedFrom,
              validated.values().stream()
                  .flatMap(parts -> parts.values().stream())
                  .mapToLong(Found::tid)
                  .toArray(),
              List.copyOf(committed));
      changes.accept(new KeyValues.Change(SUMMARY_KEY, SUMMARY.encodeVersioned(summary)));
      savedThrough = newestRow;
      changed = false;
    }
  }

  void madeDurable() {
    rows.madeDurable(savedThrough);
  }

  /** See {@link RowErasure#runIfDue}. */
  void erase(Loop loop, long clockMs) {
    if (erasure.runIfDue(loop, clockMs, Keys.of(PartRows.KIND), Keys.after(PartRows.KIND))) {
      changed = true;
    }
  }
}
