package winnow.collector.limit;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import winnow.collector.index.Index;
import winnow.collector.index.Marks;
import winnow.collector.index.Row;
import winnow.collector.index.trash.Detach;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.model.ForgottenSizes;
import winnow.model.IdSet;
import winnow.model.SweepLimit;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Cost;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LimitCalls;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Keeps the ledger's questions in step with the marks. The ledger asks about a commit by itself
 * when it is judged. This adds the tops and what is left, and asks about the commits that were
 * judged before the limit was lowered. Orphans wait by their marks, whether or not it has done so
 * yet.
 *
 * <p>A question may be older than the index, which then knows less of it than the ledger does. So a
 * top is withdrawn only if its own row shows that it has been reachable again.
 */
public final class QuestionReview {
  private static final int DETACHES_A_READ = 256;
  private static final int READS_A_REQUEST = 16;

  private static final int TOPS_A_READ = 1_024;
  private static final int TOPS_A_REQUEST = 65_536;
  private static final int QUESTIONS_A_REQUEST = 256;

  @RequestId(value = 0x57b3e8e0695ab8e6L, cost = Cost.PACED)
  record GetRemains(int partition, long position, long[] commits) implements Request<AllRemains> {}

  /** For each commit, in the order asked. */
  record AllRemains(List<Remains> each) {}

  /** A commit's orphans that are not reclaimed, and its tops among them. */
  record Remains(long objects, IdSet tops) {}

  /** Asks which commits after one, and through {@code position}, are past a limit. */
  @RequestId(value = 0x0a50372c9bdb9632L, cost = Cost.PACED)
  record FindPast(
      int partition, long position, SweepLimit limit, ForgottenSizes forgotten, long after)
      implements Request<Past> {}

  /** {@code next} is the last commit that it has looked at, or negative at the end. */
  record Past(List<JudgeRecord.Size> sizes, long next) {}

  private final Replica replica;
  private final Index index;
  private final Marks marks;
  private final IndexClient copies;
  private final Approvals approvals;
  private final DetachCensus census;

  private final int pieceIds;

  /** The last setting of the limit for which older commits have been looked at. */
  private long searchedFor;

  /**
   * The last commit of the round that is under way, or 0. A failed call is made again from here.
   */
  private long reviewedThrough;

  /** Whether this copy is working on a {@link GetRemains}. */
  private boolean counting;

  public QuestionReview(
      Replica replica, Index index, IndexClient copies, Approvals approvals, int pieceIds) {
    this.replica = replica;
    this.index = index;
    marks = index.marks();
    this.copies = copies;
    this.approvals = approvals;
    this.pieceIds = pieceIds;

    census = new DetachCensus(replica, marks, copies);
    replica.network().serve(GetRemains.class, replica.partition(), this::remains);
    replica.network().serve(FindPast.class, replica.partition(), this::past);
  }

  /** For the copies of one partition. The one that leads does the work. */
  public void start() {
    replica.loop().repeat(LimitCalls.POLL_MS, this::run);
    census.start();
  }

  private void run() {
    if (!replica.leads() || marks.awaitsOldGarbage()) {
      return;
    }
    LimitCalls.Terms terms = approvals.fetch();
    if (terms.limitSetAt() > searchedFor) {
      replica.awaitPosition(terms.limitSetAt());
      askEveryPartition(to -> replica.loop().fork(() -> askAboutOlder(to, terms)));
      searchedFor = terms.limitSetAt();
    }
    if (!terms.forgotten().reviewed() && hasJudgedItsReplay()) {
      replica.cluster().submit(new LedgerRecord.LimitReviewed(terms.limitSetAt()));
    }
    List<LimitCalls.Question> judged =
        terms.questions().stream()
            .filter(it -> it.commit() > reviewedThrough && it.commit() <= marks.judged().through())
            .toList();
    while (!judged.isEmpty()) {
      List<LimitCalls.Question> some = firstThatFit(judged);
      review(some);
      reviewedThrough = some.getLast().commit();
      judged = judged.subList(some.size(), judged.size());
      if (!judged.isEmpty()) {
        replica.pace(0);
      }
    }
    reviewedThrough = 0;
  }

  /** At least one, and no more than a partition can count within the time of one call. */
  private static List<LimitCalls.Question> firstThatFit(List<LimitCalls.Question> questions) {
    int count = 1;
    for (long tops = questions.getFirst().tops().size();
        count < Math.min(questions.size(), QUESTIONS_A_REQUEST);
        count++) {
      tops += questions.get(count).tops().size();
      if (tops > TOPS_A_REQUEST) {
        break;
      }
    }
    return questions.subList(0, count);
  }

  /** Until then this index lacks commits that an earlier one judged, under an earlier limit. */
  private boolean hasJudgedItsReplay() {
    long lastCommit = replica.cluster().askLedger(new LedgerCalls.GetNewest()).lastCommit();
    return marks.judged().through() >= Math.min(marks.builtAt(), lastCommit);
  }

  private boolean askAboutOlder(int partition, LimitCalls.Terms terms) {
    for (long after = 0; after >= 0; ) {
      Past past =
          ask(new FindPast(partition, replica.position(), terms.limit(), terms.forgotten(), after))
              .await();
      for (JudgeRecord.Size size : past.sizes()) {
        if (terms.question(size.commit()).isEmpty()) {
          replica.cluster().askLedger(new LimitCalls.Ask(LedgerRecord.AskApproval.of(size)));
        }
      }
      after = past.next() < terms.limitSetAt() ? past.next() : -1;
    }
    return true;
  }

