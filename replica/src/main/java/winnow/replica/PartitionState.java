package winnow.replica;

import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.message.Upkeep;

/**
 * What a role keeps for one partition: a deterministic function of the log, plus background work of
 * its own. The replica calls it in TID order, and no call may wait.
 *
 * @param <S> the partition's share of a record
 */
public interface PartitionState<S> {
  void apply(long tid, S share);

  /**
   * A record for all partitions. {@link Replica#time} and {@link Replica#paused} already show it.
   */
  void notice(long tid, Notice notice);

  /** Whether this copy lacks something that the notice builds on, and so must come from a peer. */
  default boolean fallsShortOf(Notice notice) {
    return false;
  }

  /**
   * An Execute reclaimed these ids of the partition. {@link Replica#reclaimed} already shows it.
   */
  void reclaim(long tid, long sweep, IdSet ids);

  /**
   * Puts all that is cached into {@link Replica#rows}, because a save or checkpoint begins.
   *
   * @return blocking work, run on another thread, that must finish before those rows are written
   */
  Runnable flush();

  /**
   * The log's clock when the oldest unfinished work fell due, or the present one if there is none.
   */
  long settledMs();

  /** The condition of the bodies in its files, if it keeps any. */
  default Upkeep upkeep() {
    return Upkeep.NONE;
  }

  /** Closes its files. */
  void close();
}
