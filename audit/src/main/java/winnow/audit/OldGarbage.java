package winnow.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.message.BuildCalls;
import winnow.model.message.LimitCalls;
import winnow.replica.Cluster;

/**
 * The objects that were already unreachable at a build's base. The judge starts from their marks.
 *
 * <p>Nobody knows which commits detached them, so they count as one, at the base. They may be all
 * that is left of a much larger detach, so they are given the size which that could have had, and
 * wait under the sweep limit just as it would.
 *
 * <p>If only one commit can be waiting, what hangs from its question's tops keeps that commit. With
 * several, one's tops may reach another's orphans, and its approval would take those too.
 */
final class OldGarbage {
  /** Each group of tops costs a walk of its own. Past so many, one top stands for several. */
  private static final int MOST_GROUPS = 128;

  private final BuildCalls.Build build;
  private final Mark mark;
  private final long reachable;
  private final IdSet left;
  private final IdSet tops = new IdSet();
  private final List<Orphans> groups = new ArrayList<>();
  private final NavigableMap<Long, Size> sizes = new TreeMap<>();

  /** In a fiber: finds them with a new mark, which must read the stores as of the base. */
  OldGarbage(BuildCalls.Build build, LimitCalls.Terms terms, Mark mark) {
    this.build = build;
    this.mark = mark;
    reachable = mark.from(IdSet.of(Ids.ROOT));
    left = mark.unmarked();
    long all = reachable + left.size();
    Size mayHaveBeen = new Size(0, build.unjudged() ? all - 1 : 0, all);
    List<LimitCalls.Question> questions =
        terms.standing().stream().filter(question -> question.commit() <= build.base()).toList();
    for (LimitCalls.Question question : questions) {
      // Earlier releases did not note how many were reachable.
      long before = question.reachable() == 0 ? all : question.reachable();
      Size asked = new Size(question.commit(), question.mostObjects(), before);
      if (questions.size() == 1 && !build.unjudged()) {
        note(asked, takeBelow(question.commit(), question.tops()));
      }
      mayHaveBeen =
          new Size(
              0,
              Math.max(mayHaveBeen.objects(), asked.objects()),
              Math.min(mayHaveBeen.reachable(), before));
    }
    long commit = build.base();
    while (terms.approves(commit) || terms.question(commit).isPresent()) {
      commit--;
    }
    note(new Size(commit, mayHaveBeen.objects(), mayHaveBeen.reachable()), takeTheRest(commit));
  }

  /** How many objects the root reached at the base, itself included. */
  long reachable() {
    return reachable;
  }

  IdSet dangling() {
    return mark.missing();
  }

  /** In a fiber: marks and queues them. Only the first such verdict for a build counts. */
  void log(Cluster cluster, RandomGenerator random, AuditTuning tuning) {
    long attempt = random.nextLong(1, Long.MAX_VALUE);
    for (Orphans group : groups) {
      for (IdSet rest = group.ids().copy(); !rest.isEmpty(); ) {
        var some =
            new Orphans(group.commit(), group.top(), Mark.takePiece(rest, Integer.MAX_VALUE));
        cluster.submit(new JudgeRecord.Piece(attempt, some, new IdSet(), List.of()));
      }
    }
    var judged = new JudgeRecord.Judged(attempt, build.base(), reachable, List.of());
    cluster.submit(
        new JudgeRecord.Verdict(
            build.marker(),
            judged,
            attempt,
            List.copyOf(sizes.values()),
            List.of(),
            new IdSet(),
            List.of()));
    for (IdSet rest = tops.copy(); !rest.isEmpty(); ) {
      cluster.submit(new CollectorRecord.Suspect(rest.take(tuning.suspectIds())));
    }
  }

  /**
   * It begins with the objects that nothing refers to. The others hang from cycles. There it tries
   * the lowest id first, since ids rise with time and so parents tend to come before their
   * children.
   */
  private long takeTheRest(long commit) {
    long objects = takeBelow(commit, left.without(mark.referentsOf(left)));
    for (long round = 0, count = 1; !left.isEmpty(); count *= ++round < MOST_GROUPS ? 1 : 2) {
      objects += takeGroup(commit, left.take(Math.clamp(count, 1, Integer.MAX_VALUE)));
    }
    return objects;
  }

  /** Returns how many objects it has given to the commit. */
  private long takeBelow(long commit, IdSet someTops) {
    IdSet rest = someTops.and(left);
    int count = Math.clamp(Math.ceilDiv(rest.size(), MOST_GROUPS), 1, Integer.MAX_VALUE);
    long objects = 0;
    while (!rest.isEmpty()) {
      IdSet seeds = rest.take(count).and(left);
      objects += seeds.isEmpty() ? 0 : takeGroup(commit, seeds);
    }
    return objects;
  }

  private long takeGroup(long commit, IdSet seeds) {
    IdSet ids = mark.listFrom(seeds);
    left.removeAll(ids);
    tops.addAll(seeds);
    groups.add(new Orphans(commit, seeds.next(0), ids));
    return ids.size();
  }

  private void note(Size least, long found) {
    if (found > 0) {
      long objects = Math.max(found, least.objects());
      sizes.put(least.commit(), new Size(least.commit(), objects, least.reachable()));
    }
  }
}
