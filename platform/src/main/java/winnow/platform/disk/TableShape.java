package winnow.platform.disk;

import org.rocksdb.MutableColumnFamilyOptions;

/**
 * The settings of one table that follow its size, so that no compaction rewrites much of it.
 *
 * <p>A flushed file spans all keys, so its compaction rewrites the whole level that it enters. Left
 * alone, a table of under 64 MiB has only that level. So it gets small files, and a small level
 * above them, in which the flushed rows are cut apart. Only the files that they touch are
 * rewritten.
 *
 * @param fileBytes the size of the files that compactions write
 */
record TableShape(boolean compactsByItself, long fileBytes) {
  static final long USUAL_FILE_BYTES = 16 << 20;
  static final long USUAL_TOP_LEVEL_BYTES = 64 << 20;

  /** A compaction takes about so many files at most, before it frees any. */
  static final int FILES_AT_ONCE = 8;

  /** How a table is opened. A change is saved, so a full disk must not need one. */
  static final TableShape AT_REST = new TableShape(false, USUAL_FILE_BYTES);

  private static final long LEAST_TABLE_BYTES = 4 << 20;
  private static final long LEAST_FILE_BYTES = 1 << 20;
  private static final int LEAST_FILES = 12;
  private static final int USUAL_LEVEL_RATIO = 10;
  private static final int STEEP_LEVEL_RATIO = 100;

  /** For a table that has room to compact itself. */
  static TableShape of(long tableBytes) {
    long file = Long.highestOneBit(tableBytes / LEAST_FILES);
    return new TableShape(
        true,
        tableBytes < LEAST_TABLE_BYTES
            ? USUAL_FILE_BYTES
            : Math.clamp(file, LEAST_FILE_BYTES, USUAL_FILE_BYTES));
  }

  MutableColumnFamilyOptions toOptions() {
    boolean isUsual = fileBytes == USUAL_FILE_BYTES;
    int ratio = isUsual ? USUAL_LEVEL_RATIO : STEEP_LEVEL_RATIO;
    // The builder's own setter of this option always throws.
    return MutableColumnFamilyOptions.parse("max_bytes_for_level_multiplier=" + ratio)
        .setDisableAutoCompactions(!compactsByItself)
        .setTargetFileSizeBase(fileBytes)
        .setMaxCompactionBytes(FILES_AT_ONCE * fileBytes)
        .setMaxBytesForLevelBase(isUsual ? USUAL_TOP_LEVEL_BYTES : fileBytes / 2)
        .build();
  }
}
