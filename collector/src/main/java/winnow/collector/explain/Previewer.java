package winnow.collector.explain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import winnow.collector.explain.Questions.Facts;
import winnow.collector.explain.Questions.Share;
import winnow.collector.index.Index;
import winnow.collector.judge.Judge;
import winnow.collector.reading.IndexClient;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.message.ExplainCalls;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.ExplainCalls.Totals;
import winnow.model.message.LimitCalls.Allowance;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;

/** Makes one page of a preview from the marks, in a fiber. */
final class Previewer {
  private static final long JUDGE_PATIENCE_MS = 1_500;

  /** A page takes no further commit once it has so many subtrees, or rows to read. */
  private static final int ENOUGH_SUBTREES = 10_000;

  private static final int ENOUGH_ROWS = 200_000;

  /** An estimate for the fullest page, with its tops' rows and its encoding. */
  private static final long PAGE_BYTES = 16 << 20;

  private final Replica replica;
  private final IndexClient copies;
  private final Index index;
  private final Selection selection;
  private final ExplainReader reader;
  private final TrashReader trash;
  private final long judged;
  private final boolean isCurrent;
  private final Optional<Judge.Progress> walking;

  /** Waits for the judge, and then for a share of the node's memory. */
  static Pending answer(
      Replica replica,
      Index index,
      IndexClient copies,
      Supplier<Allowance> allowance,
      ExplainCalls.Preview question) {
    replica.awaitPosition(question.need());
    long beganMs = replica.loop().millis();
    Explainer.awaitVerdict(replica, index, question.lastCommit(), beganMs + JUDGE_PATIENCE_MS);
    return replica.withMemory(
        MemoryUse.ANSWERS,
        PAGE_BYTES,
        () -> new Previewer(replica, index, copies, question).page(allowance.get()));
  }

  private Previewer(
      Replica replica, Index index, IndexClient copies, ExplainCalls.Preview question) {
    this.replica = replica;
    this.copies = copies;
    this.index = index;
    selection = question.selection();
    long lastCommit = question.lastCommit();
    Optional<Judge.Progress> progress =
        index.marks().judged().through() < lastCommit
            ? new TrashReader(replica, copies, 0, Optional.empty()).progress()
            : Optional.empty();
    judged = index.marks().judged().through();
    isCurrent = judged >= lastCommit;
    walking =
        progress.filter(it -> !isCurrent && it.commit() > Math.max(judged, selection.since()));
    trash = new TrashReader(replica, copies, judged, walking);
    reader = new ExplainReader(replica, index.limits().paging(), replica.position(), 0);
  }

  private Pending page(Allowance allowance) {
    Ranking ranking = Ranking.of(selection, trash);
    List<Size> listed = ranking.commits().stream().map(Ranking.Ranked::size).toList();
    List<Size> read = fewEnoughToRead(listed);
    Map<Long, List<Share>> byCommit =
        trash.shares(read.stream().mapToLong(Size::commit), true).stream()
            .collect(Collectors.groupingBy(Share::commit));
    List<Share> shares = new ArrayList<>();
    int taken = 0;
    while (taken < read.size() && shares.size() < ENOUGH_SUBTREES) {
      shares.addAll(byCommit.getOrDefault(read.get(taken++).commit(), List.of()));
    }
    Cursor next = taken < listed.size() ? ranking.commits().get(taken - 1).place() : Cursor.END;

    boolean isFirst = selection.after().equals(Cursor.START);
    boolean isOnlyPage = isFirst && next.equals(Cursor.END);
    Questions.Sum sum =
        ranking
            .totals()
            .map(totals -> new Questions.Sum(totals, true))
            .orElseGet(() -> isOnlyPage && ranking.isWhole() ? sumOf(shares) : sumOfAll());
    List<Subtree> subtrees = describe(shares, allowance);
    Totals totals = sum.totals();
    if (walking.filter(it -> it.objects() > 0 && isSelected(it.commit())).isPresent()) {
      Judge.Progress walk = walking.get();
      totals = totals.plus(new Totals(1, walk.objects(), 0));
      if (isFirst) {
        subtrees.add(Subtree.uncounted(walk.commit(), walk.top(), walk.objects()));
      }
    }
    subtrees.sort(
        Comparator.comparingLong(this::rankOf)
            .thenComparingLong(Subtree::mark)
            .thenComparingLong(Subtree::objects)
            .reversed());
    boolean isRanked = ranking.isWhole() && (ranking.isFinal() || isOnlyPage);
    return new Pending(
        subtrees, isCurrent && sum.isWhole() && isRanked, totals, judged, next, ranking.oldest());
  }

