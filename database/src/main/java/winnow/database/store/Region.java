package winnow.database.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import winnow.runtime.DataFile;

/**
 * Where the live bytes of one mebibyte of addresses lie. A body keeps its address for life, and
 * only this map changes when it moves, so moving touches no header and does not ask whose the bytes
 * are.
 *
 * <p>A region owns twice its size of sparse file: its home in the segment, where it was first
 * written, and as much in the segment's spare file. No other region uses those pages, so the map
 * alone says which of them are in use, and there is always room to move.
 */
final class Region {
  private static final int BITS = 20;
  static final int BYTES = 1 << BITS;
  static final int PAGE = DataFile.PAGE_BYTES;

  /** Those of its home, then the spare ones. */
  static final int PAGES = 2 * BYTES / PAGE;

  private static final int FIELD_BITS = BITS + 1;
  private static final int FIELD = (1 << FIELD_BITS) - 1;

  /** Receives a piece: its offset among the region's addresses, and among the region's pages. */
  interface Visitor {
    void accept(int offset, int place, int length);
  }

  /** Gathers pieces in the order of their offsets, and joins those that continue each other. */
  static final class Builder {
    private final long number;
    private final LongArrayList pieces = new LongArrayList();

    Builder(long number) {
      this.number = number;
    }

    void add(int offset, int place, int length) {
      long last = pieces.isEmpty() ? 0 : pieces.topLong();
      boolean continues =
          offset(last) + length(last) == offset && place(last) + length(last) == place;
      if (length(last) > 0 && continues && place != BYTES) {
        pieces.set(pieces.size() - 1, last + length);
      } else if (length > 0) {
        pieces.add(piece(offset, place, length));
      }
    }

    Region build() {
      return new Region(number, pieces.toLongArray());
    }
  }

  private final long number;

  /** Ascending, and of fixed width, so that a read searches them without decoding. */
  private final long[] pieces;

  private Region(long number, long[] pieces) {
    this.number = number;
    this.pieces = pieces;
  }

  /** A region without a row is all at home, the part that is not yet written included. */
  static Region decode(long number, byte @Nullable [] row) {
    if (row == null) {
      return new Region(number, new long[] {piece(0, 0, BYTES)});
    }
    long[] pieces = new long[row.length / Long.BYTES];
    ByteBuffer.wrap(row).asLongBuffer().get(pieces);
    return new Region(number, pieces);
  }

  byte[] encode() {
    ByteBuffer row = ByteBuffer.allocate(pieces.length * Long.BYTES);
    row.asLongBuffer().put(pieces);
    return row.array();
  }

  long number() {
    return number;
  }

  /** Its first address. */
  long start() {
    return number * BYTES;
  }

  /** The position in {@link SegmentFiles} of a place among its pages. */
  long position(int place) {
    return start() + place % BYTES + (place < BYTES ? 0 : SegmentFiles.SPARE);
  }

  /** Visits what is live between two offsets. No piece lies in both files. */
  void forEach(int from, int to, Visitor visitor) {
    int after = -Arrays.binarySearch(pieces, piece(from, FIELD, FIELD)) - 1;
    for (int i = Math.max(0, after - 1); i < pieces.length && offset(pieces[i]) < to; i++) {
      long piece = pieces[i];
      int start = Math.max(from, offset(piece));
      int end = Math.min(to, offset(piece) + length(piece));
      if (start < end) {
        visitor.accept(start, place(piece) + start - offset(piece), end - start);
      }
    }
  }

  /** Visits all that is live, in pieces that each lie on one page. */
  void forEachByPage(Visitor visitor) {
    for (long piece : pieces) {
      for (int done = 0; done < length(piece); ) {
        int place = place(piece) + done;
        int length = Math.min(length(piece) - done, PAGE - place % PAGE);
        visitor.accept(offset(piece) + done, place, length);
        done += length;
      }
    }
  }

  /** The region after these addresses of it have died. Nothing has moved. */
  Region without(Ranges dead) {
    Builder rest = new Builder(number);
    int from = 0;
    for (int i = 0; i < dead.count(); i++) {
      forEach(from, (int) (dead.start(i) - start()), rest::add);
      from = (int) (dead.end(i) - start());
    }
    forEach(from, BYTES, rest::add);
    return rest.build();
  }

  long liveBytes() {
    return Arrays.stream(pieces).map(Region::length).sum();
  }

  /** The positions in {@link SegmentFiles} of all that is live. */
  Ranges positions() {
    Ranges.Builder positions = new Ranges.Builder();
    for (long piece : pieces) {
      positions.add(position(place(piece)), position(place(piece)) + length(piece));
    }
    return positions.build();
  }

  /** The positions of all its pages, used or not. */
  Ranges allPositions() {
    long spare = position(BYTES);
    return new Ranges.Builder().add(start(), start() + BYTES).add(spare, spare + BYTES).build();
  }

  long pageBytes() {
    return (long) pagesInUse().cardinality() * PAGE;
  }

  BitSet pagesInUse() {
    BitSet pages = new BitSet(PAGES);
    for (long piece : pieces) {
      pages.set(place(piece) / PAGE, Math.ceilDiv(place(piece) + length(piece), PAGE));
    }
    return pages;
  }

  private static long piece(long offset, long place, int length) {
    return (offset << (2 * FIELD_BITS)) | (place << FIELD_BITS) | length;
  }

  private static int offset(long piece) {
    return (int) (piece >> (2 * FIELD_BITS));
  }

  private static int place(long piece) {
    return (int) (piece >> FIELD_BITS) & FIELD;
  }

  private static int length(long piece) {
    return (int) piece & FIELD;
  }
}
