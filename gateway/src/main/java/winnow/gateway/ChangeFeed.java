package winnow.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.ledger.feed.ChangePage;
import winnow.ledger.feed.FeedCalls;
import winnow.ledger.feed.FeedTuning;
import winnow.model.HistoryId;
import winnow.model.Topology;
import winnow.model.message.LedgerCalls;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Answers a gateway's subscribers.
 *
 * <p>Those who wait for news are woken together, on a beat that slows as their number grows. So
 * they ask for the same page, and the gateway sends a bounded number of replies a second.
 */
public final class ChangeFeed {
  private static final int WAKINGS_A_MS = 5;
  private static final long LONGEST_BEAT_MS = 200;

  private final Loop loop;
  private final Cluster cluster;
  private final Supplier<LedgerCalls.Newest> newest;
  private final PageCache pages;
  private final int replyIds;
  private @Nullable Promise<Boolean> beat;

  /** How many were woken by the last beat, and how many wait for the next. */
  private int woken;

  private int sleepers;

  /** {@code newest} waits for the leader's word on where the log ends. */
  public ChangeFeed(
      Loop loop, Cluster cluster, Supplier<LedgerCalls.Newest> newest, FeedTuning tuning) {
    this.loop = loop;
    this.cluster = cluster;
    this.newest = newest;
    replyIds = tuning.replyIds();
    pages = new PageCache(loop, cluster, tuning.cachedIds());
  }

  /**
   * In a fiber: up to {@code limit} commits after a TID that this log gave. Without a wait, it
   * reaches every commit that was acknowledged before the call, unless the reply is full. With one,
   * it returns as soon as it has any.
   */
  public ChangePage after(long tid, HistoryId history, int limit, long waitMs) {
    long deadline = loop.millis() + waitMs;
    // This gateway may lack only the newest term, so the leader is asked before any refusal.
    boolean mustAsk = waitMs == 0 || tid > pages.newest() || cluster.topology().lacks(tid, history);
    long target = mustAsk ? endFor(tid, history).lastCommit() : tid;
    requireKept(tid, history);
    boolean pastLastCommit = tid > target;
    if (pastLastCommit && history.isNone()) {
      requireOwnRecord(tid);
    }
    while (true) {
      if (waitMs > 0) {
        awaitBeat();
      }
      ChangePage reply =
          collect(tid, pastLastCommit || !history.isNone(), limit, target, waitMs > 0);
      requireKept(tid, history);
      boolean timeIsUp = loop.millis() >= deadline;
      if (reply.commits().isEmpty() && timeIsUp && pastLastCommit) {
        // The ledger forgets such a TID after a window, so an idle subscriber gets a fresh one.
        LedgerCalls.Newest end = endFor(tid, history);
        if (end.lastCommit() <= tid) {
          return new ChangePage(end.position(), List.of());
        }
        target = end.lastCommit();
      } else if (!reply.commits().isEmpty() || timeIsUp) {
        return reply;
      }
    }
  }

  /** A bare number must be the TID of a record, so it cannot lie in an outage. */
  private void requireKept(long tid, HistoryId history) {
    Topology topology = cluster.topology();
    if (history.isNone() ? topology.doubts(tid) : topology.lacks(tid, history)) {
      throw Refusal.ofLostHistory(tid);
    }
  }

  private void requireOwnRecord(long tid) {
    if (cluster.askLedger(new FeedCalls.FindRecord(tid)) == FeedCalls.Finding.UNKNOWN) {
      throw new Refusal(
          Refusal.Code.SNAPSHOT_TOO_OLD,
          "TID "
              + tid
              + " is not one that this database gave within the last grace window. It may be older, another cluster's, or a time of day. Drop what you have cached, and go on from the TID of a new read without \"at\"");
    }
  }

  /**
   * A bare TID between two commits may be another cluster's. Readers also use the one just below a
   * commit.
   */
  private void requireOwn(long tid, ChangePage page) {
    List<ChangePage.Change> later = page.commitsAfter(tid);
    if (!later.isEmpty() && page.lastUpTo(tid) < tid && later.getFirst().tid() != tid + 1) {
      requireOwnRecord(tid);
    }
  }

  private LedgerCalls.Newest endFor(long tid, HistoryId history) {
    LedgerCalls.Newest end = newest.get();
    requireKept(tid, history);
    if (tid > end.position()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "after " + tid + " is in the future: the newest TID is " + end.lastCommit());
    }
    return end;
  }

  private ChangePage collect(
      long tid, boolean knownAsOwn, int limit, long target, boolean wantsNews) {
    List<ChangePage.Change> commits = new ArrayList<>();
    long giveUpMs = loop.millis() + Cluster.DEFAULT_TIMEOUT_MS;
    long through = tid;
    long weight = 0;
    for (boolean first = true; commits.size() < limit && weight < replyIds; first = false) {
      boolean mustAsk = through < target || (first && wantsNews);
      Optional<ChangePage> page = mustAsk ? Optional.of(fetch(through)) : pages.kept(through);
      if (page.isEmpty()) {
        break;
      }
      if (first && !knownAsOwn) {
        requireOwn(tid, page.get());
      }
      for (ChangePage.Change commit : page.get().commitsAfter(through)) {
        if (commits.size() < limit && weight < replyIds) {
          commits.add(commit);
          weight += commit.weight();
          through = commit.tid();
        }
      }
      if (through < target && loop.millis() > giveUpMs) {
        throw new Unavailable("the ledger did not give the changes through " + target + " in time");
      }
    }
    return new ChangePage(tid, commits);
  }

  private ChangePage fetch(long tid) {
    if (pages.get(tid) instanceof FeedCalls.Found(ChangePage page)) {
      return page;
    }
    requireKept(tid, HistoryId.NONE);
    throw new Refusal(
        Refusal.Code.SNAPSHOT_TOO_OLD,
        "TID "
            + tid
            + " is older than the feed, which reaches back one grace window. Drop what you have cached, and go on from the TID of a new read");
  }

  private void awaitBeat() {
    if (beat == null) {
      Promise<Boolean> next = new Promise<>();
      beat = next;
      loop.after(
          Math.clamp(woken / WAKINGS_A_MS, 1, LONGEST_BEAT_MS),
          () -> {
            beat = null;
            woken = Math.max(sleepers, woken * 7 / 8);
            sleepers = 0;
            next.complete(true);
          });
    }
    sleepers++;
    beat.await();
  }
}
