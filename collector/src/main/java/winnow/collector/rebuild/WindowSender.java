package winnow.collector.rebuild;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.collector.analyser.Analyser;
import winnow.collector.analyser.Share;
import winnow.collector.index.BuildPart;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.WindowReplay;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.codec.Codec;
import winnow.model.log.GraphChange;
import winnow.model.log.JudgeRecord;
import winnow.model.message.BuildCalls;
import winnow.model.view.StoreView.Edit;
import winnow.model.view.StoreView.Edits;
import winnow.model.view.StoreView.Place;
import winnow.replica.Checkpoints;
import winnow.replica.Cluster;
import winnow.replica.ReplicaKind;
import winnow.replica.Slices;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;

/**
 * Puts the window's commits together again, on the coordinator of a build.
 *
 * <p>The log is long cut, but each store has its own objects' writes among its old versions. They
 * are sorted by TID in a scratch table, so that the analyser sees each commit whole, just as it did
 * in the log. The new copies get its shares, and apply them in a {@link WindowReplay}.
 *
 * <p>A window that is too large for the table is taken in stretches, and the stores read it for
 * each.
 */
final class WindowSender {
  private static final char EDIT = 'e';
  private static final Codec<Edit> EDITS = Codec.of(Edit.class);
  private static final int LINKS_AN_EDIT = 4;
  private static final int TRIES_TO_FETCH = 4;

  /** The answers of so many times the usual calls still fit the memory. */
  private static final int MOST_FANOUTS = 4;

  /**
   * The shares of some whole commits.
   *
   * @param next the TID at which the next slice begins, or {@link Slices#END}
   * @param sums for each index partition, the {@link BuildPart.Packer#sum} of its part
   */
  record Slice(long next, Map<Integer, byte[]> parts, long[] sums) {
    static Slice of(long next, Map<Integer, BuildPart.Packer> steps, int partitions) {
      var slice = new Slice(next, new HashMap<>(), new long[partitions]);
      steps.forEach(
          (partition, part) -> {
            slice.sums()[partition] = part.sum();
            slice.parts().put(partition, part.toBytes());
          });
      return slice;
    }
  }

  private final Fanout fanout;
  private final Cluster cluster;
  private final BuildOwnership ownership;
  private final WindowTable table;
  private final BuildCalls.Build build;
  private final int partitions;
  private final CollectorTuning limits;

  /** The table has the commits before this TID. */
  private long end;

  /** How many TIDs the next stretch tries to take. */
  private long span;

  WindowSender(
      Fanout fanout,
      Cluster cluster,
      BuildOwnership ownership,
      WindowTable table,
      BuildCalls.Build build,
      CollectorTuning limits) {
    // Each call has a store look through its objects, and few of those have been written.
    int stores = cluster.topology().nodes(Role.STORE).size();
    int calls = fanout.callsAtOnce();
    this.fanout =
        new Fanout(
            fanout.loop(), fanout.network(), Math.clamp(stores, calls, MOST_FANOUTS * calls));
    this.cluster = cluster;
    this.ownership = ownership;
    this.table = table;
    this.build = build;
    this.limits = limits;
    partitions = cluster.topology().partitions();
    span = build.marker() - build.base();
  }

  static long weight(Edit edit) {
    return (long) LINKS_AN_EDIT + edit.diff().added().length + edit.diff().dropped().length;
  }

  /** In a fiber. It fetches what the table lacks, for as long as that is wanted. */
  Slice slice(long from, BooleanSupplier wanted) {
    long start = Math.max(from, build.base() + 1);
    while (start >= end) {
      table.clear();
      Stretch stretch = new Stretch(start, start + span, wanted);
      fanout.forEach(IntStream.range(0, partitions).boxed().toList(), stretch::gather);
      if (stretch.fits) {
        end = start + span;
        span = Math.min(2 * span, build.marker() - build.base());
      } else {
        span = Math.ceilDiv(span, 2);
      }
    }
    return table.use(sorted -> analyse(sorted, from));
  }

  /** One try at bringing some commits' writes into the table. A single commit always fits. */
  private final class Stretch {
    private final long from;
    private final long until;
    private final BooleanSupplier wanted;
    private final LongSummaryStatistics saved = new LongSummaryStatistics();
    boolean fits = true;

