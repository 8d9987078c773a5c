package winnow.collector.explain;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import winnow.collector.explain.Questions.Facts;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.TrashWalk;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.message.ExplainCalls;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Explanation;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.LimitCalls.Allowance;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.runtime.ServedCall;

/**
 * Finds out why one object is kept, or when and why it went. In a fiber.
 *
 * <p>The mark says what detached the object, and a walk upward gives the path and the last use. If
 * the judge is behind, only that walk decides the fate.
 */
final class Explainer {
  private static final long MOST_TRIPS = 2_048;
  private static final long BYTES_A_ROW = 200;

  /** Most objects are reachable, and a short walk shows that without waiting for the judge. */
  private static final long FIRST_WALK_TRIPS = 64;

  private static final long JUDGE_PATIENCE_MS = 500;
  private static final long POLL_MS = 10;

  private final Replica replica;
  private final Index index;
  private final ReclaimHistory history;
  private final IndexClient copies;
  private final Supplier<Allowance> allowance;
  private final long id;
  private final long lastCommit;
  private final long beganMs;

  /** Whether the last walk used up its round trips. */
  private BooleanSupplier wasCutShort = () -> false;

  Explainer(
      Replica replica,
      Index index,
      ReclaimHistory history,
      IndexClient copies,
      Supplier<Allowance> allowance,
      ExplainCalls.Explain question) {
    this.replica = replica;
    this.index = index;
    this.history = history;
    this.copies = copies;
    this.allowance = allowance;
    id = question.id();
    lastCommit = question.lastCommit();
    replica.awaitPosition(question.need());
    beganMs = replica.loop().millis();
  }

  /** Waits until the commit is judged, or the deadline has passed. */
  static void awaitVerdict(Replica replica, Index index, long commit, long deadlineMs) {
    while (index.marks().judged().through() < commit && replica.loop().millis() < deadlineMs) {
      replica.loop().sleep(POLL_MS);
    }
  }

  Explanation explain() {
    boolean isBehind = judged() < lastCommit;
    Explanation first = walkInTurn(FIRST_WALK_TRIPS);
    boolean needsNoJudge = first.fate() == Fate.REACHABLE || first.fate() == Fate.ABSENT;
    if (!wasCutShort.getAsBoolean() && (needsNoJudge || !isBehind)) {
      return first;
    }
    ServedCall.discharge();
    awaitVerdict(replica, index, lastCommit, beganMs + JUDGE_PATIENCE_MS);
    return walkInTurn(MOST_TRIPS);
  }

  private Explanation walkInTurn(long mostTrips) {
    return replica.withMemory(
        MemoryUse.ANSWERS,
        mostTrips * ExplainReader.ROWS_A_TRIP * BYTES_A_ROW,
        () -> walk(mostTrips));
  }

  private Explanation walk(long mostTrips) {
    long trips = mostTrips;
    boolean mayRepeat = mostTrips == MOST_TRIPS;
    while (true) {
      long position = replica.position();
      long judged = judged();
      ExplainReader reader = new ExplainReader(replica, index.limits().paging(), position, trips);
      wasCutShort = () -> reader.tripsLeft() <= 0;
      PathToRoot ascent = PathToRoot.from(id, reader, new IdSet());
      if (replica.reclaimed().contains(id)) {
        return reclaimed();
      }
      if (ascent.fate() == Fate.REACHABLE) {
        return reachable(ascent.pathFrom(ascent.highest()));
      }
      Optional<Facts> own = ascent.start();
      if (ascent.fate() == Fate.DETACHED && own.isEmpty()) {
        return Explanation.absent(id);
      }
      // Rows are read at different moments, so a move during the walk can hide a path.
      boolean isWhole = ascent.fate() == Fate.DETACHED && ascent.lastUse() <= position;
      boolean isCurrent = judged >= lastCommit;
      if (own.isPresent()
          && !own.get().mark().isNone()
          && (isCurrent || (isWhole && ascent.lastUse() <= judged))) {
        return marked(own.get(), ascent, reader, isCurrent, mostTrips == MOST_TRIPS);
      }
      if (isWhole) {
        Optional<Detachment> cut = unjudgedCut(ascent, reader);
        if (cut.isEmpty()
            && judged < ascent.lastUse()
            && judged() >= ascent.lastUse()
            && mayRepeat) {
          // A verdict during the walk: the first rows had no mark yet, and the last no dates.
          mayRepeat = false;
          continue;
        }
        Detachment how = cut.orElse(Detachment.unknown(ascent.highest()));
        return new Explanation(Fate.DETACHED, ascent.pathFrom(how.top()), how, ascent.lastUse(), 0);
      }
      trips = reader.tripsLeft();
      if (trips <= 0 || ascent.fate() == Fate.UNDECIDED) {
        return own.isPresent() && isJudgedReachable()
            ? reachable(ascent.supports())
            : undecided(ascent);
      }
      replica.awaitPosition(ascent.lastUse());
    }
  }

