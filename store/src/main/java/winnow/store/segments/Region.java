package winnow.store.segments;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.runtime.DataFile;

/**
 * Where the live bytes of one mebibyte of addresses lie. A body keeps its address for life, and
 * only this map changes when it moves, so moving touches no header and does not ask whose the bytes
 * are.
 *
 * <p>A region owns twice its size of sparse file: its home in the segment, where it was first
 * written, and as much in the segment's spare file. No other region uses those pages, so the map
 * alone says which of them are in use, and there is always room to move. While some of its bodies
 * are set aside to die, it also has an {@link Area} of the segment's doomed file.
 */
public final class Region {
  private static final int BITS = 20;
  public static final int BYTES = 1 << BITS;
  public static final int PAGE = DataFile.PAGE_BYTES;

  // Its pages are numbered through its home, its spare pages and its area.
  public static final int HOME_PAGES = BYTES / PAGE;
  public static final int OWN_PAGES = 2 * HOME_PAGES;
  public static final int PAGES = 3 * HOME_PAGES;

  private static final int LENGTH_BITS = BITS + 1;
  private static final int PLACE_BITS = BITS + 2;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
  private static final int PLACE_MASK = (1 << PLACE_BITS) - 1;

  // The flags of a piece in a row: two bits for where it lies, and one for its offset.
  private static final int AT_HOME = 0;
  private static final int AFTER_THE_LAST = 1;
  private static final int AFTER_THE_LAST_IN_THE_AREA = 2;
  private static final int ELSEWHERE = 3;
  private static final int AFTER_A_GAP = 4;
  private static final int FLAG_BITS = 3;

  /** Consecutive pages of a doomed file. Areas lie back to back, so that they go in one piece. */
  public record Area(int firstPage, int pages) {
    static final Area NONE = new Area(0, 0);

    /** That of the region with this row. */
    static Area of(byte[] row) {
      return row.length % Long.BYTES == 0 ? NONE : read(new Decoder(row));
    }

    private static Area read(Decoder in) {
      return new Area((int) in.number(), (int) in.number());
    }
  }

  /** Receives a piece: its offset among the region's addresses, and among the region's pages. */
  public interface Visitor {
    void accept(int offset, int place, int length);
  }

  /** Gathers pieces in the order of their offsets, and joins those that continue each other. */
  public static final class Builder {
    private final long number;
    private final Area area;
    private final LongArrayList pieces = new LongArrayList();
    private boolean usesArea;

    public Builder(long number, Area area) {
      this.number = number;
      this.area = area;
    }

    public void add(int offset, int place, int length) {
      long last = pieces.isEmpty() ? 0 : pieces.topLong();
      boolean continues =
          offset(last) + length(last) == offset && place(last) + length(last) == place;
      if (length(last) > 0 && continues && place % BYTES != 0) {
        pieces.set(pieces.size() - 1, last + length);
      } else if (length > 0) {
        pieces.add(piece(offset, place, length));
        usesArea |= place >= OWN_PAGES * PAGE;
      }
    }

    public Region build() {
      return new Region(number, usesArea ? area : Area.NONE, pieces.toLongArray());
    }
  }

  private final long number;

  private final Area area;

  /** Ascending. */
  private final long[] pieces;

  private Region(long number, Area area, long[] pieces) {
    this.area = area;
    this.number = number;
    this.pieces = pieces;
  }

