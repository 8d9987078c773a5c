package winnow.collector.judge;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.judge.JudgeCalls.Trust;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.Descent;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.collector.search.spread.DistributedWalk;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/**
 * Judges the next commit by itself, however much it detaches or links again. It holds only bitmaps,
 * and long walks are spread over the collectors.
 *
 * <p>A {@link Search} finds only true orphans, but may miss some, or keep an object by one that it
 * later finds. So what it finds is logged as pieces, which hides it from later searches, and every
 * object that it referred to is checked for an unmarked support. That repeats until all have one.
 *
 * <p>{@link Tactics} chooses how each search goes about it.
 *
 * <p>A failed call is repeated alone. The workers keep what they have walked until the verdict is
 * logged, so the next attempt, by this judge or another, adopts that and reads only the rest.
 */
final class LargeCommit {
  private static final Logger LOG = LoggerFactory.getLogger(LargeCommit.class);

  /** With more objects in doubt, all are searched from together, and one stands for them. */
  private static final int MOST_TOPS = 256;

  /** Every portion needs every partition. With more, a busy one would answer them all too late. */
  private static final int CHECKERS = 8;

  private static final long NO_TOP = -1;

  /**
   * Objects that are searched from together.
   *
   * @param unseated those that are taken to have lost their supports
   * @param doubtful those whose supports have yet to be checked
   * @param border what the orphans of its last search refer to. Only their fall can unseat these
   * @param found those orphans, until they are logged
   */
  private record Group(
      long top, IdSet unseated, IdSet doubtful, IdSet border, IdSet found, Tactics tactics) {}

  private final SearchContext base;
  private final Replica replica;
  private final Verdicts verdicts;
  private final long tid;
  private final long attempt;
  private final LineLog ranks;
  private final PieceLog pieces;
  private final IdSet lost = new IdSet();
  private final List<DistributedWalk> walks = new ArrayList<>();
  private IdSet tops = new IdSet();

  private @Nullable Search searching;

  /** The context's lens is at the commit, and every commit before it has been judged. */
  LargeCommit(SearchContext context, Verdicts verdicts) {
    this.verdicts = verdicts;
    replica = context.replica();
    tid = context.view().lens().asOf();
    attempt = verdicts.newName();
    ranks = new LineLog(verdicts, attempt, context.limits().paging().recordIds());
    base = context.loggingTo(ranks);
    pieces = new PieceLog(base);
  }

  /** How many living objects it has given a new rank or support. */
  long newRanks() {
    return ranks.logged();
  }

  /** In a fiber: the objects that a search would begin from. It logs nothing. */
  IdSet unseatedByTheCommit() {
    return unseatedBy(touched());
  }

  private IdSet unseatedBy(JudgeCalls.Touched touched) {
    IdSet doubtful = touched.doubtful();
    verdicts.last().pins().stream()
        .filter(pin -> pin.paste() == tid)
        .forEach(pin -> doubtful.add(pin.id()));
    return unseated(doubtful, Trust.NONE);
  }

  long tid() {
    return tid;
  }

  /** Some of the objects that it began from. It may be called at any time. */
  IdSet tops() {
    return tops;
  }

  /** About how many orphans it has found so far. It may be called at any time. */
  long progress() {
    return lost.size() + (searching == null ? 0 : searching.progress());
  }

  /** In a fiber: returns the verdict once it has counted. */
  JudgeRecord.Verdict judge() {
    boolean judged = false;
    try {
      JudgeRecord.Verdict verdict = decide();
      verdicts.add(verdict);
      judged = true;
      return verdict;
    } finally {
      for (DistributedWalk walk : walks) {
        walk.dismiss(!judged);
      }
    }
  }

  private JudgeRecord.Verdict decide() {
    verdicts.addLines(attempt, List.of());
    Judged before = verdicts.last();
    JudgeCalls.Touched touched = touched();
    IdSet unseated = unseatedBy(touched);
    tops = unseated.copy().take(MOST_TOPS);
    settleEach(lowestFirst(unseated));
    long everLost = lost.size();
    IdSet revived = revive(lost.isEmpty() ? touched.linkers() : touched().linkers());
    settle(revived);
    if (lost.size() > everLost) {
      throw new Inconsistent(tid);
    }
    long orphans = everLost - lost.and(revived).size();
    long reachable = before.reachable() + touched.created() - everLost + revived.size();
    return new JudgeRecord.Verdict(
        verdicts.last().name(),
        before.advanced(verdicts.newName(), tid, reachable),
        attempt,
        orphans == 0 ? List.of() : List.of(new JudgeRecord.Size(tid, orphans, before.reachable())),
        List.of(),
        new IdSet(),
        List.of());
  }

  /** With parent pointers, a climb from inside a set takes all of it. Its top ranks lowest. */
  private List<IdSet> lowestFirst(IdSet ids) {
    return ids.size() <= MOST_TOPS
        ? Search.byRank(living(), ids).stream().map(IdSet::of).toList()
        : List.of(ids);
  }

  private void settle(IdSet ids) {
    settleEach(List.of(ids));
  }

  /** Marks those of the objects that are orphans, with all that falls with them. */
  private void settleEach(List<IdSet> groups) {
    Deque<Group> waiting = new ArrayDeque<>();
    groups.forEach(
        ids ->
            waiting.add(
                new Group(
                    NO_TOP,
                    new IdSet(),
                    ids,
                    new IdSet(),
                    new IdSet(),
                    new Tactics(this::living, ranks))));
    while (!waiting.isEmpty()) {
      List<Group> searched = searchSome(waiting);
      ranks.flush();
      searched.forEach(
          group -> pieces.add(group.found(), ids -> piece(group.top(), ids, new IdSet())));
      pieces.flush();
      searched.reversed().forEach(waiting::addFirst);
    }
  }

