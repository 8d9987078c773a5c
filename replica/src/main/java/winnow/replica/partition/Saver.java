package winnow.replica.partition;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.log.Notice;
import winnow.model.message.Heartbeat;
import winnow.replica.pacing.IndexRoom;
import winnow.replica.pacing.Stagger;
import winnow.replica.partition.generation.AppliedPosition;
import winnow.replica.partition.rows.Overlay;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Makes a copy's changes durable, off its loop and in order.
 *
 * <p>Each save is cut at one instant: the state's files are fsynced first, and then its rows and
 * their {@link AppliedPosition} go in one atomic write. So a restart finds the state of one
 * position.
 */
public final class Saver {
  private static final Logger LOG = LoggerFactory.getLogger(Saver.class);
  private static final long ROOM_POLL_MS = 100;
  private static final long STALLED_MS = 10_000;
  private static final long PROMPT_INTERVAL_MS = 1_000;
  private static final long AWAITED_INTERVAL_MS = 200;

  /**
   * Each save writes every busy row again, so saves are few. An idle copy saves only its position,
   * without which the log could not be cut.
   */
  private static final long INTERVAL_MS = 5_000;

  /** What a save needs from the copy. */
  interface Source {
    /** Puts all that is cached, and the bookmark, into the rows. Returns the work on files. */
    Runnable flush();

    long position();

    Stagger stagger();

    Notice.Tick time();

    /** How much memory unsaved rows may take before their writers must wait. */
    long unsavedLimit();

    /** Where each save must claim its space, unless the ledger keeps room for this copy. */
    Optional<IndexRoom> indexRoom();

    Disk disk();

    /** False while it is being filled from its peers, which the log could not do again. */
    boolean isWhole();
  }

  private record Save(
      long position,
      long clockMs,
      Runnable files,
      Overlay.Layer rows,
      boolean awaited,
      Promise<Boolean> written) {}

  private final Loop loop;
  private final KeyValues table;
  private final Overlay overlay;
  private final Source source;
  private final LongAdder saves;
  private final ArrayDeque<Save> queue = new ArrayDeque<>();
  private @Nullable Promise<Boolean> awaited;
  private long durable;
  private long durableMs;
  private long lastBegunAt;
  private long busyIntervalMs = PROMPT_INTERVAL_MS;
  private long writingSince;
  private boolean lacksRoom;
  private boolean heldBack;

  /** The size of the fresh changes when the disk last had no room for them in {@link #savePart}. */
  private long refusedBytes;

  Saver(
      Loop loop,
      KeyValues table,
      Overlay overlay,
      Source source,
      AppliedPosition saved,
      Counters counters) {
    this.loop = loop;
    this.table = table;
    this.overlay = overlay;
    this.source = source;
    this.durable = saved.position();
    this.durableMs = saved.time().clockMs();
    this.saves = counters.get("replica_saves");
    this.lastBegunAt = loop.millis();
  }

  long durable() {
    return durable;
  }

  /** The log's clock at {@link #durable}. */
  long durableMs() {
    return durableMs;
  }

  /** Begins a save if it is time for one. */
  void saveIfDue() {
    if (!isIdle() || heldBack) {
      return;
    }
    long waited = loop.millis() - lastBegunAt;
    long fresh = overlay.freshBytes();
    if (fresh > source.unsavedLimit() / 3
        || ((awaited != null || isFarAhead()) && waited >= AWAITED_INTERVAL_MS)
        || (fresh > 0 && hasHadTurn(busyIntervalMs))
        || (source.position() > durable && hasHadTurn(INTERVAL_MS))) {
      begin();
    }
  }

  /** The log is cut behind the oldest save, so it shrinks evenly only if saves are spread. */
  private boolean hasHadTurn(long intervalMs) {
    long turnMs = source.stagger().nextTurnMs(lastBegunAt, intervalMs);
    return loop.millis() >= Math.max(turnMs, lastBegunAt + intervalMs / 2);
  }

  /** Whether more than the position waits for a save. */
  boolean isWanted() {
    return awaited != null || overlay.freshBytes() > 0;
  }

  /** Whether no save is under way. */
  boolean isIdle() {
    return queue.isEmpty();
  }

  /** Whether the save that is under way has taken so long that no snapshot is to be expected. */
  public boolean isStalled() {
    return !isIdle() && loop.millis() - writingSince > STALLED_MS;
  }