  /** A region without a row is all at home, the part that is not yet written included. */
  static Region decode(long number, byte @Nullable [] row) {
    if (row == null) {
      return new Region(number, Area.NONE, new long[] {piece(0, 0, BYTES)});
    }
    if (row.length % Long.BYTES == 0) {
      long[] pieces = new long[row.length / Long.BYTES];
      ByteBuffer.wrap(row).asLongBuffer().get(pieces);
      Arrays.setAll(pieces, i -> widen(pieces[i]));
      return new Region(number, Area.NONE, pieces);
    }
    Decoder in = new Decoder(row);
    Area area = Area.read(in);
    long[] pieces = new long[in.count()];
    int[] ends = new int[ELSEWHERE];
    for (int i = 0; i < pieces.length; i++) {
      int head = (int) in.number();
      int offset = ends[AT_HOME] + ((head & AFTER_A_GAP) == 0 ? 0 : (int) in.number());
      ends[AT_HOME] = offset;
      int place = (head & ELSEWHERE) == ELSEWHERE ? (int) in.number() : ends[head & ELSEWHERE];
      pieces[i] = piece(offset, place, head >> FLAG_BITS);
      noteEnds(pieces[i], ends);
    }
    return new Region(number, area, pieces);
  }

  /** A row of version 0.1.0 is whole longs. It has no area, and one bit less for a place. */
  private static long widen(long piece) {
    return piece(piece >> (2 * LENGTH_BITS), (piece >> LENGTH_BITS) & LENGTH_MASK, length(piece));
  }

  /** A piece is its length and flags, and then whatever the flags do not imply. */
  public byte[] encode() {
    if (pieces.length == 0) {
      return new byte[0];
    }
    Encoder out = new Encoder(16 + 4 * pieces.length);
    out.number(area.firstPage()).number(area.pages()).number(pieces.length);
    int[] ends = new int[ELSEWHERE];
    for (long piece : pieces) {
      int gap = offset(piece) - ends[AT_HOME];
      ends[AT_HOME] = offset(piece);
      int where = 0;
      while (where < ELSEWHERE && ends[where] != place(piece)) {
        where++;
      }
      out.number(((long) length(piece) << FLAG_BITS) | (gap == 0 ? 0 : AFTER_A_GAP) | where);
      if (gap != 0) {
        out.number(gap);
      }
      if (where == ELSEWHERE) {
        out.number(place(piece));
      }
      noteEnds(piece, ends);
    }
    return (out.size() % Long.BYTES == 0 ? out.number(0) : out).toArray();
  }

  private static void noteEnds(long piece, int[] ends) {
    ends[AT_HOME] = offset(piece) + length(piece);
    ends[place(piece) < OWN_PAGES * PAGE ? AFTER_THE_LAST : AFTER_THE_LAST_IN_THE_AREA] =
        place(piece) + length(piece);
  }

  public long number() {
    return number;
  }

  public long segment() {
    return start() / SegmentFiles.SEGMENT_BYTES;
  }

  public Area area() {
    return area;
  }

  /** Its first address. */
  public long start() {
    return number * BYTES;
  }

  /** The position in {@link SegmentFiles} of a place among its pages. */
  public long position(int place) {
    return place % BYTES
        + switch (place / BYTES) {
          case 0 -> start();
          case 1 -> start() + SegmentFiles.SPARE;
          default -> SegmentFiles.doomedStart(segment()) + (long) area.firstPage() * PAGE;
        };
  }

  /** Visits what is live between two offsets. No piece lies in two files. */
  public void forEach(int from, int to, Visitor visitor) {
    if (from >= to) {
      return;
    }
    int after = -Arrays.binarySearch(pieces, piece(from, PLACE_MASK, LENGTH_MASK)) - 1;
    for (int i = Math.max(0, after - 1); i < pieces.length && offset(pieces[i]) < to; i++) {
      long piece = pieces[i];
      int start = Math.max(from, offset(piece));
      int end = Math.min(to, offset(piece) + length(piece));
      if (start < end) {
        visitor.accept(start, place(piece) + start - offset(piece), end - start);
      }
    }
  }

  /** Visits all that is live, in order, and tells what is among these addresses from the rest. */
  public void forEach(Ranges addresses, Visitor among, Visitor rest) {
    int from = 0;
    for (int i = 0; i < addresses.count(); i++) {
      int first = (int) (addresses.start(i) - start());
      forEach(from, first, rest);
      from = (int) (addresses.end(i) - start());
      forEach(first, from, among);
    }
    forEach(from, BYTES, rest);
  }

