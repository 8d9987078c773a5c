package winnow.collector.explain;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import winnow.collector.explain.Questions.Facts;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.LastDrop;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.ExplainCalls;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.StoreCalls;
import winnow.replica.Replica;

/**
 * A dry run over the queued candidates, due or not. Each is found reachable, or is counted under
 * the top that was last cut off above it, or makes the preview incomplete.
 *
 * <p>It takes no snapshot. A walk up that a move may have misled is made again, and what is moved
 * or released behind a walk down is found in the queues afterwards. An object that several subtrees
 * share counts for one of them.
 */
final class Previewer {
  private static final int CANDIDATES_AT_ONCE = 512;
  private static final int ROWS_AT_ONCE = 8_192;
  private static final int MOST_ROUNDS = 6;
  private static final int MOST_WALKS = 3;
  private static final long NOT_SOUGHT = -1;
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * Where a subtree begins.
   *
   * @param lastUse of the top and of what lies above it; a use further down keeps only a part
   */
  private record Top(Detachment how, long lastUse) {}

  private final Replica replica;
  private final ExplainReader reader;
  private final long beganAt;
  private final IdSet candidates = new IdSet();
  private final IdSet detached = new IdSet();

  /** Those of {@link #detached} that may have been reachable when the preview began. */
  private final IdSet detachedMeanwhile = new IdSet();

  /** As found in this round, whose candidates may have cut off what the last one found. */
  private IdSet reachable = IdSet.of(Ids.ROOT);

  /** A walk from each of these gave up. Another is tried only when more is known. */
  private final IdSet doubtful = new IdSet();

  /** Any other object that is found reclaimed may have gone since the queues were read. */
  private final IdSet goneWithTheirReferrers = new IdSet();

  /** Already part of a subtree. */
  private final IdSet listed = new IdSet();

  /** Part of a subtree that is too large to rule out a path from the root. */
  private final IdSet unfinished = new IdSet();

  private final List<Subtree> subtrees = new ArrayList<>();
  private final Set<Long> countedSweeps = new HashSet<>();
  private boolean complete = true;

  /** The candidates that were queued through this position have been taken. */
  private long gatheredAt;

  /** Whether an object that was counted in this round may have lost a referent since then. */
  private boolean stirred;

  /** Whether an object may have been reclaimed since then, before its referents were read. */
  private boolean metTheDead;

  private Previewer(Replica replica, ExplainReader reader) {
    this.replica = replica;
    this.reader = reader;
    beganAt = reader.position();
  }

  static ExplainCalls.Pending preview(
      Replica replica, CollectorTuning.Paging paging, ExplainCalls.Preview question) {
    ExplainReader reader =
        new ExplainReader(
            replica, paging, question.need(), replica.loop().millis() + ExplainCalls.PREVIEW_MS);
    Previewer previewer = new Previewer(replica, reader);
    previewer.runRounds(question);
    previewer.subtrees.removeIf(
        subtree -> subtree.detachedBy() != 0 && subtree.detachedBy() <= question.since());
    previewer.checkParentsOfTheLargest();
    return new ExplainCalls.Pending(
        previewer.subtrees, previewer.complete && !reader.isOutOfTime());
  }

  /** Each round takes the candidates that were queued during the one before. */
  private void runRounds(ExplainCalls.Preview question) {
    for (int round = 1; round <= MOST_ROUNDS && !reader.isOutOfTime(); round++) {
      stirred = false;
      IdSet fresh = gather(question, round == 1);
      if (round > 2) {
        fresh = thatLostAReference(fresh);
      }
      reachable = IdSet.of(Ids.ROOT);
      for (IdSet rest = fresh.copy(); !rest.isEmpty() && !reader.isOutOfTime(); ) {
        examine(rest.take(CANDIDATES_AT_ONCE).without(listed));
      }
      fresh.without(reachable).forEach(this::reconsider);
      if (!complete || (round > 1 && !stirred && !metTheDead)) {
        return;
      }
    }
    complete = false;
  }

  /** Later rounds only look for what moved behind a walk, which a new unlinked object did not. */
  private IdSet thatLostAReference(IdSet ids) {
    return having(
        ids,
        row ->
            !row.isPresent()
                || row.drop().parent() != LastDrop.NO_PARENT
                || row.drop().forgottenThrough() > 0);
  }

  /** Empties {@code ids}. */
  private IdSet having(IdSet ids, Predicate<Facts> test) {
    reader.forgetPrefetched();
    IdSet found = new IdSet();
    while (!ids.isEmpty()) {
      reader.load(ids.take(ROWS_AT_ONCE)).stream().filter(test).forEach(row -> found.add(row.id()));
    }
    return found;
  }