    Stretch(long from, long until, BooleanSupplier wanted) {
      this.from = from;
      this.until = until;
      this.wanted = wanted;
    }

    void gather(int partition) {
      for (Place next = Place.START; fits && !next.equals(Place.END); ) {
        if (!wanted.getAsBoolean()) {
          throw new Unavailable("the build has ended");
        }
        Edits some = fetch(partition, next);
        List<Edit> edits =
            some.edits().stream().filter(edit -> edit.tid() >= from && edit.tid() < until).toList();
        if (!edits.isEmpty()) {
          save(edits);
        }
        next = some.next();
      }
    }

    private void save(List<Edit> edits) {
      fits &= table.hasRoom() || saved.getMin() >= saved.getMax();
      if (fits) {
        table.write(edits.stream().map(WindowSender::toRow).toList());
        edits.forEach(edit -> saved.accept(edit.tid()));
      }
    }
  }

  /**
   * A busy store can keep the call waiting for memory, so one with the checkpoint is asked again.
   */
  private Edits fetch(int partition, Place from) {
    var request = new GraphSender.GetEdits(partition, build.marker(), build.base(), from);
    for (int tries = 1; ; tries++) {
      try {
        return ownership.await(
            () -> cluster.askCopy(Role.STORE, request, IndexRebuild.SLICE_TIMEOUT_MS));
      } catch (Unavailable e) {
        if (tries == TRIES_TO_FETCH || !ownership.isOwned()) {
          throw e;
        }
        cluster.askCopy(Role.STORE, new Checkpoints.Keep(partition, build.marker()));
      }
    }
  }

  private static KeyValues.Change toRow(Edit edit) {
    return new KeyValues.Change(Keys.of(EDIT, edit.tid(), edit.id()), EDITS.encode(edit));
  }

  private Slice analyse(KeyValues sorted, long from) {
    Map<Integer, BuildPart.Packer> steps = new HashMap<>();
    long next;
    try (KeyValueReader.Scan scan = sorted.scan(Keys.of(EDIT, from), Keys.after(EDIT))) {
      Edit edit = read(scan);
      for (long links = 0; edit != null && links < limits.storage().runEdges(); ) {
        long tid = edit.tid();
        var commit = new GraphChange.Builder(1, 0);
        for (; edit != null && edit.tid() == tid; edit = read(scan)) {
          commit.add(edit.id(), edit.creates(), edit.size(), edit.diff());
          links += weight(edit);
        }
        GraphChange change = commit.build();
        requireSameRanks(tid, change);
        Analyser.split(change, partitions, packerOf(tid, steps));
      }
      next = edit == null ? end : edit.tid();
    }
    return Slice.of(next > build.marker() ? Slices.END : next, steps, partitions);
  }

  /** A batch of lost marks, which the copies take like a commit after the marker. */
  Slice slice(long tid, JudgeRecord.Verdict batch) {
    Map<Integer, BuildPart.Packer> steps = new HashMap<>();
    Analyser.split(batch, partitions, packerOf(tid, steps));
    return Slice.of(tid + 1, steps, partitions);
  }

  private ReplicaKind.Shares<Share> packerOf(long tid, Map<Integer, BuildPart.Packer> steps) {
    return (partition, share) -> {
      if (build.builds(partition)) {
        steps
            .computeIfAbsent(partition, _ -> new BuildPart.Packer(limits))
            .addCommit(WindowReplay.Step.of(tid, share));
      }
    };
  }

  /**
   * The partitions that are kept have ranked an unjudged commit by the true order of its writes.
   */
  private void requireSameRanks(long tid, GraphChange commit) {
    if (build.isPartial()
        && tid > build.kept().through()
        && Analyser.ranksDependOnOrder(commit, id -> build.builds(Ids.partition(id, partitions)))) {
      throw new Unavailable("the ranks of what commit " + tid + " created cannot be told again");
    }
  }

  private static @Nullable Edit read(KeyValueReader.Scan scan) {
    return scan.next() ? EDITS.decode(scan.value()) : null;
  }
}
