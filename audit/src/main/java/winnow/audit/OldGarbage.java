package winnow.audit;

import static winnow.audit.DetachBatch.MOST_GROUPS;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LedgerRecord.AskApproval;
import winnow.model.message.BuildCalls;
import winnow.model.message.LimitCalls;
import winnow.model.message.LimitCalls.Question;
import winnow.replica.Cluster;
import winnow.runtime.Loop;

/**
 * The objects that were already unreachable at a build's base. The judge starts from their marks.
 *
 * <p>They keep their {@link FormerMarks}. Those that have none count as one made-up commit, at the
 * base. They may be all that is left of a much larger detach, so they are given the size which that
 * could have had, and wait under the sweep limit just as it would.
 *
 * <p>The ledger has only the tops and the count of a question from before cluster version 5. What
 * hangs from those tops is listed under that commit. That need not be all of its orphans, nor only
 * those, so the leader has paused reclaiming.
 */
final class OldGarbage implements FoundGarbage {
  private final BuildCalls.Build build;
  private final Mark mark;
  private final LimitCalls.Terms terms;
  private final FormerMarks former;
  private final List<AskApproval> moreTops = new ArrayList<>();
  private final IdSet madeUp = new IdSet();
  private final long reachable;
  private final long all;
  private final IdSet left;
  private final IdSet tops = new IdSet();
  private final ListMultimap<Long, Orphans> groups =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final NavigableMap<Long, Size> sizes = new TreeMap<>();

  /**
   * What the objects of no known commit count as under the limit, if that is less than they are.
   */
  private final Optional<Size> clearance;

  /** In a fiber: finds them with a new mark, which must read the stores as of the base. */
  OldGarbage(
      Cluster cluster,
      AuditTuning tuning,
      BuildCalls.Build build,
      LimitCalls.Terms terms,
      Mark mark) {
    this.build = build;
    this.terms = terms;
    this.mark = mark;
    reachable = mark.from(IdSet.of(Ids.ROOT));
    left = mark.unmarked();
    all = reachable + left.size();
    former = new FormerMarks(cluster, tuning, build, terms, left);
    former.detaches().forEach(this::keep);
    tops.addAll(former.overflow().tops());
    moreTops.addAll(former.questionsInMoves());
    List<Question> questions =
        terms.questions().stream()
            .filter(it -> it.commit() <= build.base() && !former.has(it.commit()))
            .toList();
    List<Question> standing = questions.stream().filter(this::stands).toList();
    if (!build.unjudged() && terms.forgotten().inDoubt().objects() == 0) {
      takeBelowQuestions(standing);
    }
    long unknown = build.base();
    while (terms.approves(unknown) || terms.question(unknown).isPresent() || former.has(unknown)) {
      unknown--;
    }
    madeUp.add(unknown);
    takeTheRest(unknown);

    if (build.unjudged()) {
      protect(unknown, questions);
    }
    clearance = standing.isEmpty() ? clearance(unknown) : Optional.empty();
    note(clearance.orElse(mayHaveBeen(unknown, standing)));
  }

  @Override
  public long reachable() {
    return reachable;
  }

  @Override
  public IdSet dangling() {
    return mark.missing();
  }

  /** In a fiber: marks and queues them. Only one owner's verdicts count. */
  @Override
  public void log(Cluster cluster, Loop loop, AuditTuning tuning) {
    long after = former.overflow().log(loop);
    long attempt = loop.random().nextLong(1, Long.MAX_VALUE);
    new Pieces(cluster, loop, attempt).log(sizes.keySet().stream().map(groups::get).toList());
    moreTops.forEach(ask -> cluster.askLedger(new LimitCalls.Ask(ask)));
    var judged = new JudgeRecord.Judged(attempt, build.base(), reachable, List.of());
    cluster.submit(
        new JudgeRecord.Verdict(
            after,
            judged,
            attempt,
            List.copyOf(sizes.values()),
            List.of(),
            new IdSet(),
            List.of(),
            former.ofBuild(madeUp)));
    clearance.ifPresent(
        size -> cluster.submit(new LedgerRecord.Recount(size.commit(), size.objects(), true)));
    for (IdSet rest = tops.copy(); !rest.isEmpty(); ) {
      cluster.submit(new CollectorRecord.Suspect(rest.take(tuning.suspectIds())));
    }
  }

  private void keep(DetachBatch.Detach detach) {
    long commit = detach.size().commit();
    groups.putAll(commit, detach.groups());
    detach.groups().stream()
        .filter(group -> group.ids().contains(group.top()))
        .forEach(group -> tops.add(group.top()));
    note(terms.question(commit).map(this::sizeOf).orElse(detach.size()));
    if (detach.isMadeUp()) {
      madeUp.add(commit);
    }
  }

