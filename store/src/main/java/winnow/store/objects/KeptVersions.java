package winnow.store.objects;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import winnow.model.IdSet;
import winnow.model.log.Keeping;
import winnow.model.log.Notice;
import winnow.model.message.UndoCalls;
import winnow.replica.Replica;
import winnow.replica.pacing.RowRoom;
import winnow.runtime.Unavailable;
import winnow.store.Kinds;
import winnow.store.SavedDueTime;
import winnow.store.freeing.Wakeup;
import winnow.store.objects.OldVersions.Replaced;

/**
 * The versions that have left the window, and that an undo may still want. The tick's {@link
 * Keeping} says only which those may be, so each is reviewed with the ledger's help: when it
 * arrives, and again when the reason to keep it may have ended.
 *
 * <p>Later versions of their objects are pruned around them. So the splice in such a version's row
 * gives all its references only if the object has not been written again.
 */
public final class KeptVersions {
  private static final long REVIEW_EVERY_MS = 1_000;

  /** Few of them belong to objects that are then reclaimed, and finding those reads them all. */
  private static final long SEEK_RECLAIMED_EVERY_MS = 10_000;

  private static final long ASK_FOR_VERDICTS_EVERY_MS = 10_000;

  private final Replica replica;
  private final VersionQueue queue;
  private final SavedDueTime saved;
  private final int versionsASlice;
  private final ObjLongConsumer<List<Replaced>> free;
  private final Wakeup wakeup = new Wakeup();
  private Keeping reviewedUnder;
  private boolean sawReclaims;
  private long soughtReclaimedMs;

  /** Those that were replaced at this TID or later wait for the next review. */
  private long unreviewedFrom;

  /** The ledger has been asked about all that were replaced before this TID. */
  private long unaskedFrom;

  /** From this TID on, some may be kept only because their commits had not been judged. */
  private long unjudgedFrom = VersionQueue.NONE;

  private long lastUnjudged;
  private long askedForVerdictsMs;

  private boolean seeking;

  /** On the log's clock: no version has waited for a review since before this. */
  private long reviewedThroughMs;

  private boolean reviewing;

  /** {@code free} prunes versions, which fell due at the given time. */
  KeptVersions(Replica replica, int versionsASlice, ObjLongConsumer<List<Replaced>> free) {
    this.replica = replica;
    this.versionsASlice = versionsASlice;
    saved = new SavedDueTime(replica.rows(), Kinds.REVIEW_DUE);
    reviewedThroughMs = saved.settledMs(replica.time().clockMs());
    this.free = free;
    queue = new VersionQueue(replica.rows(), Kinds.KEPT);
    reviewedUnder = replica.time().keeping();
    unreviewedFrom = queue.oldest();
    unaskedFrom = unreviewedFrom;
  }

  void start() {
    replica
        .loop()
        .repeat(
            REVIEW_EVERY_MS,
            () -> {
              if (isEmpty()) {
                wakeup.await();
              } else {
                noteChanges();
                review();
                reviewNewlyJudged();
              }
            });
  }

  void add(Replaced version) {
    if (isEmpty()) {
      reviewedThroughMs = replica.time().clockMs();
      wakeup.signal();
    }
    queue.add(version);
    unaskedFrom = Math.min(unaskedFrom, version.tid());
    unreviewedFrom = Math.min(unreviewedFrom, version.tid());
  }

  /** Some objects have been reclaimed, and none of their versions may stay. */
  public void noteReclaims() {
    sawReclaims = true;
  }

  /** A version that arrives during a review is noted for the next, though this one may free it. */
  long settledMs(long nowMs) {
    boolean waits = !isEmpty() && (reviewing || unreviewedFrom != VersionQueue.NONE);
    return waits ? reviewedThroughMs : nowMs;
  }

  void flush() {
    saved.set(settledMs(SavedDueTime.NOT_DUE));
  }

  private boolean isEmpty() {
    return queue.oldest() == VersionQueue.NONE;
  }

