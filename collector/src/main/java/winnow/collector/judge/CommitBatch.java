package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Judges the next small commits, for one verdict.
 *
 * <p>They must be judged in order, but hardly ever depend on each other. So each is first rehearsed
 * by itself, all side by side, which fetches their rows in a few shared round trips. The real pass
 * then seldom has to wait. A rehearsal that runs out of {@link SearchMemory} just ends.
 *
 * <p>Where commits do depend on each other, rehearsals fetch the wrong rows. Take a document in two
 * folders, which two commits drop: neither orphans it by itself. So whenever the real pass has
 * waited often, the next commits are rehearsed again, from its decisions and the {@link Guesses} of
 * the commits between.
 */
final class CommitBatch {
  private static final int COMMITS_A_TURN = 64;
  private static final int LOOKS_A_TURN = 4_096;

  /** A commit that gives so many objects yet another rank has walked a long way again. */
  private static final int LONG_WAY = 32;

  /** So many round trips of the real pass pay for rehearsing so many commits again. */
  private static final int WAITS_BEFORE_REHEARSING = 8;

  private static final int COMMITS_REHEARSED_AGAIN = 256;

  /** Their memory, which also bounds the processor time that they take. */
  private static final int ROWS_REHEARSED_AGAIN = 8 * COMMITS_REHEARSED_AGAIN;

  /** Rehearsals that run side by side, up to a TID or until the batch holds so many rows. */
  private record Stage(long through, Pass.Premise premise, long mostRows) {}

  private final SearchContext context;
  private final Loop loop;
  private final Judged before;
  private final BatchRows rows;
  private final Agenda agenda;
  private final SearchMemory.Share realLooks = SearchMemory.unshared();
  private final List<JudgeRecord.Pin> pins;
  private final Pass real;
  private final Guesses guesses = new Guesses();
  private final List<JudgeRecord.Size> sizes = new ArrayList<>();

  /** Commits whose rehearsal was too large, perhaps only for not knowing of the earlier ones. */
  private final IdSet seemLarge = new IdSet();

  private long reachable;
  private boolean repeatsItself;

  /** In a fiber. The context's lens is at the last commit that the batch may take. */
  CommitBatch(SearchContext context, Judged before) {
    this.context = context;
    this.before = before;
    loop = context.replica().loop();
    rows = new BatchRows(context, before.through());
    agenda = rows.listEvents();
    pins = before.standingPins();
    pins.forEach(pin -> agenda.lookAt(pin.paste(), pin.id()));
    real = new Pass(context, rows, agenda, Pass.Premise.NOTHING, pins, realLooks);
    reachable = before.reachable();
  }

  /** The commit after the batch if that must be judged by itself, or 0. */
  long large() {
    return agenda.large();
  }

  /** The last commit that it has listed, which may be a large one. */
  long end() {
    return Math.max(agenda.through(), agenda.large());
  }

  /** Its rows, as a share of those at which it stops rehearsing. */
  double fullness() {
    return (double) rows.weight() / mostRehearsed();
  }

  /** Its commits would then fetch their rows one after another. */
  boolean isTooFullToRehearse() {
    return holdsMoreThan(1) && agenda.commitsThrough(agenda.through()).size() > COMMITS_A_TURN;
  }

  /** If it ended for walking the same ways again and again: how many ranks it gave in vain. */
  long overturned() {
    return repeatsItself ? real.changedAgain() : 0;
  }

  boolean orphansInUse() {
    return agenda.orphansInUse();
  }

  /** In a fiber. */
  JudgeRecord.Verdict judge(long name) {
    rehearse(new Stage(agenda.through(), Pass.Premise.NOTHING, mostRehearsed()), mostRehearsed());
    long rehearsedAt = rows.roundTrips();
    long turnBegan = 0;
    for (int commits = 1; real.next(agenda.through()) != 0; commits++) {
      if (rows.roundTrips() - rehearsedAt >= WAITS_BEFORE_REHEARSING && !repeatsItself) {
        rehearseAgain();
        rehearsedAt = rows.roundTrips();
      }
      judgeNext(real.next(agenda.through()));
      if (commits % COMMITS_A_TURN == 0 || realLooks.used() - turnBegan > LOOKS_A_TURN) {
        loop.giveWay();
        turnBegan = realLooks.used();
      }
    }
    reachable += agenda.takeCreatedThrough(agenda.through());
    return verdict(name);
  }

