package winnow.platform.disk;

import java.util.Arrays;
import java.util.List;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * The most bytes that one of RocksDB's own compactions could now rewrite.
 *
 * <p>Its limit of 25 files only stops it from adding files by choice. It always takes all of level
 * 0, which piles up while compaction is off, and every file that its input overlaps a level down.
 */
final class LargestCompaction {
  private static final long USUAL_BYTES = 400L << 20;

  private LargestCompaction() {}

  static long bytesIn(RocksDB db) throws RocksDBException {
    long all = db.getLongProperty("rocksdb.live-sst-files-size");
    if (all <= USUAL_BYTES) {
      return all;
    }
    List<LevelMetaData> levels = db.getColumnFamilyMetaData().levels();
    int base = Math.clamp(db.getLongProperty("rocksdb.base-level"), 1, levels.size() - 1);
    long most = Math.max(USUAL_BYTES, levels.getFirst().size() + levels.get(base).size());
    for (int level = 1; level + 1 < levels.size(); level++) {
      most = Math.max(most, largestOf(levels.get(level).files(), levels.get(level + 1).files()));
    }
    return most;
  }

  /** One of the upper files, with the lower ones that it overlaps. Both are in the keys' order. */
  private static long largestOf(List<SstFileMetaData> upper, List<SstFileMetaData> lower) {
    long most = 0;
    int first = 0;
    for (SstFileMetaData file : upper) {
      while (first < lower.size() && precedes(lower.get(first), file)) {
        first++;
      }
      long bytes = file.size();
      for (int i = first; i < lower.size() && !precedes(file, lower.get(i)); i++) {
        bytes += lower.get(i).size();
      }
      most = Math.max(most, bytes);
    }
    return most;
  }

  private static boolean precedes(SstFileMetaData one, SstFileMetaData other) {
    return Arrays.compareUnsigned(one.largestKey(), other.smallestKey()) < 0;
  }
}
