package winnow.collector.judge;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import winnow.collector.index.Index;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.message.LimitCalls;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Reclaims the orphans of small due commits that the judge has not reached, a stretch at a time. It
 * logs no verdict, and the judge will still come to those commits.
 *
 * <p>Each is a {@link DueCommit} of its own, and first gets a brief search. Those that need more
 * are searched afterwards, if this partition and its node have time to spare, and are otherwise
 * left to the judge.
 */
final class Overtaker {
  /** Of the commits that need more than a brief search, so many are searched at a time. */
  private static final int DEAR_AT_ONCE = 8;

  private static final int REST_TIMES = 4;

  private final Replica replica;
  private final Index index;
  private final IndexClient copies;
  private final Judge.Reclaimer reclaimer;
  private final Semaphore dearSearches;
  private boolean isOnDearCommits;
  private long restsUntilMs = Long.MIN_VALUE;

  Overtaker(
      Replica replica,
      Index index,
      IndexClient copies,
      Judge.Reclaimer reclaimer,
      Semaphore dearSearches) {
    this.replica = replica;
    this.index = index;
    this.copies = copies;
    this.reclaimer = reclaimer;
    this.dearSearches = dearSearches;
    replica.whenStopped(this::endDearCommits);
  }

  /** In a fiber. */
  JudgeCalls.Overtaken take(JudgeCalls.Overtake request) {
    replica.awaitPosition(request.position());
    return reclaimer
        .allowance()
        .map(allowance -> new Stretch(request, allowance).take())
        .orElse(new JudgeCalls.Overtaken(request.after(), 0));
  }

  private boolean beginDearCommits() {
    if (isOnDearCommits || replica.loop().millis() < restsUntilMs) {
      return false;
    }
    isOnDearCommits = dearSearches.tryAcquire();
    return isOnDearCommits;
  }

  private void endDearCommits() {
    if (isOnDearCommits) {
      isOnDearCommits = false;
      dearSearches.release();
    }
  }

  private final class Stretch {
    private final LimitCalls.Allowance allowance;
    private final IndexClient searched = copies.forOneSweep().waitingTimes(Round.TIMEOUTS);
    private final Viewpoint view;
    private final Agenda agenda;
    private final CertainRows rows;
    private IdSet found = new IdSet();
    private LongSummaryStatistics tids = new LongSummaryStatistics();

    Stretch(JudgeCalls.Overtake request, LimitCalls.Allowance allowance) {
      this.allowance = allowance;
      Lens lens = new Lens(Lens.Side.PAST, request.through(), 0);
      view = new Viewpoint(replica.position(), replica.position(), false, 0, lens);
      var source = new RowSource(replica, searched, index.limits(), view, request.after());
      agenda = Agenda.list(source, true, source.limits().probeRows(), 0, _ -> {});
      rows = new CertainRows(source);
    }

    JudgeCalls.Overtaken take() {
      List<Long> commits = List.copyOf(agenda.commitsThrough(agenda.through()).keySet());
      SearchMemory memory = new SearchMemory(index.limits().quickRows(), commits.size());
      List<Long> dear = search(commits, memory::share, true);
      reclaim();
      if (!dear.isEmpty() && beginDearCommits()) {
        replica.loop().spawn(() -> takeDear(dear));
      }
      return new JudgeCalls.Overtaken(Math.max(agenda.through(), agenda.large()), commits.size());
    }

    /**
     * In a tangle these searches find little, and the judge needs the time. So after those that
     * found nothing it rests, for so long that all partitions together do it a part of the time.
     */
    private void takeDear(List<Long> dear) {
      long beganMs = replica.loop().millis();
      boolean wasOfUse = false;
      try {
        for (List<Long> few : Lists.partition(dear, DEAR_AT_ONCE)) {
          if (rows.size() <= index.limits().quickRows()) {
            search(few, SearchMemory::unshared, false);
            replica.pace(0);
          }
        }
        wasOfUse = reclaim();
      } catch (Unavailable e) {
        // They are left to the judge, which has most likely come to them.
      }
      if (!wasOfUse) {
        long nowMs = replica.loop().millis();
        restsUntilMs = nowMs + (nowMs - beganMs) * replica.partitions() * REST_TIMES;
      }
      endDearCommits();
    }

    /** Searches the commits side by side, and returns those that need more than their share. */
    private List<Long> search(
        List<Long> commits, Supplier<SearchMemory.Share> shares, boolean briefly) {
      List<Long> unfinished = new ArrayList<>();
      List<Promise<Boolean>> searches = new ArrayList<>();
      for (long tid : commits) {
        var commit = new DueCommit(tid, rows, index.limits(), shares.get(), briefly);
        searches.add(replica.loop().fork(() -> finishes(commit, tid) || unfinished.add(tid)));
      }
      Promise.awaitAll(searches);
      return unfinished;
    }

    /** Notes what it seems to have orphaned, as far as the referrers of that are known. */
    private boolean finishes(DueCommit commit, long tid) {
      try {
        LongSet touched = agenda.commitsThrough(tid).lastEntry().getValue();
        // An unjudged commit may have left nothing reachable.
        var size = new JudgeRecord.Size(tid, commit.flood(touched) + agenda.createdBy(tid), 0);
        if (allowance.limit().isPassedBy(size.objects(), size.reachable())
            || allowance.waits(size)) {
          return true;
        }
        for (long id : commit.own(touched).toLongArray()) {
          if (!rows.get(id).reclaimed() && rows.get(id).referrers().isWhole()) {
            found.add(id);
            tids.accept(tid);
          }
        }
        return true;
      } catch (TooLarge e) {
        return !commit.mayEndWithMore();
      }
    }

    /** Returns whether it had found anything. */
    private boolean reclaim() {
      IdSet ids = found;
      LongSummaryStatistics commits = tids;
      found = new IdSet();
      tids = new LongSummaryStatistics();
      leaveOutWhatOthersReferTo(ids, goneReferrers(ids, commits.getMax()));
      if (ids.isEmpty()) {
        return false;
      }
      if (!reclaimer.reclaim(ids, commits.getMin(), commits.getMax(), searched, allowance)) {
        throw new Unavailable("another sweep holds orphans of commits that overtake the judge");
      }
      replica.counters().get("objects_overtaking").add(ids.size());
      return true;
    }

    /** A referrer that went for a later commit would make the whole set wait for the judge. */
    private IdSet goneReferrers(IdSet ids, long horizon) {
      IdSet others = new IdSet();
      ids.forEach(id -> Arrays.stream(rows.get(id).referrers().inline()).forEach(others::add));
      IdSet gone = new IdSet();
      searched
          .askEach(
              others.without(ids),
              view,
              (to, own) -> new JudgeCalls.FindGone(to, view, horizon, own))
          .forEach(reply -> gone.addAll(reply.ids()));
      return gone;
    }

    /** An object goes only with all of its referrers that are not gone. */
    private void leaveOutWhatOthersReferTo(IdSet ids, IdSet gone) {
      for (LongList kept = new LongArrayList(ids.toArray()); !kept.isEmpty(); ) {
        kept.removeIf(id -> !hasOutsider(id, ids, gone));
        kept.forEach((long id) -> ids.remove(id));
        kept = kept.isEmpty() ? kept : new LongArrayList(ids.toArray());
      }
    }

    private boolean hasOutsider(long id, IdSet members, IdSet gone) {
      return Arrays.stream(rows.get(id).referrers().inline())
          .anyMatch(above -> !members.contains(above) && !gone.contains(above));
    }
  }
}