  /** A wait for the log takes far longer than a small search, so small groups share one. */
  private List<Group> searchSome(Deque<Group> waiting) {
    List<Group> searched = new ArrayList<>();
    IdSet unlogged = new IdSet();
    for (long held = 0; !waiting.isEmpty() && held < base.limits().quickRows(); ) {
      Group next = waiting.remove();
      IdSet doubtful = unseated(next.doubtful().without(unlogged), Trust.NONE);
      if (next.unseated().size() <= base.limits().sweepCandidates()) {
        // So few are cheap to check, and a climb would lower the paths of those that are seated.
        next.border().addAll(next.unseated().take(Integer.MAX_VALUE));
      }
      doubtful.addAll(unseated(next.border().without(unlogged), Trust.ALL_BUT_THE_PIECES));
      doubtful.addAll(next.unseated().without(unlogged));
      if (!doubtful.isEmpty()) {
        Group group = search(next, doubtful, unlogged);
        searched.add(group);
        held +=
            group.found().size()
                + group.unseated().size()
                + group.doubtful().size()
                + group.border().size();
        if (held < base.limits().quickRows()) {
          unlogged.addAll(group.found());
        }
      }
    }
    return searched;
  }

  private Group search(Group group, IdSet doubtful, IdSet unlogged) {
    Search search = new Search(living(), unlogged, pieces.fingerprint());
    searching = search;
    IdSet reseated = run(search, () -> group.tactics().search(search, doubtful));
    // A copy of 50 million scattered ids would take over 100 MB.
    IdSet unseated = search.unseated();
    IdSet border = search.border().without(unseated);
    IdSet found = unlogged.isEmpty() ? search.members() : search.members().without(unlogged);
    long named = group.top() == NO_TOP ? found.and(doubtful).next(0) : group.top();
    searching = null;
    lost.addAll(found);
    return new Group(
        named, unseated, doubtful.without(found).without(reseated), border, found, group.tactics());
  }

  /** Unmarks all that the unmarked ones among the new referrers of marked objects reach. */
  private IdSet revive(IdSet linkers) {
    IdSet sources = unmarkedAmong(linkers);
    if (sources.isEmpty()) {
      return new IdSet();
    }
    IdSet entries = new Descent(living()).referentsOf(sources);
    // Once another attempt has dropped the pieces, a walk through the trash misses their orphans.
    Search search =
        new Search(context(Lens.Side.TRASH), new IdSet(), pieces.isEmpty() ? 0 : attempt);
    IdSet revived = run(search, () -> search.reach(entries));
    pieces.add(revived.copy(), piece -> piece(0, new IdSet(), piece));
    pieces.flush();
    return revived;
  }

  private <T> T run(Search search, Supplier<T> work) {
    try {
      return work.get();
    } finally {
      walks.addAll(search.endButForWalks());
    }
  }

  private IdSet unseated(IdSet ids, Trust trust) {
    long beganMs = replica.loop().millis();
    SearchContext living = living();
    var check = new SupportCheck(replica, base.copies(), living.view(), trust);
    IdSet unseated = new IdSet();
    new Portions<>(
            living,
            base.limits().condemnIds(),
            CHECKERS,
            some -> new JudgeCalls.Unseated(check.unseatedAmong(some)),
            (to, some) -> new JudgeCalls.FindUnseated(to, living.view(), some, trust))
        .run(
            ids,
            reply -> {
              unseated.addAll(reply.ids());
              return new IdSet();
            });
    if (ids.size() > base.limits().quickRows()) {
      LOG.info(
          "of {} objects, {} have lost their supports, which was checked in {} ms",
          ids.size(),
          unseated.size(),
          replica.loop().millis() - beganMs);
    }
    return unseated;
  }

  private IdSet unmarkedAmong(IdSet ids) {
    var check = new SupportCheck(replica, base.copies(), living().view(), Trust.NONE);
    IdSet unmarked = ids.copy();
    for (IdSet rest = ids.copy(); !rest.isEmpty(); ) {
      unmarked.removeAll(
          check.fallenAmong(
              Arrays.stream(rest.take(base.limits().condemnIds()).toArray())
                  .mapToObj(id -> new JudgeCalls.Resting(id, Rank.TOP))
                  .toList()));
    }
    return unmarked;
  }

  private JudgeCalls.Touched touched() {
    Viewpoint view = living().view();
    List<Promise<JudgeCalls.Touched>> replies = new ArrayList<>();
    for (int partition = 0; partition < replica.partitions(); partition++) {
      replies.add(base.copies().ask(new JudgeCalls.GetTouched(partition, view), view));
    }
    long created = 0;
    IdSet doubtful = new IdSet();
    IdSet linkers = new IdSet();
    for (JudgeCalls.Touched reply : Promise.awaitAll(replies)) {
      created += reply.created();
      doubtful.addAll(reply.doubtful());
      linkers.addAll(reply.linkers());
    }
    return new JudgeCalls.Touched(created, doubtful, linkers);
  }

  private JudgeRecord.Piece piece(long top, IdSet orphans, IdSet revived) {
    return new JudgeRecord.Piece(
        attempt, new JudgeRecord.Orphans(tid, top, orphans), revived, base.copies().asked());
  }

  private SearchContext living() {
    return context(Lens.Side.LIVING);
  }

  private SearchContext context(Lens.Side side) {
    Lens lens = new Lens(side, tid, pieces.isEmpty() ? 0 : attempt);
    return base.with(base.view().at(replica.position()).through(lens));
  }
}
