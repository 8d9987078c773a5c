package winnow.store.freeing;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.store.segments.Ranges;
import winnow.store.segments.Region;

/** Addresses that come in any order and are read by region. A range takes about four bytes. */
final class RangesByRegion {
  private static final long BYTES_A_REGION = 160;

  private static final class Packed {
    final Encoder steps = new Encoder(32);
    long end;
    long bytes;
  }

  private final NavigableMap<Long, Packed> regions = new TreeMap<>();
  private long encodedBytes;

  /** An encoder's buffer may be half empty. */
  long memoryBytes() {
    return 2 * encodedBytes + BYTES_A_REGION * regions.size();
  }

  void add(Ranges addresses) {
    addresses.forEachUnit(
        Region.BYTES,
        (region, inside) -> {
          Packed packed = regions.computeIfAbsent(region, _ -> new Packed());
          int before = packed.steps.size();
          for (int i = 0; i < inside.count(); i++) {
            packed.steps.signed(inside.start(i) - packed.end);
            packed.steps.number(inside.end(i) - inside.start(i));
            packed.end = inside.end(i);
          }
          packed.bytes += inside.bytes();
          encodedBytes += packed.steps.size() - before;
        });
  }

  NavigableSet<Long> regions() {
    return regions.navigableKeySet();
  }

  long bytes(long region) {
    Packed packed = regions.get(region);
    return packed == null ? 0 : packed.bytes;
  }

  Ranges in(long region) {
    Packed packed = regions.get(region);
    if (packed == null) {
      return Ranges.NONE;
    }
    Ranges.Builder ranges = new Ranges.Builder();
    Decoder in = new Decoder(packed.steps.toArray());
    for (long end = 0; in.remaining() > 0; ) {
      long start = end + in.signed();
      end = start + in.number();
      ranges.add(start, end);
    }
    return ranges.build();
  }
}
