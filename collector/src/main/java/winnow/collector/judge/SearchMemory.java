package winnow.collector.judge;

/**
 * Bounds what the searches of many commits hold together while they run side by side.
 *
 * <p>They share their rows, but each keeps its own trail. A thousand climbs round one ring read few
 * rows, and hold the ring a thousand times. So each search pays before it looks at an object. Half
 * of the total is divided evenly, which lets cheap searches finish beside dear ones, and the rest
 * goes to whoever asks first. Nothing is given back, so this bounds their time too.
 *
 * <p>The unit is one step of a climb, which takes about 170 bytes.
 */
final class SearchMemory {
  /** What a row costs that has yet to be read, beyond the look at it. */
  static final int NEW_ROW = 2;

  private static final int UNITS_A_ROW = 6;

  private final long ownShare;
  private long common;

  /** One search's part. */
  final class Share {
    private long used;
    private boolean isSpent;

    /** Throws {@link TooLarge} if there is not so much, and at every call after that. */
    void take(long units) {
      long fromCommon = Math.clamp(used + units - ownShare, 0, units);
      isSpent |= fromCommon > common;
      if (isSpent) {
        throw new TooLarge();
      }
      common -= fromCommon;
      used += units;
    }

    long used() {
      return used;
    }

    /** If so, its search ended for the others' sake, and its commit may well be small. */
    boolean isSpent() {
      return isSpent;
    }
  }

  /** Enough for so many ordinary searches, which read so many rows in all. */
  SearchMemory(long rows, int searches) {
    common = rows * UNITS_A_ROW / 2;
    ownShare = common / Math.max(1, searches);
  }

  /** For a search with few or none beside it. Each commit's own limits are bound enough. */
  static Share unshared() {
    return new SearchMemory(Long.MAX_VALUE / UNITS_A_ROW, 1).share();
  }

  Share share() {
    return new Share();
  }
}