  /** The verdict may have come during the walk. */
  private boolean isJudgedReachable() {
    Row row = index.row(id);
    return judged() >= lastCommit
        && row != null
        && index.marks().of(row).isNone()
        && index.marks().judged().moves().isEmpty();
  }

  private Explanation marked(
      Facts own, PathToRoot ascent, ExplainReader reader, boolean isCurrent, boolean isLastTry) {
    long commit = index.marks().knownCommit(own.mark().commit());
    LongPredicate isReachable =
        parent ->
            isCurrent
                ? !reader.unmarkedAmong(IdSet.of(parent)).isEmpty()
                : PathToRoot.from(parent, reader, ascent.found()).fate() == Fate.REACHABLE;
    Detachment how =
        ascent
            .top()
            .map(top -> top.detachment(commit, isReachable))
            .or(
                () ->
                    isLastTry && ascent.fate() == Fate.UNDECIDED
                        ? farTop(own, reader)
                            .map(
                                top ->
                                    top.detachment(
                                        commit, isReachable.and(_ -> leadsDown(top, ascent))))
                        : Optional.empty())
            .orElse(Detachment.unknown(ascent.highest(), commit));
    long lastUse = Math.max(ascent.lastUse(), own.mark().commit());
    long[] path = ascent.pathFrom(ascent.top().isPresent() ? how.top() : ascent.highest());
    return new Explanation(Fate.DETACHED, path, how, lastUse, 0)
        .markedBy(own.mark().commit(), keeper(own, ascent));
  }

  /** The mark names the top, also one that the walk has not come to. */
  private static Optional<Facts> farTop(Facts own, ExplainReader reader) {
    return reader.load(IdSet.of(own.mark().top())).stream()
        .filter(top -> top.mark().equals(own.mark()) && top.cause() != Cause.UNKNOWN)
        .findAny();
  }

  /** Whether a walk down from the top meets the walk up. It has as many round trips. */
  private boolean leadsDown(Facts top, PathToRoot ascent) {
    var view = new Viewpoint(replica.position(), 0, false, replica.time().clockMs());
    long[] trips = {0};
    LongPredicate goesOn = rows -> ++trips[0] + rows / ExplainReader.ROWS_A_TRIP < MOST_TRIPS;
    return TrashWalk.below(top.id(), copies, view, goesOn).intersects(ascent.found());
  }

  /** Another commit whose orphans reach the object and await approval, or 0. */
  private long keeper(Facts own, PathToRoot ascent) {
    List<Size> others =
        ascent.detaches().stream().filter(it -> it.commit() != own.mark().commit()).toList();
    return others.isEmpty()
        ? 0
        : others.stream()
            .filter(allowance.get()::waits)
            .mapToLong(Size::commit)
            .findFirst()
            .orElse(0);
  }

  private Explanation reachable(long[] path) {
    return new Explanation(Fate.REACHABLE, path, Detachment.unknown(path[0]), 0, 0);
  }

  /**
   * The last use of anything above the object detached it, if that took a reference from a parent
   * that the root reaches, and no reference on the way from the root is as new as that use.
   */
  private static Optional<Detachment> unjudgedCut(PathToRoot ascent, ExplainReader reader) {
    long commit = ascent.lastUse();
    Optional<Facts> top = ascent.lastDropped().filter(_ -> ascent.gainedBy() < commit);
    for (long parent : top.map(row -> row.unjudged().dropped()).orElse(new long[0])) {
      PathToRoot above = PathToRoot.from(parent, reader, ascent.found());
      if (above.fate() == Fate.REACHABLE && above.gainedBy() < commit) {
        return Optional.of(new Detachment(Cause.CUT_OFF, top.orElseThrow().id(), parent, commit));
      }
    }
    return Optional.empty();
  }

  private static Explanation undecided(PathToRoot ascent) {
    long top = ascent.highest();
    return new Explanation(
        Fate.UNDECIDED, ascent.pathFrom(top), Detachment.unknown(top), ascent.lastUse(), 0);
  }

  /** An object that overtook the judge may still have the mark of an earlier detach. */
  private Explanation reclaimed() {
    long at = history.reclaimedAt(id);
    Row row = index.row(id);
    long commit;
    if (row == null) {
      commit = history.detachedBy(id);
    } else {
      boolean isFinal = judged() >= lastCommit || (at != 0 && judged() >= at);
      commit = isFinal ? index.marks().knownCommit(index.marks().of(row).commit()) : 0;
    }
    return new Explanation(Fate.RECLAIMED, new long[0], Detachment.unknown(id, commit), 0, at);
  }

  private long judged() {
    return index.marks().judged().through();
  }
}
