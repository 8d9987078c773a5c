package winnow.store.freeing;

import static winnow.store.segments.Region.PAGE;
import static winnow.store.segments.Region.PAGES;

import java.util.BitSet;

/**
 * Chooses the pages of a region that are worth emptying.
 *
 * <p>It weighs bytes written and punches against bytes returned. So a lone hole is punched and its
 * ragged edges are moved, a region full of small holes is written anew and goes in one punch, and
 * specks are only zeroed, and left to {@link SmallGapFinder}.
 */
final class PageChoice {
  /** The most bytes that may be written for each byte that comes back. */
  static final int USUAL_WORTH = 32;

  /** The same for a plan with time to spare. At this, one dead page is worth writing a region. */
  static final int WORTH_AT_LEISURE = 256;

  /** What a punch costs the disk, in bytes written. It hardly depends on the hole's size. */
  static final int PUNCH_BYTES = 24 << 10;

  private static final long NEVER = Long.MIN_VALUE / 4;

  private PageChoice() {}

  /**
   * The most profitable runs of pages. Each costs a punch, and they cover all that are dead.
   *
   * @param live for each page, the bytes that would have to move to another
   */
  static BitSet among(BitSet movable, int[] live, int worth) {
    // The best profit from the pages before each, if the last of those is emptied, and if it stays.
    long[] emptied = new long[PAGES + 1];
    long[] stays = new long[PAGES + 1];
    emptied[0] = NEVER;
    for (int page = 0; page < PAGES; page++) {
      boolean mayGo = movable.get(page);
      long profit = (long) (PAGE - live[page]) * worth - live[page];
      emptied[page + 1] =
          mayGo ? Math.max(emptied[page], stays[page] - PUNCH_BYTES) + profit : NEVER;
      stays[page + 1] = mayGo && live[page] == 0 ? NEVER : Math.max(emptied[page], stays[page]);
    }
    BitSet chosen = new BitSet(PAGES);
    for (int page = PAGES; page > 0; page--) {
      chosen.set(page - 1, emptied[page] > stays[page] - (chosen.get(page) ? PUNCH_BYTES : 0));
    }
    return chosen;
  }
}
