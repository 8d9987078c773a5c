package winnow.collector.explain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import winnow.collector.explain.Questions.News;
import winnow.collector.explain.Questions.Share;
import winnow.collector.index.Index;
import winnow.collector.judge.Judge;
import winnow.collector.reading.IndexClient;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.message.DetachCalls;
import winnow.model.message.DetachCalls.InUse;
import winnow.model.message.DetachCalls.Large;
import winnow.model.message.DetachCalls.Summary;
import winnow.model.message.ExplainCalls.Totals;
import winnow.replica.Replica;

/** On the judge's copy: tells the ledger of the large detaches and the sets in use. */
final class DetachReporter {
  static final long EVERY_MS = 1_000;

  private final Replica replica;
  private final Index index;
  private final IndexClient copies;
  private final Judge judge;

  /** The marks, as the partitions last gave them. Once empty, only a verdict can add to them. */
  private Summary marked = Summary.NOTHING;

  private long askedThrough;

  DetachReporter(Replica replica, Index index, IndexClient copies, Judge judge) {
    this.replica = replica;
    this.index = index;
    this.copies = copies;
    this.judge = judge;
  }

  /** In a fiber. While a new index has no marks, the ledger keeps the last report. */
  void report() {
    if (!replica.leads() || index.marks().awaitsOldGarbage()) {
      return;
    }
    long through = index.marks().judged().through();
    Optional<Judge.Progress> walk =
        judge
            .progress()
            .filter(it -> it.commit() > through && it.objects() >= DetachCalls.LEAST_LISTED);
    if (!judge.ordinaryCommits().include(askedThrough, through)
        || !marked.equals(Summary.NOTHING)) {
      marked = gather(through, walk);
    }
    askedThrough = through;
    Summary summary = walk.map(this::withWalk).orElse(marked);
    replica.cluster().askLedger(new DetachCalls.Report(summary));
  }

  private Summary withWalk(Judge.Progress walk) {
    List<Large> all = new ArrayList<>(marked.largest());
    long reachable = index.marks().judged().reachable();
    all.addFirst(new Large(walk.commit(), walk.top(), walk.objects(), reachable, false, false));
    return new Summary(marked.objects() + walk.objects(), marked.bytes(), all, marked.inUse());
  }

  private Summary gather(long through, Optional<Judge.Progress> walk) {
    TrashReader trash = new TrashReader(replica, copies, through, walk);
    List<News> news = trash.askAll(Questions.GetNews::new);
    List<Size> sizes = TrashReader.largest(news, News::largest, DetachCalls.MOST_LISTED);
    List<InUse> uses = oldestUses(news);
    List<Share> shares =
        trash.shares(
            LongStream.concat(
                sizes.stream().mapToLong(Size::commit), uses.stream().mapToLong(InUse::commit)),
            false);
    Totals totals = news.stream().map(News::ofLargeCommits).reduce(Totals.NONE, Totals::plus);
    return new Summary(
        totals.objects(),
        totals.bytes(),
        sizes.stream().flatMap(size -> describe(size, shares).stream()).toList(),
        uses.stream().map(use -> use.keeping(objectsOf(use, shares), through)).toList());
  }

  /** The newest use of each set. */
  private static List<InUse> oldestUses(List<News> news) {
    List<InUse> uses = new ArrayList<>();
    news.stream()
        .flatMap(each -> each.uses().stream())
        .sorted(
            Comparator.comparingLong(InUse::commit)
                .thenComparingLong(InUse::top)
                .thenComparingLong(use -> -use.usedAt()))
        .forEach(
            use -> {
              if (uses.size() < DetachCalls.MOST_IN_USE
                  && (uses.isEmpty() || !uses.getLast().isOf(use.commit(), use.top()))) {
                uses.add(use);
              }
            });
    return uses;
  }

  private static long objectsOf(InUse use, List<Share> shares) {
    return shares.stream()
        .filter(share -> use.isOf(share.commit(), share.top()))
        .mapToLong(Share::objects)
        .sum();
  }

  private Optional<Large> describe(Size size, List<Share> shares) {
    List<Share> own = shares.stream().filter(share -> share.commit() == size.commit()).toList();
    long objects = own.stream().mapToLong(Share::objects).sum();
    boolean old = index.marks().knownCommit(size.commit()) == 0;
    return own.stream()
        .max(Comparator.comparingLong(Share::objects))
        .map(most -> new Large(size.commit(), most.first(), objects, size.reachable(), true, old));
  }
}