  /** While it is held back, only a {@link #snapshot} begins a save. */
  void holdBack(boolean held) {
    heldBack = held;
  }

  /**
   * Saves on the loop itself if the changes pass their limit, so that no other task runs meanwhile.
   * It must be idle. If the disk has no room, they stay in memory.
   */
  void savePart() {
    if (overlay.freshBytes() - refusedBytes <= source.unsavedLimit()) {
      return;
    }
    if (!isIdle()) {
      throw new IllegalStateException("a save began in the middle of a record");
    }
    Runnable files = source.flush();
    long bytes = overlay.freshBytes();
    IndexRoom room = source.indexRoom().orElseThrow();
    if (room.tryClaim(bytes)) {
      Save save = cut(files, false, new Promise<>());
      room.spend(bytes, () -> write(save));
      finish(save);
    } else {
      refusedBytes = bytes;
    }
  }

  /** Completes once all changes so far are durable, so that what they replace may be destroyed. */
  Promise<Boolean> next() {
    Promise<Boolean> next = awaited == null ? new Promise<>() : awaited;
    awaited = next;
    saveIfDue();
    return next;
  }

  /** Whether more than this share of the limit is unsaved. */
  boolean isFullerThan(double share) {
    return overlay.unsavedBytes() > share * source.unsavedLimit();
  }

  /** Whether a save is waiting for space on the disk. */
  boolean lacksRoom() {
    return lacksRoom;
  }

  /** Saves at once, and gives the table as it is at this very moment. */
  public Promise<KeyValues.Snapshot> snapshot() {
    Promise<KeyValues.Snapshot> snapshot = new Promise<>();
    // Listeners run before the next save is started.
    begin().whenDone(() -> snapshot.complete(table.snapshot()));
    return snapshot;
  }

  /** A copy that has just caught up does not count until that is durable. */
  private boolean isFarAhead() {
    return source.time().clockMs() - durableMs > Heartbeat.Progress.MOST_UNSAVED_MS;
  }

  private Promise<Boolean> begin() {
    boolean isAwaited = awaited != null;
    Promise<Boolean> written = awaited == null ? new Promise<>() : awaited;
    awaited = null;
    queue.add(cut(source.flush(), isAwaited, written));
    if (queue.size() == 1) {
      writingSince = loop.millis();
      loop.spawn(this::writeOldest);
    }
    return written;
  }

  private Save cut(Runnable files, boolean isAwaited, Promise<Boolean> written) {
    lastBegunAt = loop.millis();
    // The ledger counts all that is unsaved against the room on a disk.
    boolean mayWait = source.isWhole() && source.disk().space() == Heartbeat.Space.AMPLE;
    busyIntervalMs = mayWait ? INTERVAL_MS : PROMPT_INTERVAL_MS;
    refusedBytes = 0;
    return new Save(
        source.position(), source.time().clockMs(), files, overlay.freeze(), isAwaited, written);
  }

  private void finish(Save save) {
    overlay.dropOldest();
    durable = save.position();
    durableMs = save.clockMs();
    saves.increment();
    save.written().complete(true);
  }

  /** In a fiber: claims the room. */
  private void awaitRoom(IndexRoom room, long bytes) {
    for (; !room.tryClaim(bytes); loop.sleep(ROOM_POLL_MS)) {
      if (!lacksRoom) {
        LOG.warn("An index copy waits until the disk has room to save {} bytes twice", bytes);
      }
      lacksRoom = true;
    }
    lacksRoom = false;
  }

  private void write(Save save) {
    save.files().run();
    table.write(save.rows().changes());
    if (save.awaited()) {
      table.forbidGoingBack();
    }
  }

  private void writeOldest() {
    Save save = queue.getFirst();
    writingSince = loop.millis();
    IndexRoom room = source.indexRoom().orElse(null);
    if (room == null) {
      while (source.disk().isExhausted()) {
        loop.sleep(ROOM_POLL_MS);
      }
      loop.awaitOffloaded(() -> write(save));
    } else {
      long bytes = save.rows().bytes();
      awaitRoom(room, bytes);
      loop.awaitOffloaded(() -> room.spend(bytes, () -> write(save)));
    }
    finish(save);
    queue.removeFirst();
    if (queue.isEmpty()) {
      saveIfDue();
    } else {
      loop.spawn(this::writeOldest);
    }
  }
}
