package winnow.collector.explain;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import winnow.collector.explain.Questions.Load;
import winnow.collector.explain.Questions.Share;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.trash.Detach;
import winnow.collector.index.trash.Mark;
import winnow.collector.index.trash.RowTotals;
import winnow.collector.index.trash.Trash;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.message.DetachCalls;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Totals;
import winnow.model.message.LaterWorkCalls;
import winnow.model.message.UndoCalls;
import winnow.replica.Replica;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** Lists and counts one partition's marked objects that are not reclaimed. It changes nothing. */
public final class TrashService {
  private static final int DETACHES_A_TURN = 128;

  /** In TIDs, so about a second. */
  private static final long FIRST_STRETCH = 1_000_000;

  private static final int ROWS_A_TURN = 512;
  private static final int MOST_UNFOLDED = 32_768;
  private static final long JUDGE_PATIENCE_MS = 1_000;

  private final Replica replica;
  private final Index index;
  private final Trash trash;
  private final Weights weights;

  /** For the oldest marks that are older than the window, the object that a commit used last. */
  private final TreeMap<Mark, Long> used =
      new TreeMap<>(Comparator.comparingLong(Mark::commit).thenComparingLong(Mark::top));

  public TrashService(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
    trash = index.marks().trash();
    weights = new Weights(replica, index);
    Network network = replica.network();
    network.serve(Questions.ListDetaches.class, replica.partition(), this::list);
    network.serve(Questions.ListNewest.class, replica.partition(), this::newest);
    network.serve(Questions.Weigh.class, replica.partition(), this::weigh);
    network.serve(Questions.GetShares.class, replica.partition(), this::shares);
    network.serve(Questions.GetSum.class, replica.partition(), this::sum);
    network.serve(Questions.GetNews.class, replica.partition(), this::news);
    network.serve(UndoCalls.GetOrphans.class, replica.partition(), this::orphans);
    network.serve(LaterWorkCalls.GetMarked.class, replica.partition(), this::marked);
  }

  /** Is shown the old row of each object that a commit uses. */
  public void beforeUse(Row old) {
    Mark mark = index.marks().of(old);
    if (mark.isNone()) {
      return;
    }
    weights.beforeUse(old, mark);
    if (mark.isSetBy(replica.time().floor())) {
      used.put(mark, old.id());
      if (used.size() > DetachCalls.MOST_IN_USE) {
        forgetEndedUses();
      }
      if (used.size() > DetachCalls.MOST_IN_USE) {
        used.pollLastEntry();
      }
    }
  }

  /** Whether it may have uses to report. */
  public boolean hasUses() {
    return !used.isEmpty();
  }

  private void await(Questions.AsOf asOf) {
    replica.awaitPosition(asOf.position());
    index.marks().requireBuiltBy(asOf.position());
  }

  private Questions.Listed list(Questions.ListDetaches question) {
    await(question.asOf());
    return new Questions.Listed(
        largest(question.asOf(), question.after(), question.since(), question.most(), 1));
  }

  private List<JudgeRecord.Size> largest(
      Questions.AsOf asOf, Cursor from, long since, int most, long leastObjects) {
    List<JudgeRecord.Size> sizes = new ArrayList<>();
    for (Cursor after = from; ; replica.loop().giveWay()) {
      List<Detach> some = trash.largest(after, since, Math.min(most, DETACHES_A_TURN));
      for (Detach detach : some) {
        if (sizes.size() == most || detach.size().objects() < leastObjects) {
          return sizes;
        }
        if (detach.commit() <= asOf.judged() && waits(detach)) {
          sizes.add(detach.size());
        }
        after = Cursor.at(detach.size());
      }
      if (some.isEmpty()) {
        return sizes;
      }
    }
  }

