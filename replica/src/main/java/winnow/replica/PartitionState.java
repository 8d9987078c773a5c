package winnow.replica;

import java.util.List;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.message.Upkeep;
import winnow.model.message.Waits;

/**
 * What a role keeps for one partition: a deterministic function of the log, plus background work of
 * its own. The replica calls it in TID order, and no call may wait.
 *
 * @param <S> the partition's share of a record
 */
public interface PartitionState<S> {
  /** What one step applies of a share. */
  record Piece<S>(S share, boolean isLast) {}

  void apply(long tid, S share);

  /**
   * The next piece of the share at this TID, for a share that may expand too far for one step. All
   * but the last are {@link #apply applied} at the position before it. The copy may be asked, saved
   * and opened again between any two, so its rows must tell how far it has got.
   */
  default Piece<S> nextPiece(long tid, S share) {
    return new Piece<>(share, true);
  }

  /** What the share will take if it is applied next. The replica waits until there is room. */
  default Expansion expansionOf(S share) {
    return Expansion.NONE;
  }

  /**
   * Shows it the rest of a pull once a share has a large {@link #expansionOf expansion}, so that
   * they can share the work. What it returns is run once the pull is applied.
   */
  default Runnable expect(List<S> shares) {
    return () -> {};
  }

  /**
   * Called if the table is cold, with the shares that are about to be applied, and ids that {@link
   * #reclaim} may soon be given.
   *
   * @return work for a fiber, which {@link Rows#readAhead reads ahead} for them. It should not keep
   *     the shares in memory
   */
  default Runnable readingAhead(List<S> shares, IdSet dying) {
    return () -> {};
  }

  /** The share's size, if it can be {@link #applyInParts applied in parts}; otherwise 0. */
  default long divisibleBytes(S share) {
    return 0;
  }

  /**
   * Like {@link #apply}, for a share whose changes may not fit in memory together.
   *
   * @param maySave may save the copy at {@code tid}, so {@link #flush} must then store all that
   *     {@link #finishParts} needs. It does not wait, so nobody sees half a record
   */
  default void applyInParts(long tid, S share, Runnable maySave) {
    apply(tid, share);
  }

  /** The first call after opening: applies the rest of a share that was saved in part. */
  default void finishParts(Runnable maySave) {}

  /**
   * In a fiber, after {@link #finishParts}: does whatever must come before the next record of the
   * log. The copy may be saved meanwhile, and is asked nothing.
   */
  default void finishBuild() {}

  /**
   * A record for all partitions. {@link Replica#time} and {@link Replica#paused} already show it.
   */
  void notice(long tid, Notice notice);

  /** Whether this copy lacks something that the notice builds on, and so must come from a peer. */
  default boolean fallsShortOf(Notice notice) {
    return false;
  }

  /**
   * The partition's share of a set is whole. It may be minutes before it is due, and it may never
   * go.
   */
  default void closed(OpenSet set) {}

  /** These ids have left the set, which may not be closed yet. */
  default void spared(OpenSet set, IdSet ids) {}

  /**
   * The set is over. If it has {@link OpenSet#executedAt executed}, {@link Replica#reclaimed} shows
   * all its members from now on.
   */
  default void ended(OpenSet set) {}

  /**
   * Hands over ids that the Execute at {@code tid} reclaimed, when the log's clock read {@code
   * clockMs}. A large set comes in many steps, one at each tick, and every id comes once.
   */
  void reclaim(long tid, long clockMs, IdSet ids);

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

  /** Whether it is in the middle of work that another leading copy would have to begin again. */
  default boolean isOnLongWork() {
    return false;
  }

  /** How long its ordinary work has waited, if it collects. */
  default Waits waits() {
    return Waits.NONE;
  }

  /** Closes its files. */
  void close();
}
