package winnow.replica.stream;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import winnow.model.log.Batch;
import winnow.runtime.Heap;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * The log before a channel's tail, read from disk a stretch at a time.
 *
 * <p>Replicas that were down together come back together, so recent stretches are kept. The one in
 * front pays for each read, which lets the others close up behind it.
 *
 * <p>A stretch holds whole batches, so a large commit makes it heavy. Heavy stretches are read one
 * at a time and not ahead, and few are kept. A small heap reads any stretch in turn.
 *
 * <p>After a build, every copy of the index wants the same minutes of log, each in its own time. So
 * stretches without bodies are kept for longer, and read in turn, which leaves cores for commits.
 * They are charged only for their pieces, so that those minutes fit.
 */
final class OldStretches {
  private static final int STRETCH_BYTES = 2 << 20;
  private static final int STRETCHES_KEPT = 256;
  private static final int STRETCHES_KEPT_WITHOUT_BODIES = 2_048;
  private static final long KEEP_MS = 5_000;
  private static final long KEEP_WITHOUT_BODIES_MS = 60_000;

  private final Loop loop;
  private final History history;
  private final boolean bodies;
  private final Function<Batch, SplitBatch> splitter;
  private final Map<Long, Promise<Optional<List<SplitBatch>>>> stretches = new LinkedHashMap<>();
  private final Heap heap;
  private final int splittingThreads;
  private Promise<Boolean> lastTurn = Promise.of(true);
  private boolean heavy;

  OldStretches(
      Host host, Loop loop, History history, boolean bodies, Function<Batch, SplitBatch> splitter) {
    this.loop = loop;
    this.history = history;
    this.bodies = bodies;
    this.heap = host.heap();
    this.splittingThreads = host.lanes();
    this.splitter = splitter;
  }

  /** In a fiber: some batches from the one after {@code position}; absent if the log is cut. */
  Optional<List<SplitBatch>> after(long position) {
    Optional<List<SplitBatch>> batches = stretchAfter(position).await();
    List<SplitBatch> found = batches.orElse(List.of());
    if (!found.isEmpty() && !heavy) {
      // Read ahead, while the puller applies these.
      stretchAfter(found.getLast().last());
    }
    return batches;
  }

  private Promise<Optional<List<SplitBatch>>> stretchAfter(long position) {
    Optional<List<SplitBatch>> kept = keptAfter(position);
    if (kept.isPresent()) {
      return Promise.of(kept);
    }
    Promise<Optional<List<SplitBatch>>> stretch = stretches.get(position);
    return stretch == null || stretch.isDone() ? load(position) : stretch;
  }

  private Optional<List<SplitBatch>> keptAfter(long position) {
    for (Promise<Optional<List<SplitBatch>>> stretch : stretches.values()) {
      List<SplitBatch> kept = batchesOf(stretch);
      if (!kept.isEmpty()
          && kept.getFirst().previous() <= position
          && position < kept.getLast().last()) {
        return Optional.of(kept.stream().filter(batch -> batch.last() > position).toList());
      }
    }
    return Optional.empty();
  }

  private Promise<Optional<List<SplitBatch>>> load(long position) {
    Promise<Optional<List<SplitBatch>>> stretch =
        loop.fork(
            () ->
                heavy || heap.isSmall() || !bodies ? readInTurn(position) : readAndSplit(position));
    stretches.put(position, stretch);
    loop.after(bodies ? KEEP_MS : KEEP_WITHOUT_BODIES_MS, () -> stretches.remove(position));
    if (stretches.size() > (bodies ? STRETCHES_KEPT : STRETCHES_KEPT_WITHOUT_BODIES)) {
      stretches.remove(stretches.keySet().iterator().next());
    }
    return stretch;
  }

  private Optional<List<SplitBatch>> readInTurn(long position) {
    Promise<Boolean> previous = lastTurn;
    Promise<Boolean> mine = new Promise<>();
    lastTurn = mine;
    previous.await();
    try {
      // Those who waited for one large commit share one copy of it.
      return keptAfter(position).or(() -> readAndSplit(position));
    } finally {
      mine.complete(true);
    }
  }

  private Optional<List<SplitBatch>> readAndSplit(long position) {
    Optional<List<SplitBatch>> batches =
        loop.offload(() -> read(position)).await().map(this::splitAll);
    long bytes = weigh(batches.orElse(List.of()));
    heavy = batches.orElse(List.of()).stream().mapToLong(SplitBatch::bytes).sum() > heap.part(64);
    for (Promise<Optional<List<SplitBatch>>> stretch : List.copyOf(stretches.values()).reversed()) {
      bytes += weigh(batchesOf(stretch));
      if (bytes > heap.part(16) && stretch.isDone()) {
        stretches.values().remove(stretch);
      }
    }
    return batches;
  }

  private static List<SplitBatch> batchesOf(Promise<Optional<List<SplitBatch>>> stretch) {
    return stretch.succeeded() ? stretch.await().orElse(List.of()) : List.of();
  }

  private long weigh(List<SplitBatch> batches) {
    return batches.stream().mapToLong(it -> bodies ? it.bytes() : it.splitBytes()).sum();
  }

  private Optional<List<Batch>> read(long position) {
    // Decoded and split, references take tens of times their size in the log.
    int bytes = heap.isSmall() ? STRETCH_BYTES / 8 : STRETCH_BYTES;
    List<Batch> batches = history.after(position, bodies, bytes);
    if (batches == null) {
      return Optional.empty();
    }
    List<Batch> stretch = new ArrayList<>();
    for (Batch batch : batches) {
      long reached = stretch.isEmpty() ? position : stretch.getLast().last();
      if (batch.previous() > reached) {
        throw new IllegalStateException(
            "the log on disk has a gap from " + reached + " to " + batch.previous());
      }
      if (!batch.entries().isEmpty()) {
        stretch.add(batch);
      }
    }
    return Optional.of(stretch);
  }

  /** In a fiber. Splitting takes three times as long as reading, and every puller waits for it. */
  private List<SplitBatch> splitAll(List<Batch> batches) {
    List<Promise<List<SplitBatch>>> parts = new ArrayList<>();
    int each = Math.ceilDiv(batches.size(), splittingThreads);
    for (int from = 0; from < batches.size(); from += each) {
      List<Batch> part = batches.subList(from, Math.min(from + each, batches.size()));
      parts.add(loop.offload(() -> part.stream().map(this::split).toList()));
    }
    return Promise.awaitAll(parts).stream().flatMap(List::stream).toList();
  }

  private SplitBatch split(Batch batch) {
    SplitBatch split = splitter.apply(batch);
    split.split();
    return split;
  }
}