  /** It takes only a part of the room that the batch has left, so the real pass gets to use it. */
  private void rehearseAgain() {
    List<Long> next =
        agenda.commitsThrough(agenda.through()).keySet().stream()
            .limit(COMMITS_REHEARSED_AGAIN)
            .toList();
    long room = Math.clamp((2 * mostRehearsed() - rows.weight()) / 4, 0, ROWS_REHEARSED_AGAIN);
    Pass.Premise premise = guesses.take(next.getFirst(), next.getLast(), real.changed());
    rehearse(new Stage(next.getLast(), premise, rows.weight() + room), room);
    context.replica().counters().get("commits_rehearsed_again").add(next.size());
  }

  private void rehearse(Stage stage, long rowsOfMemory) {
    List<Promise<Boolean>> rehearsals = new ArrayList<>();
    Map<Long, LongSet> listed = agenda.commitsThrough(stage.through());
    SearchMemory memory = new SearchMemory(rowsOfMemory, listed.size());
    listed.forEach(
        (tid, ids) -> {
          if (!seemLarge.contains(tid)) {
            rehearsals.add(loop.fork(() -> rehearse(stage, tid, ids, memory.share())));
          }
        });
    Promise.awaitAll(rehearsals);
  }

  /** It goes on to the later commits that this one bears on. */
  private boolean rehearse(Stage stage, long tid, LongSet ids, SearchMemory.Share memory) {
    Agenda own = new Agenda(stage.through());
    ids.forEach(id -> own.lookAt(tid, id));
    Pass pass = new Pass(context, rows, own, stage.premise(), pins, memory);
    for (long next;
        (next = pass.next(stage.through())) != 0 && rows.weight() <= stage.mostRows(); ) {
      try {
        long listed = own.everListed();
        guesses.add(pass.judgeNext().graph());
        memory.take(own.everListed() - listed);
      } catch (TooLarge e) {
        if (memory.isSpent()) {
          context.replica().counters().get("rehearsals_cut_short").increment();
        } else {
          seemLarge.add(next);
        }
        break;
      }
    }
    return true;
  }

  private void judgeNext(long tid) {
    if (repeatsItself) {
      // Only a large commit gets a Lookahead.
      agenda.endBeforeLarge(tid);
      return;
    }
    try {
      long earlier = real.changedAgain();
      SmallCommit commit = seemLarge.contains(tid) ? real.judgeNextBriefly() : real.judgeNext();
      long again = real.changedAgain();
      repeatsItself = again - earlier >= LONG_WAY && again > context.limits().quickRows();
      if (!commit.isConsistent()) {
        throw new Inconsistent(tid);
      }
      reachable += agenda.takeCreatedThrough(tid - 1);
      if (commit.orphans() > 0) {
        sizes.add(new JudgeRecord.Size(tid, commit.orphans(), reachable));
      }
      reachable += commit.returned() - commit.orphans();
      if (holdsMoreThan(2)) {
        agenda.endAt(tid);
      }
    } catch (TooLarge e) {
      agenda.endBeforeLarge(tid);
    }
  }

  private boolean holdsMoreThan(int times) {
    return rows.weight() > times * mostRehearsed();
  }

  /**
   * With many partitions, most of a batch's time is for its calls, however few rows each brings.
   */
  private long mostRehearsed() {
    return (context.replica().partitions() > BatchSpan.FEW_PARTITIONS ? 2L : 1L)
        * context.limits().quickRows();
  }

  private JudgeRecord.Verdict verdict(long name) {
    record Group(long commit, long top) {}
    Map<Group, IdSet> groups =
        new TreeMap<>(Comparator.comparingLong(Group::commit).thenComparingLong(Group::top));
    IdSet revived = new IdSet();
    List<CollectorRecord.Lowered> lines = new ArrayList<>();
    real.changed()
        .forEach(
            (id, now) -> {
              Standing was = Standing.of(rows.get(id).orElseThrow());
              if (now.revived()) {
                revived.add(id);
              }
              if (now.revived()
                  || now.support() != was.support()
                  || !now.rank().equals(was.rank())) {
                lines.add(new CollectorRecord.Lowered(id, now.rank(), now.support()));
              }
              if (now.mark() > 0) {
                groups.computeIfAbsent(new Group(now.mark(), now.top()), _ -> new IdSet()).add(id);
              }
            });
    List<JudgeRecord.Orphans> orphans = new ArrayList<>();
    groups.forEach(
        (group, ids) -> orphans.add(new JudgeRecord.Orphans(group.commit(), group.top(), ids)));
    return new JudgeRecord.Verdict(
        before.name(),
        new Judged(name, agenda.through(), reachable, pins),
        0,
        sizes,
        orphans,
        revived,
        lines);
  }
}