  private boolean isSelected(long commit) {
    return selection.only().isEmpty() || selection.only().contains(commit);
  }

  private long rankOf(Subtree row) {
    return switch (selection.sort()) {
      case OBJECTS -> row.objects();
      // The detach that is being searched has no bytes yet, and is large.
      case BYTES -> row.counted() ? row.bytes() : Long.MAX_VALUE;
      case TIME -> row.mark();
    };
  }

  private List<Size> fewEnoughToRead(List<Size> sizes) {
    int count = 0;
    for (long rows = 0;
        count < Math.min(sizes.size(), selection.commits()) && rows < ENOUGH_ROWS; ) {
      rows += Math.min(sizes.get(count++).objects(), index.limits().early().objects());
    }
    return sizes.subList(0, count);
  }

  private static Questions.Sum sumOf(List<Share> shares) {
    return new Questions.Sum(
        shares.stream()
            .map(share -> new Totals(1, share.objects(), share.bytes()))
            .reduce(Totals.NONE, Totals::plus),
        true);
  }

  private Questions.Sum sumOfAll() {
    long each = Math.ceilDiv(selection.candidates(), trash.partitions());
    List<Questions.Sum> sums =
        trash.askAll((to, asOf) -> new Questions.GetSum(to, asOf, selection.since(), each));
    return new Questions.Sum(
        sums.stream().map(Questions.Sum::totals).reduce(Totals.NONE, Totals::plus),
        sums.stream().allMatch(Questions.Sum::isWhole));
  }

  private List<Subtree> describe(List<Share> shares, Allowance allowance) {
    Map<Long, Facts> tops =
        reader.byId(IdSet.of(shares.stream().mapToLong(Share::first).toArray()));
    IdSet parents = new IdSet();
    if (isCurrent) {
      tops.values().forEach(top -> Arrays.stream(top.formerParents()).forEach(parents::add));
    }
    IdSet reachable = reader.unmarkedAmong(parents);
    Map<Share, RowWindows.Wait> waits =
        new RowWindows(replica, copies, reader, allowance).waits(shares, tops);
    List<Subtree> subtrees = new ArrayList<>();
    for (Share share : shares) {
      Optional<Facts> top =
          Optional.ofNullable(tops.get(share.first()))
              .filter(row -> row.mark().commit() == share.commit());
      long commit = index.marks().knownCommit(share.commit());
      // A rebuild knows all the tops of old garbage only where it knows their former parents.
      boolean hasParents = top.filter(row -> row.formerParents().length > 0).isPresent();
      long knownTops = hasParents || share.commit() > index.marks().base() ? share.tops() : 0;
      // Linking one top of several, or a lesser one that is left, would not bring back the row.
      boolean isOnlyTop = share.hasTop() && knownTops == 1;
      Detachment how =
          top.map(row -> row.detachment(commit, id -> isOnlyTop && reachable.contains(id)))
              .orElse(Detachment.unknown(share.first(), commit));
      RowWindows.Wait wait = Objects.requireNonNull(waits.get(share));
      subtrees.add(
          new Subtree(
              how,
              share.objects(),
              share.bytes(),
              wait.start(),
              true,
              share.commit(),
              knownTops,
              share.weighed(),
              wait.keptBy()));
    }
    return subtrees;
  }
}