  /**
   * Rows are only read forward, so it goes back in stretches that it fits to how dense they are.
   */
  private Questions.Listed newest(Questions.ListNewest question) {
    await(question.asOf());
    List<JudgeRecord.Size> sizes = new ArrayList<>();
    long before = Math.min(question.before(), question.asOf().judged() + 1);
    for (long span = FIRST_STRETCH;
        sizes.size() < question.most() && before > question.since() + 1;
        replica.loop().giveWay()) {
      long from = Math.max(question.since() + 1, before - span);
      List<Long> commits = trash.commitsBetween(from - 1, before, DETACHES_A_TURN + 1);
      if (commits.size() > DETACHES_A_TURN) {
        span = Math.max(1, (before - from) / 4);
      } else {
        commits.reversed().stream()
            .flatMap(commit -> trash.find(commit).stream())
            .filter(this::waits)
            .limit(question.most() - sizes.size())
            .forEach(detach -> sizes.add(detach.size()));
        before = from;
        span = commits.size() < DETACHES_A_TURN / 2 ? Math.min(2 * span, before) : span;
      }
    }
    return new Questions.Listed(sizes);
  }

  private Questions.Weighed weigh(Questions.Weigh question) {
    await(question.asOf());
    List<Load> loads = new ArrayList<>();
    long examined = 0;
    boolean isWhole = true;
    boolean isFinal = true;
    for (Iterator<Detach> detaches = toWeigh(question); detaches.hasNext() && isWhole; ) {
      Detach detach = detaches.next();
      isWhole = examined < question.mostObjects();
      if (isWhole
          && detach.commit() > question.since()
          && detach.commit() <= question.asOf().judged()) {
        List<Share> shares = shares(detach, true);
        isFinal &= shares.stream().allMatch(Share::weighed);
        Totals left = totalsOf(shares);
        examined += trash.isLarge(detach.commit()) ? 0 : Math.max(1, left.objects());
        if (left.objects() > 0) {
          loads.add(new Load(detach.size(), left));
        }
      }
      replica.loop().giveWay();
    }
    return new Questions.Weighed(
        loads.stream()
            .collect(
                Comparators.greatest(
                    question.most(), Comparator.comparingLong(load -> load.left().bytes()))),
        isWhole && loads.size() <= question.most(),
        isFinal,
        question.only().isEmpty() ? new IdSet() : oldestAfter(question.since()));
  }

  /** Where many rows await their purge, the last that it has looked at stands for the oldest. */
  private IdSet oldestAfter(long since) {
    List<Long> commits =
        trash.commitsBetween(Math.min(since, Long.MAX_VALUE - 1), Long.MAX_VALUE, DETACHES_A_TURN);
    for (int i = 0; i < commits.size(); i++) {
      if (i == DETACHES_A_TURN - 1 || trash.find(commits.get(i)).filter(this::waits).isPresent()) {
        return IdSet.of(index.marks().knownCommit(commits.get(i)));
      }
    }
    return new IdSet();
  }

  /** It reads as it goes. */
  private Iterator<Detach> toWeigh(Questions.Weigh question) {
    if (!question.only().isEmpty()) {
      return Longs.asList(question.only().toArray()).reversed().stream()
          .flatMap(commit -> trash.find(commit).stream())
          .iterator();
    }
    Set<Long> first = index.marks().totals().largest().commits();
    Iterator<List<Detach>> byObjects =
        Stream.iterate(
                trash.largest(Cursor.START, question.since(), DETACHES_A_TURN),
                some -> !some.isEmpty(),
                some ->
                    trash.largest(
                        Cursor.at(some.getLast().size()), question.since(), DETACHES_A_TURN))
            .iterator();
    return Iterators.concat(
        first.stream().flatMap(commit -> trash.find(commit).stream()).iterator(),
        Iterators.filter(
            Iterators.concat(Iterators.transform(byObjects, List::iterator)),
            detach -> !first.contains(detach.commit())));
  }

  private boolean waits(Detach detach) {
    return detach.groups().stream().anyMatch(group -> !waiting(group).isEmpty());
  }

