package winnow.model.message;

/**
 * What a store's copy says of the bodies in its files.
 *
 * @param erasedMs its files hold no body that died before this time, on the log's clock. {@link
 *     #UNKNOWN} while it has files that it cannot speak for
 * @param unchecked it is new or has met damage, and has yet to check and repair all its bodies, or
 *     to replace a damaged table
 * @param lostBodies how many bodies are damaged here and in every other copy
 * @param lostIds the first few of the objects that those belong to
 * @param bytes about what the bodies and the rows would take in a new copy
 */
public record Upkeep(
    long erasedMs, boolean unchecked, long lostBodies, long[] lostIds, long bytes) {
  public static final long UNKNOWN = 0;

  /** For a copy that keeps no bodies, or is not open. */
  public static final Upkeep NONE = new Upkeep(UNKNOWN, false, 0, new long[0], 0);

  public static final long NOTHING_TO_ERASE = Long.MAX_VALUE;

  /** For a store that waits for room, and has no body of the partition in its files. */
  public static final Upkeep EMPTY = new Upkeep(NOTHING_TO_ERASE, false, 0, new long[0], 0);

  /** A store's figures: all bodies that it has not freed, and those of old versions among them. */
  public static final String BODY_BYTES = "store_live_bytes";

  public static final String OLD_VERSION_BYTES = "store_old_version_bytes";

  /** A node's figure: the partitions that have moved away, and whose files it still has. */
  public static final String PARTITIONS_TO_DELETE = "partitions_to_delete";

  /** A store's figure: its copies in which the pruning floor has kept a body for a minute. */
  public static final String COPIES_KEEPING_VERSIONS = "store_copies_keeping_versions";

  /**
   * The leader's figure: how late erasure is for a reason that neither the versions kept for an
   * undo nor the purge lag account for.
   */
  public static final String OTHER_ERASURE_LAG_MS = "other_erasure_lag_ms";

  /** A node's figure: the space of bodies that are erased, and share their pages with live ones. */
  public static final String WAITING_BYTES = "store_waiting_bytes";

  public Upkeep asUnchecked() {
    return new Upkeep(erasedMs, true, lostBodies, lostIds, bytes);
  }

  public Upkeep withErasureUnknown() {
    return new Upkeep(UNKNOWN, unchecked, lostBodies, lostIds, bytes);
  }
}
