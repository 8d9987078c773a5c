package winnow.database.store;

import static winnow.database.store.Region.PAGE;
import static winnow.database.store.Region.PAGES;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import winnow.database.store.SegmentFiles.Span;

/**
 * A plan to return a region's dead bytes: the pages to empty, and where their live bytes go.
 *
 * <p>It weighs bytes written and punches against bytes returned. So a lone hole is punched and its
 * ragged edges are moved, a region full of small holes is written anew and goes in one punch, and
 * specks are only zeroed until more dies round them.
 */
final class Repack {
  /** The most bytes that may be written for each byte that comes back. */
  private static final int WORTH_OF_A_BYTE = 32;

  /** What a punch costs the disk, in bytes written. It hardly depends on the hole's size. */
  static final int PUNCH_BYTES = 24 << 10;

  private static final long NEVER = Long.MIN_VALUE / 4;

  /** Bytes on their way from one place among the region's pages to another. */
  private record Move(int from, int to, int length) {}

  private final BitSet usedBefore;
  private final List<Move> moves = new ArrayList<>();
  private final Region after;
  private int movedBytes;

  /**
   * @param rest {@code before}, less what has died
   * @param written the address up to which the files hold the bodies
   */
  Repack(Region before, Region rest, long written) {
    usedBefore = before.pagesInUse();
    int[] live = new int[PAGES];
    rest.forEachByPage((_, place, length) -> live[place / PAGE] += length);
    int unwritten = Math.clamp((written - rest.start()) / PAGE, 0, PAGES / 2);
    BitSet emptied = choose(live, unwritten);
    int bytes = emptied.stream().map(page -> live[page]).sum();
    boolean gains = Math.ceilDiv(bytes, PAGE) < emptied.stream().filter(p -> live[p] > 0).count();
    boolean fits = Math.ceilDiv(bytes, PAGE) <= PAGES - usedBefore.cardinality();
    after = gains && fits ? pack(rest, emptied, freePages(Math.ceilDiv(bytes, PAGE))) : rest;
  }

  /** The region once {@link #move} is done. */
  Region after() {
    return after;
  }

  int movedBytes() {
    return movedBytes;
  }

  /**
   * Blocks. It writes only to pages that were free, so the region as it was stays readable. A body
   * keeps its checksum when it moves, so no move can make damage pass for sound. It returns false,
   * and moves nothing, if the disk does not give all the bytes.
   */
  boolean move(SegmentFiles files) {
    byte[] packed = new byte[movedBytes];
    List<Span> from = new ArrayList<>();
    List<Span> to = new ArrayList<>();
    int at = 0;
    for (Move move : moves) {
      from.add(new Span(after.position(move.from()), packed, at, move.length()));
      to.add(new Span(after.position(move.to()), packed, at, move.length()));
      at += move.length();
    }
    if (!files.reach(from) || !files.read(from)) {
      return false;
    }
    files.write(to);
    return true;
  }

  /** The most profitable runs of pages. Each costs a punch, and they cover all that are dead. */
  private BitSet choose(int[] live, int unwritten) {
    // The best profit from the pages before each, if the last of those is emptied, and if it stays.
    long[] emptied = new long[PAGES + 1];
    long[] stays = new long[PAGES + 1];
    emptied[0] = NEVER;
    for (int page = 0; page < PAGES; page++) {
      boolean used = usedBefore.get(page);
      boolean movable = used && (page < unwritten || page >= PAGES / 2);
      long profit = (long) (PAGE - live[page]) * WORTH_OF_A_BYTE - live[page];
      emptied[page + 1] =
          movable ? Math.max(emptied[page], stays[page] - PUNCH_BYTES) + profit : NEVER;
      stays[page + 1] = movable && live[page] == 0 ? NEVER : Math.max(emptied[page], stays[page]);
    }
    BitSet chosen = new BitSet(PAGES);
    for (int page = PAGES; page > 0; page--) {
      chosen.set(page - 1, emptied[page] > stays[page] - (chosen.get(page) ? PUNCH_BYTES : 0));
    }
    return chosen;
  }

  /** Starts at the longest free run, so that the bytes mostly go in one write. */
  private int[] freePages(int count) {
    int start = 0;
    int longest = 0;
    for (int page = 0, run = 0; page < PAGES; page++) {
      run = usedBefore.get(page) ? 0 : page == PAGES / 2 ? 1 : run + 1;
      if (run > longest) {
        longest = run;
        start = page + 1 - run;
      }
    }
    int[] pages = new int[count];
    for (int page = start, found = 0; found < count; page = (page + 1) % PAGES) {
      if (!usedBefore.get(page)) {
        pages[found++] = page;
      }
    }
    return pages;
  }

  private Region pack(Region rest, BitSet emptied, int[] targets) {
    Region.Builder packed = new Region.Builder(rest.number());
    rest.forEachByPage(
        (offset, place, length) -> {
          if (!emptied.get(place / PAGE)) {
            packed.add(offset, place, length);
            return;
          }
          for (int done = 0; done < length; ) {
            int to = targets[movedBytes / PAGE] * PAGE + movedBytes % PAGE;
            int part = Math.min(length - done, PAGE - to % PAGE);
            packed.add(offset + done, to, part);
            moves.add(new Move(place + done, to, part));
            movedBytes += part;
            done += part;
          }
        });
    return packed.build();
  }
}
