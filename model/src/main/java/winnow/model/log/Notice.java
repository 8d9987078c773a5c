package winnow.model.log;

import winnow.model.IdSet;
import winnow.model.Lineage;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;

/** A record that every replica of every partition receives. */
public sealed interface Notice extends LogRecord {
  /**
   * The log's first record.
   *
   * @param judged false if an earlier release began the log. No index can be made by replaying
   *     that, since it has sweeps and no verdicts
   */
  @Tag(10)
  record Genesis(int partitions, long graceMs, @Since(4) boolean judged) implements Notice {
    public Genesis(int partitions, long graceMs) {
      this(partitions, graceMs, true);
    }
  }

  /**
   * A step of the log's clock, about ten times a second.
   *
   * @param clockMs the leaders' monotonic time, added up
   * @param floor the newest TID that is older than the grace window and than every hold
   * @param oldestSnapshot the last commit at or below the floor; older snapshots are refused
   * @param commitMicros for pacing: how long slow commits lately took, or 0 if there was none since
   *     the last tick
   * @param stoppedMs the part of {@code clockMs} in which no re-link could commit
   * @param lostMs the time that {@code clockMs} missed, with no leader or because ticks came late
   * @param held whether a hold stops all reclaiming
   * @param earlyFloor the newest TID that is a tenth of the window old, so that sweeps may prepare
   * @param doubtMs the newest part of the window's clock, after which no gateway is yet known to
   *     have reached the stores. It ends no window
   * @param wallMs the leader's time of day, or 0 from release 0.1.0. No window depends on it
   */
  @Tag(11)
  record Tick(
      long clockMs,
      long floor,
      long oldestSnapshot,
      long commitMicros,
      @Since(2) long stoppedMs,
      @Since(2) long lostMs,
      @Since(2) boolean held,
      @Since(2) long earlyFloor,
      @Since(3) long doubtMs,
      @Since(3) long wallMs,
      @Since(4) Keeping keeping)
      implements Notice {
    public static final Tick START = new Tick(0, 0, 0, 0);

    /** A tick of a clock that has never stopped, under no hold. */
    public Tick(long clockMs, long floor, long oldestSnapshot, long commitMicros) {
      this(clockMs, floor, oldestSnapshot, commitMicros, 0, 0, false, floor, 0, 0, Keeping.NOTHING);
    }

    public Tick with(Keeping kept) {
      return new Tick(
          clockMs,
          floor,
          oldestSnapshot,
          commitMicros,
          stoppedMs,
          lostMs,
          held,
          earlyFloor,
          doubtMs,
          wallMs,
          kept);
    }

    /** Every detach after this TID can be undone, inside the window or not. */
    public long detachesKeptAfter() {
      return keeping.after() == 0 ? oldestSnapshot : keeping.after();
    }

    /** Stores may prune what a commit through this TID replaced, even if it dropped a reference. */
    public long pruningFloor() {
      return keeping.lastAsked() == 0 ? detachesKeptAfter() : 0;
    }

    /** Whether a snapshot or an undo may still want the versions that this commit replaced. */
    public boolean mayWantReplacedAt(long commit) {
      return commit > oldestSnapshot || keeping.mayKeep(commit);
    }

    /** The time that has counted toward windows. */
    public long windowClockMs() {
      return clockMs - stoppedMs;
    }

    /** The true time since the founding, as far as the leaders could tell. */
    public long elapsedMs() {
      return clockMs + lostMs;
    }
  }

  /** A leader's first record. It lifts every seal, and ends the sets that have no horizon. */
  @Tag(12)
  record NewLeader(@Since(3) Lineage.Term term) implements Notice {}

  /**
   * Ends every open sweep. None may start until every pause has ended. Its TID is its id.
   *
   * @param separate false for a pause of 0.1.0, which replaces any earlier one
   */
  @Tag(13)
  record Pause(String reason, @Since(2) boolean separate) implements Notice {
    public Pause(String reason) {
      this(reason, true);
    }
  }

  /** Ends the last pause. One of several is ended by {@link LedgerRecord.EndPause}. */
  @Tag(14)
  record Resume() implements Notice {}

  /** Every replica keeps a checkpoint at exactly this TID, for as long as someone reads it. */
  @Tag(15)
  record Marker() implements Notice {}

  /**
   * A {@link Marker} from which the index is built afresh. It ends every open sweep, and no older
   * index copy may pass it. The build starts at the floor and replays the commits since then.
   *
   * @param withoutWindow the last attempt could not replay them, so this one starts at the marker
   *     itself. Every orphan's window then starts again
   * @param replaces the marker of the attempt that is given up, or 0. The leader refuses the record
   *     if another stands
   * @param only if it has any, just these partitions are built, and only their copies are outdated.
   *     The others keep their rows and marks, and forget the ranks of all judged objects
   */
  @Tag(16)
  record Rebuild(@Since(4) boolean withoutWindow, @Since(5) long replaces, @Since(6) IdSet only)
      implements Notice {
    public Rebuild(boolean withoutWindow, long replaces) {
      this(withoutWindow, replaces, new IdSet());
    }

    public boolean isPartial() {
      return !only.isEmpty();
    }

    public boolean builds(int partition) {
      return !isPartial() || only.contains(partition);
    }
  }

  /**
   * An import begins. No commit is taken until its {@link Base}.
   *
   * @param load names what is imported, so that only the same load can take it up again
   * @param digested whether each store's copy keeps a digest of what it loads
   */
  @Tag(18)
  record Loading(long load, @Since(5) boolean digested) implements Notice {}

  /**
   * An import has put objects in the stores that the log never held. It counts as a commit. A
   * replica cannot get past it by replay: a store must have been loaded or copied, and the index
   * must be built from the stores.
   *
   * @param objects how many each partition got
   * @param digests of what each partition got, or empty if the copies keep none
   */
  @Tag(19)
  record Base(long nextId, long[] objects, @Since(5) long[] digests) implements Notice {}
}
