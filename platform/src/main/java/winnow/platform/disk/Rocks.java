package winnow.platform.disk;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MergeOperator;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.UInt64AddOperator;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBufferManager;
import winnow.platform.Libc;

/** RocksDB's settings for the tens of tables in one node, and the memory that they all share. */
final class Rocks implements AutoCloseable {
  private static final long MIB = 1 << 20;

  private static final int JOBS = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  /** RocksDB's own choice is 19, at which compactions on busy cores stall writes. */
  private static final int COMPACTIONS_NICENESS = 5;

  static {
    loadLibrary();
  }

  private final Cache cache;
  private final WriteBufferManager writeBuffers;
  private final Filter bloom = new BloomFilter(10);
  private final MergeOperator adding = new UInt64AddOperator();
  private final Options options = new Options();

  Rocks(long memoryBytes) {
    cache = new LRUCache(memoryBytes, 4, false, 0.3);
    // Write buffers are charged to the cache, so the one figure bounds both.
    writeBuffers = new WriteBufferManager(memoryBytes / 2, cache);
    options
        .setCreateIfMissing(true)
        .setMergeOperator(adding)
        // A log that power loss tore ends at its last whole write. So does a damaged one, which
        // HighWater tells apart.
        .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
        .setMaxBackgroundJobs(JOBS)
        // Other fsyncs on the disk would wait behind a whole file that went out at once.
        .setBytesPerSync(MIB / 4)
        .setMaxFileOpeningThreads(2);
    boundMemory();
    boundSpace();
  }

  /** Call before a table is opened. The pool's threads inherit their starter's niceness. */
  static void lowerCompactionPriority() {
    Uninterruptibles.joinUninterruptibly(Thread.ofPlatform().start(Rocks::startCompactionThreads));
  }

  /** As many as RocksDB would start: it leaves a quarter of its jobs to flushes. */
  private static void startCompactionThreads() {
    try {
      Libc.beNice(COMPACTIONS_NICENESS);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Env.getDefault().setBackgroundThreads(JOBS - Math.max(1, JOBS / 4), Priority.LOW);
  }

  Options options() {
    return options;
  }

  @Override
  public void close() {
    options.close();
    adding.close();
    bloom.close();
    writeBuffers.close();
    cache.close();
  }

  /** Indexes and filters live in the cache too, in pieces, so memory does not grow with data. */
  private void boundMemory() {
    options
        .setWriteBufferManager(writeBuffers)
        .setWriteBufferSize(32 * MIB)
        .setMaxWriteBufferNumber(3)
        // An idle table is charged these two. If the tables' sum reached the limit on write
        // buffers, every save would write a file.
        .setArenaBlockSize(MIB / 32)
        .setMemtablePrefixBloomSizeRatio(0.002)
        .setMemtableWholeKeyFiltering(true)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                // The last release must read these files, whatever a newer library prefers.
                .setFormatVersion(7)
                .setBlockCache(cache)
                .setFilterPolicy(bloom)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setPinL0FilterAndIndexBlocksInCache(true));
  }

  private void boundSpace() {
    options
        // Above the last level a row is soon written again, and takes little of the space.
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
        .setTargetFileSizeBase(TableShape.USUAL_FILE_BYTES)
        .setMaxCompactionBytes(TableShape.FILES_AT_ONCE * TableShape.USUAL_FILE_BYTES)
        .setMaxBytesForLevelBase(TableShape.USUAL_TOP_LEVEL_BYTES)
        .setAllowFAllocate(false)
        // Each table turns them on once it has seen that the disk has room.
        .setDisableAutoCompactions(true)
        .setManifestPreallocationSize(0)
        .setMaxManifestFileSize(MIB / 4)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(1)
        .setMaxLogFileSize(MIB / 8)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0);
    // A file is compacted as soon as it is written if it has a stretch of deletions that would slow
    // a scan. Their mere share is no reason: queues delete all the time, and each small file would
    // rewrite a whole level.
    options.setTablePropertiesCollectorFactory(
        List.of(
            TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                20_000, 15_000, 0)));
  }

  /** RocksDB would unpack its library and remove it at exit, which a killed node never reaches. */
  private static void loadLibrary() {
    try {
      Path folder = Files.createTempDirectory("winnow-rocksdb");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
        RocksDB.loadLibrary();
      } finally {
        MoreFiles.deleteRecursively(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unpack RocksDB into the temporary folder", e);
    }
  }
}
