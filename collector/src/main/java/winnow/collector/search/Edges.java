package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/** References to the objects of one partition, packed to about five bytes each. */
public record Edges(int partition, int count, byte[] packed) {
  /** References as two lists of the same length. */
  public static final class Unpacked {
    final LongArrayList referents = new LongArrayList();
    final LongArrayList referrers = new LongArrayList();

    public void add(long referent, long referrer) {
      referents.add(referent);
      referrers.add(referrer);
    }

    public int size() {
      return referents.size();
    }

    public long referent(int at) {
      return referents.getLong(at);
    }

    public long referrer(int at) {
      return referrers.getLong(at);
    }

    /** By referent. */
    public void sort() {
      LongArrays.radixSort(referents.elements(), referrers.elements(), 0, size());
    }

    /** Those from one index until another, which should be sorted. */
    public Edges pack(int partition, int from, int until) {
      Encoder out = new Encoder(6 * (until - from));
      long referent = 0;
      long referrer = 0;
      for (int at = from; at < until; at++) {
        out.signed(referent(at) - referent).signed(referrer(at) - referrer);
        referent = referent(at);
        referrer = referrer(at);
      }
      return new Edges(partition, until - from, out.toArray());
    }
  }

  void addTo(Unpacked all) {
    Decoder in = new Decoder(packed);
    long referent = 0;
    long referrer = 0;
    for (int i = 0; i < count; i++) {
      referent += in.signed();
      referrer += in.signed();
      all.add(referent, referrer);
    }
  }
}
