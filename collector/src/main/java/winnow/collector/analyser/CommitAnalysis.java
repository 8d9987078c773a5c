package winnow.collector.analyser;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import winnow.collector.analyser.Touches.Touch;
import winnow.model.Ids;
import winnow.model.log.Commit;
import winnow.replica.ReplicaKind;

/** Turns one commit's writes into a {@link Use} for each object that it touched. */
final class CommitAnalysis {
  /** Listing a commit's partitions in each of its shares costs the square of their number. */
  private static final int MOST_LISTED = 64;

  private static final int[] NONE = {};

  private final int partitions;
  private final List<Written> writes;
  private final Long2ObjectOpenHashMap<Written> created = new Long2ObjectOpenHashMap<>();
  private final NavigableMap<Integer, Touches> byPartition = new TreeMap<>();

  private CommitAnalysis(Commit commit, int partitions) {
    this.partitions = partitions;
    writes = commit.writes().stream().map(Written::new).toList();
    for (Written object : writes) {
      if (object.isCreated()) {
        created.put(object.id, object);
      }
    }
  }

  /** Each partition's share is dropped once it has been handed over. */
  static void split(Commit commit, int partitions, ReplicaKind.Shares<Share> shares) {
    CommitAnalysis analysis = new CommitAnalysis(commit, partitions);
    analysis.noteTouches();
    analysis.findParents();
    int[] touched =
        analysis.byPartition.size() > MOST_LISTED
            ? NONE
            : Ints.toArray(analysis.byPartition.keySet());
    while (!analysis.byPartition.isEmpty()) {
      Map.Entry<Integer, Touches> share = analysis.byPartition.pollFirstEntry();
      List<Use> uses = share.getValue().uses();
      boolean candidates = uses.stream().anyMatch(Use::makesCandidate);
      shares.add(share.getKey(), new Share.Uses(uses, candidates ? touched : NONE));
    }
  }

  private void noteTouches() {
    for (int i = 0; i < writes.size(); i++) {
      Written source = writes.get(i);
      touches(source.id).add(source.id, Touch.WROTE, i);
      for (long id : source.referents.added()) {
        touches(id).add(id, Touch.LINKED, i);
        Written target = created.get(id);
        if (target != null) {
          target.linked = true;
        }
      }
      for (long id : source.referents.dropped()) {
        touches(id).add(id, Touch.UNLINKED, i);
      }
    }
  }

  private Touches touches(long id) {
    return byPartition.computeIfAbsent(Ids.partition(id, partitions), _ -> new Touches(writes));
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
