package winnow.collector.analyser;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import winnow.model.Ids;
import winnow.model.log.Commit;
import winnow.replica.ReplicaKind;

/** Turns one commit's writes into a {@link Use} for each object that it touched. */
final class CommitAnalysis {
  ;

  private final List<Written> writes;
  private final Long2ObjectOpenHashMap<Written> created = new Long2ObjectOpenHashMap<>();

  private CommitAnalysis(Commit commit) {
    writes = commit.writes().stream().map(Written::new).toList();
    for (Written object : writes) {
      if (object.isCreated()) {
        created.put(object.id, object);
      }
    }
  }

  /** Each partition's share is dropped once it has been handed over. */
  static void split(Commit commit, int partitions, ReplicaKind.Shares<Share> shares) {
    NavigableMap<Integer, PackedUses.Packer> byPartition =
        new CommitAnalysis(commit).pack(partitions);

    while (!byPartition.isEmpty()) {
      Map.Entry<Integer, PackedUses.Packer> share = byPartition.pollFirstEntry();
      shares.add(share.getKey(), new Share.Uses(share.getValue().finish()));
    }
  }

  private NavigableMap<Integer, PackedUses.Packer> pack(int partitions) {
    noteLinks();
    findParents();
    NavigableMap<Integer, PackedUses.Packer> byPartition = new TreeMap<>();
    Touches touches = new Touches(writes);
    while (touches.hasNext()) {
      Use use = touches.next();
      byPartition
          .computeIfAbsent(Ids.partition(use.id(), partitions), _ -> new PackedUses.Packer())
          .add(use);
    }
    return byPartition;
  }

  private void noteLinks() {
    for (Written source : writes) {
      for (long id : source.referents.added()) {
        Written target = created.get(id);
        if (target != null) {
          target.linked = true;
        }
      }
    }
  }

  /**
   * Breadth first from the older objects, then from the created ones that they do not reach: first
   * those that nothing refers to, and last those in cycles.
   */
  private void findParents() {
    descend(writes.stream().filter(object -> !object.isCreated()).toList());
    writes.stream().filter(object -> !object.linked).forEach(this::makeTopIfUnvisited);
    writes.forEach(this::makeTopIfUnvisited);
  }

  private void makeTopIfUnvisited(Written top) {
    if (top.unvisited) {
      top.unvisited = false;
      top.kind = Use.Kind.CREATED_ADRIFT;
      descend(List.of(top));
    }
  }

  private void descend(List<Written> from) {
    ArrayDeque<Written> front = new ArrayDeque<>(from);
    while (!front.isEmpty()) {
      Written parent = front.remove();
      for (long id : parent.referents.added()) {
        Written child = created.get(id);
        if (child != null && child.unvisited) {
          child.unvisited = false;
          child.parent = parent.id;
          child.depth = parent.depth + 1;
          front.add(child);
        }
      }
    }
  }
}