  /** The queues are read last, and late enough to hold whatever has been released meanwhile. */
  private IdSet gather(ExplainCalls.Preview question, boolean isFirst) {
    int limit = Math.ceilDiv(question.limit(), replica.partitions());
    long since = Math.max(question.since(), gatheredAt);
    List<Questions.Referents> unreleased =
        reader.askAll(
            at -> new Questions.Unreleased(at, reader.newestRead(), question.since(), limit));
    IdSet held = new IdSet();
    unreleased.forEach(share -> held.addAll(share.ids()));
    goneWithTheirReferrers.addAll(having(held, row -> !row.isPresent()));
    long need = unreleased.stream().mapToLong(Questions.Referents::position).max().orElseThrow();
    List<Questions.Candidates> queued =
        reader.askAll(at -> new Questions.Queued(at, need, since, limit, question.sets()));
    gatheredAt = need;
    reader.advanceTo(need);
    IdSet fresh = new IdSet();
    unreleased.forEach(share -> take(share.ids().without(candidates), share.all(), fresh));
    queued.forEach(share -> take(share.ids(), share.all(), fresh));
    if (metTheDead) {
      metTheDead = false;
      // What it held waits under its own last use, which may be long before the last round.
      reader
          .askAll(at -> new Questions.Queued(at, need, question.since(), limit, List.of()))
          .forEach(share -> take(share.ids().without(candidates), share.all(), fresh));
    }
    for (int at = 0; at < question.sets().size(); at++) {
      ExplainCalls.CountedSet set = question.sets().get(at);
      // A walk is exact. A sweep's count ages, and leaves out some of what sets share.
      if (set.objects() > question.limit()) {
        IdSet members = new IdSet();
        for (Questions.Candidates share : queued) {
          members.addAll(share.inSets().get(at));
        }
        if (isFirst) {
          CountedSets.asSubtree(set, members, reader)
              .ifPresent(
                  subtree -> {
                    subtrees.add(subtree);
                    countedSweeps.add(set.sweep());
                  });
        }
        if (countedSweeps.contains(set.sweep())) {
          listed.addAll(members);
        }
      }
    }
    return fresh;
  }

  private void take(IdSet ids, boolean all, IdSet fresh) {
    fresh.addAll(ids);
    candidates.addAll(ids);
    complete &= all;
  }

  /** Sorts the subtrees, and finds out which of the largest could be linked where they were. */
  private void checkParentsOfTheLargest() {
    subtrees.sort(Comparator.comparingLong(Subtree::objects).reversed());
    subtrees
        .subList(0, Math.min(subtrees.size(), ExplainCalls.MOST_SUBTREES))
        .replaceAll(
            subtree ->
                unfinished.contains(subtree.top())
                    ? subtree
                    : new Subtree(
                        subtree.detachment().judgingParent(id -> classify(id, detached).fate()),
                        subtree.objects(),
                        subtree.bytes(),
                        subtree.lastUse(),
                        subtree.counted()));
  }

  private void examine(IdSet batch) {
    reader.forgetPrefetched();
    reader.prefetch(batch, row -> new long[] {row.lead()});
    List<PathToRoot> orphans = new ArrayList<>();
    IdSet tops = new IdSet();
    for (long candidate : batch.toArray()) {
      if (!detached.contains(candidate) && !doubtful.contains(candidate)) {
        PathToRoot ascent = classify(candidate, new IdSet());
        if (ascent.fate() == Fate.DETACHED && !mayHaveMovedInside(ascent)) {
          orphans.add(ascent);
          tops.add(ascent.top());
        }
      }
    }
    reader.prefetch(tops, Facts::referents);
    // What an older orphan shares with a newer one was detached by the newer.
    orphans.sort(
        Comparator.comparingLong((PathToRoot each) -> each.detachment().commit()).reversed());
    orphans.forEach(ascent -> countBelow(ascent, new IdSet()));
  }

  /** Such a candidate is left until the subtree that it may belong to has been counted. */
  private boolean mayHaveMovedInside(PathToRoot ascent) {
    Detachment how = ascent.detachment();
    return how.cause() == Cause.DROPPED
        && ascent.objects() > 1
        && classify(how.parent(), detached).fate() == Fate.DETACHED;
  }