  private Questions.Shares shares(Questions.GetShares question) {
    await(question.asOf());
    List<Share> shares = new ArrayList<>();
    for (long commit : question.commits()) {
      trash.find(commit).ifPresent(detach -> shares.addAll(shares(detach, question.weigh())));
    }
    return new Questions.Shares(shares);
  }

  private List<Share> shares(Detach detach, boolean weigh) {
    List<Share> shares = new ArrayList<>();
    for (Detach.Group group : List.copyOf(detach.groups())) {
      IdSet ids = waiting(group);
      if (ids.isEmpty()) {
        continue;
      }
      IdSet tops = detach.tops().and(ids);
      long objects = ids.size();
      long first = ids.contains(group.top()) ? group.top() : (tops.isEmpty() ? ids : tops).next(0);
      long bytes = 0;
      boolean weighed = weigh;
      if (weigh && trash.isLarge(detach.commit())) {
        Weights.Weight weight = weights.of(new Mark(detach.size(), group.top()), ids);
        bytes = weight.bytes();
        weighed = weight.isWhole();
      } else if (weigh) {
        bytes = weights.bytesOf(ids);
      }
      shares.add(
          new Share(detach.commit(), group.top(), first, tops.size(), objects, bytes, weighed));
      replica.loop().giveWay();
    }
    return shares;
  }

  /** Returns whether the verdict on that commit came in time. */
  private boolean awaitJudge(long need, long commit) {
    await(new Questions.AsOf(need, commit, 0));
    Explainer.awaitVerdict(replica, index, commit, replica.loop().millis() + JUDGE_PATIENCE_MS);
    return index.marks().judged().through() >= commit;
  }

  private LaterWorkCalls.Marked marked(LaterWorkCalls.GetMarked question) {
    boolean isCurrent = awaitJudge(question.need(), question.judged());
    IdSet marked = new IdSet();
    for (IdSet left = question.ids().copy(); !left.isEmpty(); replica.loop().giveWay()) {
      IdSet some = left.take(ROWS_A_TURN);
      index.ahead().first(some, ROWS_A_TURN);
      for (long id : some.toArray()) {
        Row row = index.row(id);
        if (row != null && !index.marks().of(row).isNone()) {
          marked.add(id);
        }
      }
    }
    return new LaterWorkCalls.Marked(marked, isCurrent);
  }

  private UndoCalls.Orphans orphans(UndoCalls.GetOrphans question) {
    if (!awaitJudge(question.need(), question.judged())) {
      throw new Unavailable("the collectors have yet to judge commit " + question.judged());
    }
    IdSet ids = new IdSet();
    Optional<Detach> detach = trash.find(question.commit());
    detach.ifPresent(it -> it.groups().forEach(group -> ids.addAll(waiting(group))));
    IdSet tops = detach.map(it -> it.tops().and(ids)).orElseGet(IdSet::new);
    long count = ids.size();
    long standIn =
        index
            .marks()
            .standInsFor(question.commit())
            .filter(mark -> trash.find(mark).filter(this::waits).isPresent())
            .findFirst()
            .orElse(0);
    return new UndoCalls.Orphans(
        ids.take(question.most()),
        tops.take(question.most()),
        count,
        replica.cluster().topology().clusterVersion() >= 7 ? standIn : 0);
  }

  private Questions.Sum sum(Questions.GetSum question) {
    await(question.asOf());
    if (question.since() == 0) {
      return sumOfAll(question.asOf(), index.marks().totals().all(), 1);
    }
    Totals totals = inBitmaps(question.asOf(), question.since(), 1);
    long examined = 0;
    for (long after = question.since(); examined < question.mostObjects(); ) {
      List<Detach> some =
          trash.after(after, DETACHES_A_TURN).stream()
              .filter(detach -> detach.commit() <= question.asOf().judged())
              .toList();
      if (some.isEmpty()) {
        return new Questions.Sum(totals, true);
      }
      for (Detach detach : some) {
        Totals more = trash.isLarge(detach.commit()) ? Totals.NONE : totalsOf(detach);
        totals = totals.plus(more);
        examined += more.objects();
      }
      after = some.getLast().commit();
      replica.loop().giveWay();
    }
    return new Questions.Sum(totals, false);
  }