  private void noteChanges() {
    Notice.Tick time = replica.time();
    boolean seeksReclaimed =
        sawReclaims && time.clockMs() - soughtReclaimedMs >= SEEK_RECLAIMED_EVERY_MS;
    if (seeksReclaimed) {
      sawReclaims = false;
      seeking = true;
      soughtReclaimedMs = time.clockMs();
    }
    if (seeksReclaimed || time.keeping().askedHash() != reviewedUnder.askedHash()) {
      unreviewedFrom = queue.oldest();
    } else if (time.keeping().after() != reviewedUnder.after()) {
      unreviewedFrom = Math.min(unreviewedFrom, reviewedUnder.after());
    }
    reviewedUnder = time.keeping();
  }

  /** If the ledger does not answer, or the disk has no room, the next review goes on from there. */
  private void review() {
    long startMs = replica.time().clockMs();
    long tid = unreviewedFrom;
    unreviewedFrom = VersionQueue.NONE;
    reviewing = tid != VersionQueue.NONE;
    long askFrom = unaskedFrom;
    unaskedFrom = VersionQueue.NONE;
    // Every copy would otherwise have the ledger read its whole history, at each reclaim.
    LongPredicate stillKept = commit -> commit < askFrom && reviewedUnder.keepsDetachesAt(commit);
    try {
      for (long id = 0; tid != VersionQueue.NONE; ) {
        replica.paceBriefly(replica.time().clockMs() - reviewedThroughMs);
        List<Replaced> some = queue.list(tid, id, VersionQueue.NONE - 1, versionsASlice);
        freeUnwanted(some, stillKept);
        tid = some.size() < versionsASlice ? VersionQueue.NONE : some.getLast().tid();
        id = some.isEmpty() ? 0 : some.getLast().id() + 1;
        if (!seeking && stillKept.test(tid)) {
          tid = askFrom;
          id = 0;
        }
      }
      reviewedThroughMs = startMs;
      seeking = false;
    } catch (Unavailable _) {
      unreviewedFrom = Math.min(unreviewedFrom, tid);
      unaskedFrom = Math.min(unaskedFrom, Math.max(askFrom, tid));
    }
    reviewing = false;
  }

  /** A pause keeps nothing for a move, but only a verdict tells a move from a detach. */
  private void reviewNewlyJudged() {
    long nowMs = replica.time().clockMs();
    if (unjudgedFrom == VersionQueue.NONE
        || nowMs - askedForVerdictsMs < ASK_FOR_VERDICTS_EVERY_MS) {
      return;
    }
    askedForVerdictsMs = nowMs;
    try {
      long judged = askLedger().judged();
      for (long id = 0; unjudgedFrom <= judged; ) {
        replica.paceBriefly(replica.time().clockMs() - nowMs);
        List<Replaced> some = queue.list(unjudgedFrom, id, judged, versionsASlice);
        freeUnwanted(some, _ -> false);
        if (some.size() < versionsASlice) {
          unjudgedFrom = judged < lastUnjudged ? judged + 1 : VersionQueue.NONE;
        } else {
          unjudgedFrom = some.getLast().tid();
          id = some.getLast().id() + 1;
        }
      }
    } catch (Unavailable _) {
      // The next turn goes on from there.
    }
  }

  private UndoCalls.Kept askLedger(long... tids) {
    UndoCalls.Kept kept =
        replica.cluster().askLedger(new UndoCalls.GetKept(replica.position(), tids));
    long firstUnjudged = kept.ids().next(kept.judged() + 1);
    if (firstUnjudged >= 0) {
      unjudgedFrom = Math.min(unjudgedFrom, firstUnjudged);
      lastUnjudged = Math.max(lastUnjudged, kept.ids().last());
    }
    return kept;
  }

  private void freeUnwanted(List<Replaced> versions, LongPredicate stillKept) {
    long[] inDoubt =
        versions.stream()
            .mapToLong(Replaced::tid)
            .filter(replica.time().keeping()::mayKeep)
            .filter(stillKept.negate())
            .distinct()
            .toArray();
    IdSet kept = inDoubt.length == 0 ? new IdSet() : askLedger(inDoubt).ids();
    List<Replaced> unwanted =
        versions.stream()
            .filter(
                version ->
                    (!stillKept.test(version.tid()) && !kept.contains(version.tid()))
                        || replica.reclaimed().contains(version.id()))
            .toList();
    if (!unwanted.isEmpty()) {
      if (RowRoom.forFreeing(replica) <= 0) {
        throw new Unavailable("the disk has no room to remove rows");
      }
      queue.remove(unwanted);
      free.accept(unwanted, reviewedThroughMs);
    }
  }
}