  /** An orphan may refer to what a later commit detached, so the newest question goes first. */
  private void takeBelowQuestions(List<Question> questions) {
    for (Question question : questions.reversed()) {
      takeBelow(question.commit(), question.tops());
      note(sizeOf(question));
    }
  }

  /**
   * Their orphans are among the made-up commit's, whose approval must not release them if they
   * stand, or do so again under a lower limit. So each gets tops that cover its orphans: those
   * themselves, or all of that commit's tops if they are fewer or its orphans are not known.
   */
  private void protect(long unknown, List<Question> questions) {
    IdSet entries = new IdSet();
    groups.get(unknown).forEach(group -> entries.addAll(group.ids().and(tops)));
    long count = entries.size();
    for (Question question : questions) {
      if (!terms.approves(question.commit())) {
        IdSet rest =
            former.unkeptOrphansOf(question).filter(it -> it.size() < count).orElse(entries).copy();
        while (!rest.isEmpty()) {
          IdSet some = Mark.takePiece(rest, Integer.MAX_VALUE);
          moreTops.add(
              new AskApproval(
                  question.commit(), question.mostObjects(), some, question.reachable()));
        }
      }
    }
  }

  /** The largest detach of which the objects of no known commit may be the rest. */
  private Size mayHaveBeen(long commit, List<Question> standing) {
    long objects = build.unjudged() ? all - 1 : 0;
    long before = all;
    for (Question question : standing) {
      Size asked = sizeOf(question);
      objects = Math.max(objects, asked.objects());
      before = Math.min(before, asked.reachable());
    }
    return new Size(commit, objects, before);
  }

  /**
   * If every commit has been compared with the limit, and no question stands, then only the sum of
   * many can be past it. That sum counts as the largest of them.
   */
  private Optional<Size> clearance(long commit) {
    return build.unjudged() || !terms.limit().isPassedBy(found(commit), all)
        ? Optional.empty()
        : terms.forgotten().largestWithin(terms.limit(), commit);
  }

  private Size sizeOf(Question question) {
    return new Size(question.commit(), question.mostObjects(), question.reachable());
  }

  private boolean stands(Question question) {
    return terms.standing(question.commit()).isPresent();
  }

  private long found(long commit) {
    return count(groups.get(commit));
  }

  private static long count(List<Orphans> groups) {
    return groups.stream().mapToLong(group -> group.ids().size()).sum();
  }

  /** The size, with at least as many objects as the groups have. */
  static Size covering(Size least, List<Orphans> groups) {
    return new Size(least.commit(), Math.max(count(groups), least.objects()), least.reachable());
  }

  /**
   * It begins with the objects that nothing refers to. The others hang from cycles. There it tries
   * the lowest id first, since ids rise with time and so parents tend to come before their
   * children.
   */
  private void takeTheRest(long commit) {
    takeBelow(commit, left.without(mark.referentsOf(left)));
    for (long round = 0, count = 1; !left.isEmpty(); count *= ++round < MOST_GROUPS ? 1 : 2) {
      takeGroup(commit, left.take(Math.clamp(count, 1, Integer.MAX_VALUE)));
    }
  }

  private void takeBelow(long commit, IdSet someTops) {
    forEachGroup(someTops, left, seeds -> takeGroup(commit, seeds));
  }

  /** It skips the tops that an earlier group has taken out of {@code free}. */
  private static void forEachGroup(IdSet someTops, IdSet free, Consumer<IdSet> take) {
    IdSet rest = someTops.and(free);
    int count = Math.clamp(Math.ceilDiv(rest.size(), MOST_GROUPS), 1, Integer.MAX_VALUE);
    while (!rest.isEmpty()) {
      IdSet seeds = rest.take(count).and(free);
      if (!seeds.isEmpty()) {
        take.accept(seeds);
      }
    }
  }

  private void takeGroup(long commit, IdSet seeds) {
    IdSet ids = mark.listFrom(seeds);
    left.removeAll(ids);
    tops.addAll(seeds);
    ids.removeAll(former.kept());
    if (!ids.isEmpty()) {
      long top = (seeds.intersects(ids) ? seeds.and(ids) : ids).next(0);
      tops.add(top);
      groups.put(commit, new Orphans(commit, top, ids));
    }
  }

  private void note(Size least) {
    if (found(least.commit()) > 0) {
      sizes.put(least.commit(), covering(least, groups.get(least.commit())));
    }
  }
}