  /** Cuts pieces, so that each that the visitor receives lies on one page. */
  public static Visitor byPage(Visitor visitor) {
    return (offset, place, length) -> {
      for (int done = 0; done < length; ) {
        int part = Math.min(length - done, PAGE - (place + done) % PAGE);
        visitor.accept(offset + done, place + done, part);
        done += part;
      }
    };
  }

  /** The region after these addresses of it have died. Nothing has moved. */
  public Region without(Ranges dead) {
    Builder rest = new Builder(number, area);
    forEach(dead, (_, _, _) -> {}, rest::add);
    return rest.build();
  }

  public long liveBytes() {
    return Arrays.stream(pieces).map(Region::length).sum();
  }

  /** The positions in {@link SegmentFiles} of all that is live. */
  public Ranges positions() {
    Ranges.Builder positions = new Ranges.Builder();
    for (long piece : pieces) {
      positions.add(position(place(piece)), position(place(piece)) + length(piece));
    }
    return positions.build();
  }

  /** The positions of all its pages, used or not. */
  public Ranges allPositions() {
    BitSet all = new BitSet();
    all.set(0, OWN_PAGES + area.pages());
    return positionsOf(all);
  }

  /** The positions of its pages on which nothing is live. */
  public Ranges freePositions() {
    BitSet free = pagesInUse();
    free.flip(0, OWN_PAGES + area.pages());
    return positionsOf(free);
  }

  private Ranges positionsOf(BitSet pages) {
    Ranges.Builder positions = new Ranges.Builder();
    for (int from = pages.nextSetBit(0); from >= 0; ) {
      int to = Math.min(pages.nextClearBit(from), (from / HOME_PAGES + 1) * HOME_PAGES);
      positions.add(position(from * PAGE), position(from * PAGE) + (long) (to - from) * PAGE);
      from = pages.nextSetBit(to);
    }
    return positions.build();
  }

  public long pageBytes() {
    return (long) pagesInUse().cardinality() * PAGE;
  }

  /** The space that would come back if its live bytes were packed together. */
  public long waitingBytes() {
    return pageBytes() - Math.ceilDiv(liveBytes(), PAGE) * PAGE;
  }

  /** The least length of each file in which it has live bytes below the address {@code written}. */
  public Map<Long, Long> fileLengths(long written) {
    long[] files = SegmentFiles.filesOf(segment());
    long[] ends = new long[files.length];
    forEach(
        0,
        (int) Math.min(BYTES, written - start()),
        (_, place, length) -> {
          int file = files.length - 1 - place / BYTES;
          ends[file] = Math.max(ends[file], position(place) % SegmentFiles.SEGMENT_BYTES + length);
        });
    return IntStream.range(0, files.length)
        .filter(i -> ends[i] > 0)
        .boxed()
        .collect(Collectors.toMap(i -> files[i], i -> ends[i], Math::max, TreeMap::new));
  }

  public int pieceCount() {
    return pieces.length;
  }

  public BitSet pagesInUse() {
    BitSet pages = new BitSet(PAGES);
    for (long piece : pieces) {
      pages.set(place(piece) / PAGE, Math.ceilDiv(place(piece) + length(piece), PAGE));
    }
    return pages;
  }

  private static long piece(long offset, long place, int length) {
    return (offset << (PLACE_BITS + LENGTH_BITS)) | (place << LENGTH_BITS) | length;
  }

  private static int offset(long piece) {
    return (int) (piece >> (PLACE_BITS + LENGTH_BITS));
  }

  private static int place(long piece) {
    return (int) (piece >> LENGTH_BITS) & PLACE_MASK;
  }

  private static int length(long piece) {
    return (int) piece & LENGTH_MASK;
  }
}
