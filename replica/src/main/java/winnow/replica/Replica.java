package winnow.replica;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.log.Notice;
import winnow.replica.pacing.DiskWork;
import winnow.replica.pacing.Stagger;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.Heap;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

/** One copy of one partition, as its {@link PartitionState} sees it. All of it is on one loop. */
public interface Replica {
  /** How far off the deadline is of work for which nothing waits. */
  long LAZY_MS = 600_000;

  int partition();

  int partitions();

  default Stagger stagger() {
    return new Stagger(partition(), partitions());
  }

  /** The action runs on the copy's loop, after its last task. */
  void whenStopped(Runnable action);

  /**
   * A loop that lives as long as this copy: once the copy is closed, its tasks and fibers never run
   * again. A task that throws {@link Damaged} makes the node discard the copy and fetch another.
   */
  Loop loop();

  /** Bound to {@link #loop}: handlers go when the copy does. */
  Network network();

  Cluster cluster();

  Counters counters();

  /** The node's, which all its copies share. */
  Heap heap();

  /** As {@link winnow.runtime.Host#tuning}. */
  <T extends Record> T tuning(T standard);

  Rows rows();

  Disk disk();

  /**
   * This copy's share of the disk's free space above {@code keptBytes}, less its unsaved changes.
   * It is negative if they do not fit.
   */
  long roomForRows(long keptBytes);

  /** Where the state keeps files of its own. They are not copied: see {@link #filling}. */
  String filesFolder();

  /** Where the table is, for measuring it. */
  String rowsFolder();

  /** Present while this copy lacks some of what the log held before its start. */
  Optional<Filling> filling();

  /** Whether it has reached the log's end since it was opened. */
  default boolean hasCaughtUpOnce() {
    return true;
  }

  /** Whether it is an old copy that is {@link #filling}. */
  default boolean isCatchingUp() {
    return filling().filter(it -> it.since() > 0).isPresent();
  }

  Reclaimed reclaimed();

  /** The TID through which the log is applied. */
  long position();

  /** The same, with the history that it is in. */
  Position place();

  /** The newest tick at or before {@link #position}. */
  Notice.Tick time();

  /** Whether reclaiming is paused at {@link #position}. */
  boolean paused();

  /** In a fiber: waits until the log is applied through {@code tid}, or throws Unavailable. */
  void awaitPosition(long tid);

  /**
   * In a fiber: at least those partitions of this role that have a share of a commit after one TID
   * and through another. Empty if that is not cheap to learn.
   */
  default Optional<int[]> partitionsWritten(long after, long through) {
    return Optional.empty();
  }

  /** In a fiber: waits until every change made before the call is durable. */
  void awaitSaved();

  /** Whether its table is known to be damaged. It is replaced as soon as a peer is sound. */
  boolean isDamaged();

  /** Whether its lane is over a second behind the log. Other work should then give way. */
  boolean isBehind();

  /** Whether this is the first copy that is up, as far as this node knows. Two may think so. */
  boolean leads();

  /**
   * In a fiber: called between slices of background work, of a millisecond or two each. It waits as
   * long as the node's background budget demands.
   *
   * @param overdueMs how long ago the work's deadline passed, on the log's clock. It is negative
   *     before
   */
  void pace(long overdueMs);

  /** In a fiber: like {@link #pace}, for work with no deadline. It takes the time that is idle. */
  void paceIdly();

  /**
   * In a fiber: for long work that nobody waits for. Until its deadline it yields to commits and to
   * all other work, and after that it is paced like them.
   */
  default void paceIdlyUnlessLate(long overdueMs) {
    if (overdueMs < 0) {
      paceIdly();
    } else {
      pace(overdueMs);
    }
  }

  /**
   * In a fiber: like {@link #pace}, for a slice of half a millisecond or less that does all its
   * work on the loop. It is charged about the time that it takes.
   */
  void paceBriefly(long overdueMs);

  /**
   * In a fiber: like {@link #pace}, but runs a slice that waits for the disk, and counts that wait.
   */
  <T> T paceDisk(long overdueMs, DiskWork work, Supplier<T> slice);

  /**
   * Whether slices for {@link #paceDisk} should be large and quick, whatever that costs commits.
   */
  boolean shouldHurry(long overdueMs);

  /**
   * In a fiber: runs work that rewrites much of the table, and ends with a compaction. The copies
   * on a node take turns at it, which bounds the extra disk space and the delay to commits.
   */
  void rewriteAlone(Runnable rewrite);

  /**
   * In a fiber: waits until the node has room for work that takes so much memory, and then does it.
   * Turns of one use must not nest. For an answer it is {@link winnow.runtime.ServedCall#charge}.
   */
  <T> T withMemory(MemoryUse use, long bytes, Supplier<T> work);

  /** The same for work that tells, once it knows, how many of those bytes it still needs. */
  default <T> T withMemory(MemoryUse use, long bytes, Function<LongConsumer, T> work) {
    return withMemory(use, bytes, () -> work.apply(_ -> {}));
  }

  /**
   * Runs a blocking read for each piece of the list, several at once and off the loop. Long lists
   * take turns, so that a short one never waits behind them.
   */
  <T> Promise<Boolean> readOffLoop(List<T> places, Consumer<List<T>> read);

  /** The checkpoint at a marker, once reached. Each call renews its lease; Unavailable if gone. */
  Checkpoint checkpoint(long markerTid);

  /** Gives up a checkpoint now, instead of a minute after its last use. */
  void releaseCheckpoint(long markerTid);

  /**
   * The state's part in making a new copy, or in bringing an old one up to date. It applies the log
   * meanwhile, and is asked nothing. An old copy's rows may yet be reverted, so the state must move
   * nothing in its files, and erase nothing before {@link #awaitErasure}.
   */
  interface Filling {
    /** The position at which the copy started. */
    long start();

    /** The position through which the copy has everything already. It is 0 for a new copy. */
    long since();

    /** The log's clock at {@link #since}. */
    long sinceMs();

    /**
     * Some of the ids that {@link PartitionState#reclaim} would have been given between {@link
     * #since} and {@link #start}. Each comes once, and at the end none do.
     */
    IdSet takeMissedReclaims();

    /** In a fiber: waits until no other copy of the lane is fetching. */
    void awaitTurn();

    /**
     * In a fiber: waits until an old copy's {@link ErasurePatience} is over, and other nodes have
     * enough checked copies to replace it.
     */
    void awaitErasure();

    /** In a fiber: waits until the disk, the memory and the background budget allow more. */
    void awaitRoom();

    /** Counts what has arrived, which takes memory until the next save. */
    void took(long bytes);

    /** In a fiber: the copy is whole. */
    void finish();
  }

  /** The rows and reclaimed ids at one TID. They may be read from offloaded work. */
  interface Checkpoint {
    KeyValueReader rows();

    /** A reader for one thread at a time. */
    Reclaimed reclaimed();
  }
}
