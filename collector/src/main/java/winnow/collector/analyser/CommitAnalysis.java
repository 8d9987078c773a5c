package winnow.collector.analyser;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import winnow.model.Ids;
import winnow.model.ReferenceDiff;
import winnow.model.log.GraphChange;
import winnow.replica.ReplicaKind;

/**
 * Turns one commit into a {@link Use} for each object that it touched, by ascending id. A commit
 * may touch millions, and this runs on the ledger, so it keeps a few numbers for each and no
 * object. Writes and references are named by their places in the {@link GraphChange}.
 */
final class CommitAnalysis {
  private static final int NONE = -1;

  private final GraphChange commit;
  private final int[] writesById;

  /** Of two references to one object, the earlier write's is first. */
  private final int[] referencesByTarget;

  /** For each reference, the write that adds or drops it. */
  private final int[] sources;

  private final Parents parents;
  private final LongArrayList gained = new LongArrayList();
  private final LongArrayList lost = new LongArrayList();
  private int nextWrite;
  private int nextReference;

  private CommitAnalysis(GraphChange commit) {
    this.commit = commit;
    writesById = order(commit.ids());
    referencesByTarget = order(commit.targets());
    sources = new int[commit.targets().length];
    for (int write = 0; write < commit.writes(); write++) {
      Arrays.fill(sources, commit.addedFrom(write), commit.droppedTo(write), write);
    }
    parents = new Parents(commit, writesById);
  }

  /** Each partition's share is dropped once it has been handed over. */
  static void split(GraphChange commit, int partitions, ReplicaKind.Shares<Share> shares) {
    NavigableMap<Integer, PackedUses.Packer> byPartition =
        new CommitAnalysis(commit).pack(partitions);
    while (!byPartition.isEmpty()) {
      Map.Entry<Integer, PackedUses.Packer> share = byPartition.pollFirstEntry();
      shares.add(share.getKey(), new Share.Uses(share.getValue().finish()));
    }
  }

  static boolean ranksDependOnOrder(GraphChange commit, LongPredicate ids) {
    return new Parents(commit, order(commit.ids())).dependOnOrder(ids);
  }

  private static int[] order(long[] keys) {
    int[] places = new int[keys.length];
    Arrays.setAll(places, i -> i);
    LongArrays.radixSortIndirect(places, keys, /* stable= */ true);
    return places;
  }

  private NavigableMap<Integer, PackedUses.Packer> pack(int partitions) {
    NavigableMap<Integer, PackedUses.Packer> byPartition = new TreeMap<>();
    while (nextWrite < writesById.length || nextReference < referencesByTarget.length) {
      Use use = next();
      byPartition
          .computeIfAbsent(Ids.partition(use.id(), partitions), _ -> new PackedUses.Packer())
          .add(use);
    }
    return byPartition;
  }

  private Use next() {
    boolean isWritten =
        nextWrite < writesById.length
            && (nextReference == referencesByTarget.length
                || commit.ids()[writesById[nextWrite]] <= nextTarget());
    int own = isWritten ? writesById[nextWrite++] : NONE;
    long id = isWritten ? commit.ids()[own] : nextTarget();
    int via = NONE;
    while (nextReference < referencesByTarget.length && nextTarget() == id) {
      int reference = referencesByTarget[nextReference++];
      int source = sources[reference];
      if (reference < commit.droppedFrom(source)) {
        gained.add(commit.ids()[source]);
        // An older referrer is likelier to lead to the root than one that was just created.
        via = via == NONE || commit.creates(via) ? source : via;
      } else {
        lost.add(commit.ids()[source]);
      }
    }
    return useOf(id, own, new ReferenceDiff(takeSorted(gained), takeSorted(lost)), via);
  }

  private Use useOf(long id, int own, ReferenceDiff referrers, int via) {
    long viaId = via == NONE ? id : commit.ids()[via];
    boolean newborn = via != NONE && commit.creates(via);
    if (own == NONE) {
      return Use.referred(id, referrers, viaId, newborn);
    }
    int size = commit.sizes()[own];
    ReferenceDiff referents = commit.diff(own);
    if (!commit.creates(own)) {
      return new Use(id, Use.Kind.WRITTEN, size, referents, referrers, viaId, newborn, 0);
    }
    int parent = parents.of(own);
    Use.Kind kind = parent == own ? Use.Kind.CREATED_ADRIFT : Use.Kind.CREATED;
    return new Use(
        id, kind, size, referents, referrers, commit.ids()[parent], false, parents.depthOf(own));
  }

  private long nextTarget() {
    return commit.targets()[referencesByTarget[nextReference]];
  }

  private static long[] takeSorted(LongArrayList ids) {
    long[] array = ids.isEmpty() ? LongArrays.EMPTY_ARRAY : ids.toLongArray();
    Arrays.sort(array);
    ids.clear();
    return array;
  }
}
