package winnow.collector.search.chain;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import winnow.model.IdBits;
import winnow.model.IdSet;

/** Joins the pieces that the workers' {@link Survey surveys} find. It holds only samples. */
public final class Joiner {
  private final long mostPieces;
  private final IdBits reached = new IdBits();

  /** For each sample that is not reached, those whose pieces end at it. */
  private final Long2ObjectOpenHashMap<LongArrayList> below = new Long2ObjectOpenHashMap<>();

  public Joiner(long mostPieces) {
    this.mostPieces = mostPieces;
  }

  /** Returns the samples that the flood is now known to be coming to. */
  public IdSet add(Survey.News news) {
    LongArrayList front = LongArrayList.wrap(news.visited().toArray());
    long[] pieces = news.pieces();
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
    return ahead.toSet().without(news.visited());
  }
}