  private Questions.News news(Questions.GetNews question) {
    await(question.asOf());
    weights.forgetEnded();
    forgetEndedUses();
    List<DetachCalls.InUse> uses = new ArrayList<>();
    used.forEach(
        (mark, id) -> {
          Row row = index.row(id);
          if (row != null) {
            uses.add(new DetachCalls.InUse(mark.commit(), mark.top(), id, row.used(), 0));
          }
        });
    long large = index.limits().early().objects();
    return new Questions.News(
        largest(
            question.asOf(), Cursor.START, 0, DetachCalls.MOST_LISTED, DetachCalls.LEAST_LISTED),
        sumOfAll(question.asOf(), index.marks().totals().ofLargeCommits(), large).totals(),
        uses);
  }

  /** {@code inRows} is the running sum for commits of at least this size, as it is now. */
  private Questions.Sum sumOfAll(Questions.AsOf asOf, Totals inRows, long leastObjects) {
    Questions.Sum waiting = withoutUnfolded(inRows, leastObjects);
    Totals walked =
        Optional.of(asOf.walked())
            .filter(commit -> commit != 0 && !trash.isLarge(commit))
            .flatMap(trash::find)
            .filter(detach -> detach.size().objects() >= leastObjects)
            .map(this::totalsOf)
            .orElse(Totals.NONE);
    return new Questions.Sum(
        waiting.totals().plus(walked.times(-1)).plus(inBitmaps(asOf, 0, leastObjects)),
        waiting.isWhole());
  }

  /**
   * The running sums hear of a large Execute in steps. This takes out the rest of it, unless that
   * would mean reading too many rows without giving way.
   */
  private Questions.Sum withoutUnfolded(Totals sums, long leastObjects) {
    IdSet ids = new IdSet();
    replica.reclaimed().unfolded().forEach(set -> ids.addAll(trash.withoutLarge(set.condemned())));
    if (ids.size() > MOST_UNFOLDED) {
      return new Questions.Sum(sums, false);
    }
    Totals left = sums;
    for (long id : ids.toArray()) {
      Row row = replica.reclaimed().isFolded(id) ? null : index.row(id);
      if (row != null && row.mark().size().objects() >= leastObjects) {
        left = left.plus(RowTotals.of(id, row.mark(), row.size()).times(-1));
      }
    }
    return new Questions.Sum(left, true);
  }

  /** A use keeps nothing once its window is over, or the object has been linked again. */
  private void forgetEndedUses() {
    used.entrySet()
        .removeIf(
            use -> {
              Row row = index.row(use.getValue());
              return row == null
                  || row.used() <= replica.time().floor()
                  || !index.marks().of(row).equals(use.getKey());
            });
  }

  private Totals inBitmaps(Questions.AsOf asOf, long since, long leastObjects) {
    return trash.large().stream()
        .filter(detach -> detach.commit() <= asOf.judged())
        .filter(detach -> detach.commit() > since && detach.size().objects() >= leastObjects)
        .map(this::totalsOf)
        .reduce(Totals.NONE, Totals::plus);
  }

  private Totals totalsOf(Detach detach) {
    return totalsOf(shares(detach, true));
  }

  private static Totals totalsOf(List<Share> shares) {
    return shares.stream()
        .map(share -> new Totals(share.hasTop() ? 1 : 0, share.objects(), share.bytes()))
        .reduce(Totals.NONE, Totals::plus);
  }

  private IdSet waiting(Detach.Group group) {
    return group.ids().without(replica.reclaimed().among(group.ids()));
  }
}
