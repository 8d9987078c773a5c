package winnow.replica.chain;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import winnow.model.IdBits;
import winnow.model.IdSet;

/** Joins pieces of chains, each of which leads from one sampled object to another. */
public final class Joiner {
  private final long mostPieces;
  private final IdBits reached = new IdBits();

  /** For each sample that is not reached, those whose pieces end at it. */
  private final Long2ObjectOpenHashMap<LongArrayList> below = new Long2ObjectOpenHashMap<>();

  public Joiner(long mostPieces) {
    this.mostPieces = mostPieces;
  }

  /** Whether the id is among the one in {@code every} at which pieces begin and end. */
  public static boolean isSample(long id, int every) {
    return Long.remainderUnsigned(HashCommon.murmurHash3(id), every) == 0;
  }

  /**
   * Returns the samples that the flood is now known to be coming to.
   *
   * @param pieces pairs of a sample and of another, from which the flood is sure to come to it
   * @param visited samples that the flood has come to
   */
  public IdSet add(long[] pieces, IdSet visited) {
    LongArrayList front = LongArrayList.wrap(visited.toArray());
    for (int i = 0; i < pieces.length; i += 2) {
      if (reached.contains(pieces[i + 1])) {
        front.add(pieces[i]);
      } else if (below.size() < mostPieces) {
        below.computeIfAbsent(pieces[i + 1], _ -> new LongArrayList(1)).add(pieces[i]);
      }
    }
    IdBits ahead = new IdBits();
    while (!front.isEmpty()) {
      long sample = front.popLong();
      if (reached.add(sample)) {
        ahead.add(sample);
        LongArrayList next = below.remove(sample);
        if (next != null) {
          front.addAll(next);
        }
      }
    }
    return ahead.toSet().without(visited);
  }
}