  /** Marks only ever go, so partitions that answer at different times give an upper bound. */
  private void review(List<LimitCalls.Question> questions) {
    long[] commits = questions.stream().mapToLong(LimitCalls.Question::commit).toArray();
    long position = replica.position();
    List<AllRemains> replies = askEveryPartition(to -> ask(new GetRemains(to, position, commits)));
    for (int i = 0; i < commits.length; i++) {
      long objects = 0;
      IdSet tops = new IdSet();
      for (AllRemains reply : replies) {
        objects += reply.each().get(i).objects();
        tops.addAll(reply.each().get(i).tops());
      }
      LimitCalls.Question question = questions.get(i);
      updateTops(question, tops);
      // The rest of a detach from before the build's base may be marked as any other old garbage.
      boolean topsAreBack = tops.isEmpty() && question.commit() > marks.base();
      if (objects != question.objects() || (topsAreBack && objects != question.mostObjects())) {
        replica.cluster().submit(new LedgerRecord.Recount(commits[i], objects, topsAreBack));
      }
    }
  }

  private void updateTops(LimitCalls.Question question, IdSet tops) {
    long commit = question.commit();
    for (IdSet added = tops.without(question.tops()); !added.isEmpty(); ) {
      var ask =
          new LedgerRecord.AskApproval(
              commit, question.mostObjects(), added.take(pieceIds), question.reachable());
      replica.cluster().askLedger(new LimitCalls.Ask(ask));
    }
    for (IdSet gone = question.tops().without(tops); !gone.isEmpty(); ) {
      replica.cluster().submit(new LedgerRecord.WithdrawQuestion(commit, gone.take(pieceIds)));
    }
  }

  private <R> List<R> askEveryPartition(IntFunction<Promise<R>> call) {
    List<Promise<R>> replies = new ArrayList<>();
    for (int partition = 0; partition < replica.partitions(); partition++) {
      replies.add(call.apply(partition));
    }
    return Promise.awaitAll(replies);
  }

  private <R> Promise<R> ask(Request<R> request) {
    return copies.ask(request, new Viewpoint(0, 0, false, 0));
  }

  /** A caller that has given up asks again, and nothing stops its earlier call. */
  private AllRemains remains(GetRemains request) {
    replica.awaitPosition(request.position());
    marks.requireBuiltBy(request.position());
    if (counting) {
      throw new Unavailable("this copy is still counting for an earlier review of the questions");
    }
    counting = true;
    try {
      return count(request);
    } finally {
      counting = false;
    }
  }

  private AllRemains count(GetRemains request) {
    List<Remains> each = new ArrayList<>();
    Optional<LimitCalls.Terms> terms =
        request.commits()[0] <= marks.builtAt() ? Optional.of(approvals.fetch()) : Optional.empty();
    for (long commit : request.commits()) {
      IdSet asked = new IdSet();
      terms
          .flatMap(it -> it.question(commit))
          .filter(_ -> commit <= marks.builtAt())
          .map(it -> it.tops().byPartition(replica.partitions()).get(replica.partition()))
          .ifPresent(asked::addAll);
      each.add(remains(commit, unreclaimed(asked)));
    }
    return new AllRemains(each);
  }

  /** In a fiber. {@code asked} are the tops that the ledger may have from an earlier index. */
  private Remains remains(long commit, IdSet asked) {
    Optional<Detach> detach = marks.trash().find(commit);
    IdSet tops = unreclaimed(detach.map(Detach::tops).orElseGet(IdSet::new));
    long objects = 0;
    for (Detach.Group group : detach.map(Detach::groups).orElse(List.of())) {
      objects += group.ids().size() - replica.reclaimed().among(group.ids()).size();
      tops.addAll(asked.and(group.ids()));
    }
    IdSet elsewhere = markedBy(Math.max(commit, marks.base()), asked.without(tops));
    tops.addAll(elsewhere);
    return new Remains(objects + elsewhere.size(), tops);
  }

  /**
   * In a fiber: those of the ids that have been detached since this TID or longer, and those that
   * it leaves for the next review.
   */
  private IdSet markedBy(long tid, IdSet ids) {
    IdSet marked = ids.copy();
    for (IdSet unread = marked.take(TOPS_A_REQUEST); !unread.isEmpty(); replica.loop().giveWay()) {
      long[] some = unread.take(TOPS_A_READ).toArray();
      index.ahead().rows(some);
      for (long id : some) {
        Row row = index.row(id);
        if (row != null && marks.of(row).isSetBy(tid)) {
          marked.add(id);
        }
      }
    }
    return marked;
  }

  private IdSet unreclaimed(IdSet ids) {
    return ids.without(replica.reclaimed().among(ids));
  }

  private Past past(FindPast request) {
    replica.awaitPosition(request.position());
    marks.requireBuiltBy(request.position());
    List<JudgeRecord.Size> sizes = new ArrayList<>();
    long after = request.after();
    for (int reads = 0; reads < READS_A_REQUEST && after >= 0; reads++) {
      List<Detach> detaches = marks.trash().after(after, DETACHES_A_READ);
      detaches.stream()
          .map(Detach::size)
          .map(request.forgotten()::atWorst)
          .filter(size -> request.limit().isPassedBy(size.objects(), size.reachable()))
          .forEach(sizes::add);
      after = detaches.isEmpty() ? -1 : detaches.getLast().commit();
      replica.loop().giveWay();
    }
    return new Past(sizes, after);
  }
}