  /** For a candidate that was too far from an answer, or that lies below no top so far. */
  private void reconsider(long candidate) {
    if (listed.contains(candidate)) {
      return;
    }
    if (unfinished.contains(candidate) || reader.isOutOfTime()) {
      complete = false;
      return;
    }
    PathToRoot ascent = classify(candidate, listed);
    if (ascent.fate() == Fate.DETACHED) {
      countBelow(ascent, listed);
    } else if (ascent.fate() == Fate.UNDECIDED) {
      unfinished.addAll(ascent.found());
      Top top = topOf(ascent, listed);
      subtrees.add(new Subtree(top.how(), ascent.objects(), ascent.bytes(), top.lastUse(), false));
    }
  }

  private Top topOf(PathToRoot ascent, IdSet notToEnter) {
    PathToRoot fromTop =
        ascent.path().length == 1
            ? ascent
            : PathToRoot.from(ascent.top(), reader, reachable, notToEnter);
    return new Top(ascent.detachment(), fromTop.lastUse());
  }

  private void countBelow(PathToRoot ascent, IdSet notToEnter) {
    if (!listed.contains(ascent.top())) {
      Queue<Top> tops = new ArrayDeque<>(List.of(topOf(ascent, notToEnter)));
      while (!tops.isEmpty()) {
        tops.addAll(new Count(tops.remove()).run());
      }
    }
  }

  /** A walk down from one top, which takes each referent that the root does not reach. */
  private final class Count {
    private final Top top;
    private final IdSet edge;
    private final IdSet members = new IdSet();
    private long bytes;

    /** Too many referrers to judge yet. */
    private IdSet postponed = new IdSet();

    private boolean undecided;

    /** When the top, which is met first, lost its parent; 0 if it never had one. */
    private long cutAt;

    /** Cut off by themselves. Each is a top too, unless it only moved inside. */
    private final List<Facts> otherTops = new ArrayList<>();

    private final IdSet setAside = new IdSet();

    /** When the top's former parent was cut off. It is sought when it is first needed. */
    private long cutAboveAt = NOT_SOUGHT;

    Count(Top top) {
      this.top = top;
      edge = IdSet.of(top.how().top()).without(listed);
    }

    /** Returns the other tops that it met. */
    List<Top> run() {
      while (!edge.isEmpty() && !reader.isOutOfTime()) {
        IdSet batch = edge.take(ROWS_AT_ONCE).without(listed).without(setAside);
        orphansAmong(batch).forEach(this::meet);
        postponed.addAll(batch.and(doubtful).without(detached));
        if (edge.isEmpty()) {
          takeThoseThatMovedInside();
          judgeThePostponed();
        }
      }
      if (!members.isEmpty()) {
        boolean whole = edge.isEmpty() && !undecided;
        subtrees.add(new Subtree(top.how(), members.size(), bytes, top.lastUse(), whole));
      }
      return otherTops.stream()
          .map(row -> new Top(detachmentOf(row), Math.max(top.lastUse(), row.used())))
          .toList();
    }

    private Detachment detachmentOf(Facts row) {
      LastDrop drop = row.drop();
      var how =
          new Detachment(
              Cause.DROPPED, row.id(), drop.byParent().referrer(), drop.byParent().commit());
      boolean inDoubt =
          drop.byChild()
              && (drop.forgottenThrough() > how.commit()
                  || !classify(row.id(), new IdSet()).found().contains(drop.parent()));
      return inDoubt ? how.byAnUnknownCommit() : how;
    }

    /** Whether the top was cut off among objects that were orphans by the time of this drop. */
    private boolean isNoOlderThanTheDetachAbove(LastDrop.Link drop) {
      if (cutAboveAt == NOT_SOUGHT) {
        cutAboveAt =
            cutAt == 0 ? NEVER : droppedAt(classify(top.how().parent(), new IdSet()).detachment());
      }
      return drop.commit() >= cutAboveAt
          && classify(drop.referrer(), detached).fate() == Fate.REACHABLE;
    }

    private void meet(Facts row) {
      LastDrop.Link drop = row.drop().byParent();
      if (row.id() == top.how().top() && top.how().cause() == Cause.DROPPED) {
        cutAt = drop.commit();
      }
      if (row.id() != top.how().top()
          && candidates.contains(row.id())
          && drop.referrer() != LastDrop.NO_PARENT
          && (drop.commit() >= cutAt || isNoOlderThanTheDetachAbove(drop))) {
        otherTops.add(row);
        setAside.add(row.id());
      } else {
        add(row);
      }
    }

    private void add(Facts row) {
      listed.add(row.id());
      members.add(row.id());
      bytes += row.size();
      stirred |= row.used() > gatheredAt;
      for (long[] page = row.referents();
          page.length > 0;
          page = reader.pageAfter(row.id(), false, page)) {
        Arrays.stream(page).filter(id -> !reachable.contains(id)).forEach(edge::add);
      }
    }

