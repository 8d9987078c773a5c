package winnow.collector.search.spread;

import java.util.ArrayList;
import java.util.List;
import winnow.collector.search.Edges;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * Gathers the references that a worker sends on, by the partition of their referents.
 *
 * <p>Millions of dead objects may refer to one hub, whose worker could not follow so many
 * references. So a referent that is named often is given up: the judge checks its support itself.
 */
final class EdgePacker {
  private final Edges.Unpacked[] byPartition;
  private final int oftenNamed;
  private final int mostEdges;
  private final IdBits hubs = new IdBits();
  private boolean isEmpty = true;

  EdgePacker(int partitions, int oftenNamed, int mostEdges) {
    byPartition = new Edges.Unpacked[partitions];
    this.oftenNamed = oftenNamed;
    this.mostEdges = mostEdges;
  }

  /** Takes pairs of a referent and its referrer. */
  void add(long[] pairs) {
    for (int i = 0; i < pairs.length; i += 2) {
      if (!hubs.contains(pairs[i])) {
        int partition = Ids.partition(pairs[i], byPartition.length);
        if (byPartition[partition] == null) {
          byPartition[partition] = new Edges.Unpacked();
        }
        byPartition[partition].add(pairs[i], pairs[i + 1]);
        isEmpty = false;
      }
    }
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** The referents to which it has left some references out. */
  IdSet hubs() {
    return hubs.toSet();
  }

  /** Removes and returns all that it has gathered. */
  List<Edges> pack() {
    List<Edges> packed = new ArrayList<>();
    for (int partition = 0; !isEmpty && partition < byPartition.length; partition++) {
      Edges.Unpacked all = byPartition[partition];
      if (all != null) {
        byPartition[partition] = null;
        all.sort();
        for (int at = oftenNamed; at < all.size(); at++) {
          if (all.referent(at) == all.referent(at - oftenNamed)) {
            hubs.add(all.referent(at));
          }
        }
        for (int from = 0; from < all.size(); from += mostEdges) {
          packed.add(all.pack(partition, from, Math.min(all.size(), from + mostEdges)));
        }
      }
    }
    isEmpty = true;
    return packed;
  }
}
