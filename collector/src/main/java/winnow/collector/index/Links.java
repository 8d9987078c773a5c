package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.LongArrays;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * An object's referents or referrers.
 *
 * @param inline the most recently added, ascending
 * @param spilled how many others are in {@link LinkChunks}
 */
public record Links(long[] inline, long spilled) {
  static final Links NONE = new Links(LongArrays.EMPTY_ARRAY, 0);

  public long count() {
    return inline.length + spilled;
  }

  /** Whether {@link #inline} is all of them. */
  public boolean isWhole() {
    return spilled == 0;
  }

  void write(Encoder out, long owner) {
    out.number(inline.length * 2L + (isWhole() ? 0 : 1));
    long previous = owner;
    for (long id : inline) {
      out.signed(id - previous);
      previous = id;
    }
    if (!isWhole()) {
      out.number(spilled);
    }
  }

  static Links read(Decoder in, long owner) {
    int head = (int) in.number();
    if (head == 0) {
      return NONE;
    }
    long[] inline = new long[head / 2];
    long previous = owner;
    for (int i = 0; i < inline.length; i++) {
      previous += in.signed();
      inline[i] = previous;
    }
    return new Links(inline, head % 2 == 0 ? 0 : in.number());
  }
}