    private void takeThoseThatMovedInside() {
      for (boolean more = true; more; ) {
        List<Facts> moved =
            otherTops.stream()
                .filter(row -> members.contains(row.drop().byParent().referrer()))
                .toList();
        moved.forEach(this::add);
        more = otherTops.removeIf(row -> members.contains(row.id()));
      }
    }

    /** A hub is easier to judge now that its referrers here are known to be detached. */
    private void judgeThePostponed() {
      for (long id : postponed.toArray()) {
        Fate fate = classify(id, detached).fate();
        undecided |= fate == Fate.UNDECIDED;
        if (fate == Fate.DETACHED) {
          edge.add(id);
        }
      }
      postponed = new IdSet();
    }
  }

  /** The top's row has the drop also if it is not known to be the one that left it an orphan. */
  private long droppedAt(Detachment how) {
    return how.cause() == Cause.DROPPED
        ? reader.load(IdSet.of(how.top())).getFirst().drop().byParent().commit()
        : NEVER;
  }

  private List<Facts> orphansAmong(IdSet ids) {
    List<Facts> read = reader.load(ids);
    metTheDead |=
        read.stream()
            .anyMatch(
                row ->
                    row.state() == StoreCalls.State.RECLAIMED
                        && !goneWithTheirReferrers.contains(row.id()));
    List<Facts> rows = read.stream().filter(Facts::isPresent).toList();
    IdSet shared = new IdSet();
    for (Facts row : rows) {
      boolean whole = !reader.mayGoOn(row.referrers());
      if (whole
          && row.drop().commit() <= beganAt
          && Arrays.stream(row.referrers()).allMatch(detached::contains)
          && followsFrom(row.referrers(), row.used())) {
        detached.add(row.id());
        if (anyDetachedMeanwhile(row.referrers())) {
          detachedMeanwhile.add(row.id());
        }
      } else if (!detached.contains(row.id()) && !doubtful.contains(row.id())) {
        shared.add(row.id());
      }
    }
    reader.prefetch(shared, row -> new long[] {row.lead()});
    shared.forEach(id -> classify(id, detached));
    return rows.stream().filter(row -> detached.contains(row.id())).toList();
  }

  /**
   * Whether an object whose only holders were each found detached was an orphan too. They must have
   * been so at one moment, at which they held it: any of them may have been linked again since.
   */
  private boolean followsFrom(long[] holders, long lastUse) {
    return holders.length == 0
        || (lastUse <= beganAt && (holders.length == 1 || !anyDetachedMeanwhile(holders)));
  }

  private boolean anyDetachedMeanwhile(long[] ids) {
    return Arrays.stream(ids).anyMatch(detachedMeanwhile::contains);
  }

  private PathToRoot classify(long id, IdSet notToEnter) {
    replica.loop().giveWay();
    PathToRoot ascent = PathToRoot.from(id, reader, reachable, notToEnter);
    long readAt = notToEnter.isEmpty() ? reader.position() : beganAt;
    if (ascent.fate() == Fate.DETACHED
        && (ascent.steadySince() > readAt
            || ascent.usedMeanwhile().contains(id)
            || !followsFrom(ascent.notEntered(), ascent.lastUse()))) {
      PathToRoot again = walkUntilSteady(id, ascent);
      note(id, again);
      return again.fate() == Fate.DETACHED && !notToEnter.isEmpty() ? ascent : again;
    }
    note(id, ascent);
    return ascent;
  }

  /** It trusts no earlier verdict of detached, since that object may have been linked since. */
  private PathToRoot walkUntilSteady(long id, PathToRoot first) {
    PathToRoot ascent = first;
    for (int walks = 1; walks < MOST_WALKS; walks++) {
      reader.advanceTo(Math.max(ascent.steadySince(), ascent.lastUse()));
      ascent = PathToRoot.from(id, reader, reachable, new IdSet());
      if (ascent.fate() != Fate.DETACHED || ascent.steadySince() <= reader.position()) {
        return ascent;
      }
    }
    ascent.doubt();
    return ascent;
  }

  private void note(long id, PathToRoot ascent) {
    if (ascent.fate() == Fate.REACHABLE) {
      Arrays.stream(ascent.path()).forEach(reachable::add);
    } else if (ascent.fate() == Fate.DETACHED) {
      detached.addAll(ascent.found().without(ascent.usedMeanwhile()));
      detached.add(id);
      if (ascent.steadySince() > beganAt || anyDetachedMeanwhile(ascent.notEntered())) {
        detachedMeanwhile.addAll(ascent.found());
      }
    } else {
      doubtful.add(id);
    }
  }
}
