package winnow.audit;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrays;
import winnow.model.IdSet;

/**
 * The ids that the auditor has yet to pass on to one partition. They come a few at a time, and
 * sorting a whole piece is far cheaper than putting each in its place.
 */
final class Inbound {
  private static final int PIECE_WORDS = 8_192;

  private final LongArrayFIFOQueue wordsAndMasks = new LongArrayFIFOQueue();

  void addAll(IdSet ids) {
    ids.forEachWord(
        (word, mask) -> {
          wordsAndMasks.enqueue(word);
          wordsAndMasks.enqueue(mask);
        });
  }

  long bytes() {
    return (long) Long.BYTES * wordsAndMasks.size();
  }

  boolean isEmpty() {
    return wordsAndMasks.isEmpty();
  }

  /** Removes as many as one request may carry. */
  IdSet takePiece() {
    long[] words = new long[Math.min(PIECE_WORDS, wordsAndMasks.size() / 2)];
    long[] masks = new long[words.length];
    for (int i = 0; i < words.length; i++) {
      words[i] = wordsAndMasks.dequeueLong();
      masks[i] = wordsAndMasks.dequeueLong();
    }
    LongArrays.radixSort(words, masks);
    IdSet piece = new IdSet();
    for (int i = 0; i < words.length; i++) {
      piece.addWord(words[i], masks[i]);
    }
    return piece;
  }
}
