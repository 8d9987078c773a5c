package winnow.ledger.leader;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import winnow.ledger.News;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.Write;
import winnow.runtime.Loop;

/**
 * The {@link News} of the batches that this leader has lately committed. It has all that happened
 * to objects after {@code start}. Whatever it cannot describe, such as an import, moves the start.
 */
final class NewsRing {
  /** It holds bodies, which must be erased. */
  private static final long KEPT_MS = 10_000;

  private static final long BYTES_A_RECORD = 100;
  private static final int MOST_LISTENERS = 1_024;

  private static final class Item {
    final long end;
    final long committedMs;
    final List<News.Written> commits = new ArrayList<>();
    final List<IdSet> reclaimed = new ArrayList<>(0);
    long bytes;

    Item(long end, long committedMs) {
      this.end = end;
      this.committedMs = committedMs;
    }
  }

  private record Execute(long tid, IdSet ids) {}

  private final Loop loop;
  private final LedgerState state;
  private final News.Tuning tuning;
  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private final ArrayDeque<Execute> uncommitted = new ArrayDeque<>();
  private final Long2LongOpenHashMap sentThrough = new Long2LongOpenHashMap();
  private long start;
  private long bytes;
  private long lastCommit;
  private long topologyVersion = -1;
  private boolean isWanted;
  private long contentAllowance;
  private long allowedAtMs;

  NewsRing(Loop loop, LedgerState state, News.Tuning tuning) {
    this.loop = loop;
    this.state = state;
    this.tuning = tuning;
    allowedAtMs = loop.millis();
    restart();
  }

  /** The record at this TID, just appended, reclaims the ids. They must not change afterwards. */
  void reclaims(long tid, IdSet ids) {
    uncommitted.add(new Execute(tid, ids));
  }

  /** The state has just applied this batch. */
  void committed(Batch batch) {
    Item item = new Item(batch.last(), loop.millis());
    while (!uncommitted.isEmpty() && uncommitted.getFirst().tid() <= item.end) {
      IdSet ids = uncommitted.remove().ids();
      item.reclaimed.add(ids);
      item.bytes += BYTES_A_RECORD + ids.bytes();
    }

    if (!isWanted() || state.lastImport().open() || !addCommits(batch, item)) {
      restart();
      return;
    }
    if (item.bytes > 0) {
      items.add(item);
      bytes += item.bytes;
    }
    while (!items.isEmpty()
        && (bytes > tuning.keptBytes()
            || items.getFirst().committedMs < item.committedMs - KEPT_MS)) {
      Item oldest = items.remove();
      bytes -= oldest.bytes;
      start = oldest.end;
    }
  }

  /** What happened between a position that a leader has reported, and the state's. */
  News after(Position heard, long listener) {
    long from = Math.max(heard.tid(), sentThrough.get(listener));
    if (!isWanted() || heard.term() != state.topology().term() || from < start) {
      return News.GAP;
    }
    if (sentThrough.size() >= MOST_LISTENERS) {
      sentThrough.clear();
    }
    sentThrough.put(listener, state.position());

    ArrayDeque<Item> missed = new ArrayDeque<>();
    long missedBytes = 0;
    for (Item item : items.reversed()) {
      if (item.end <= from) {
        break;
      }
      missed.addFirst(item);
      missedBytes += item.bytes;
    }

    List<News.Written> commits = new ArrayList<>();
    List<IdSet> reclaimed = new ArrayList<>(0);
    for (Item item : missed) {
      commits.addAll(item.commits);
      reclaimed.addAll(item.reclaimed);
    }
    if (missedBytes > tuning.answerBytes()) {
      commits.replaceAll(News.Written::withoutContents);
    }
    return new News(true, from, commits, reclaimed);
  }

  /** Returns whether the item now has every write of the batch. */
  private boolean addCommits(Batch batch, Item item) {
    long earned = (item.committedMs - allowedAtMs) * tuning.contentBytesAMs();
    contentAllowance = Math.min(tuning.answerBytes(), contentAllowance + earned);
    allowedAtMs = item.committedMs;

    for (Entry entry : batch.entries()) {
      if (entry.record() instanceof Commit commit) {
        item.bytes += BYTES_A_RECORD + (long) Long.BYTES * commit.writes().size();
        if (item.bytes > tuning.keptBytes() || commit.isInParts()) {
          return false;
        }
        long allowed = contentAllowance;
        item.commits.add(describe(entry.tid(), commit));
        item.bytes += allowed - contentAllowance;
        lastCommit = entry.tid();
      }
    }
    // The end of an import counts as a commit, and has no record of its writes.
    return lastCommit == state.newest().lastCommit() && state.lastImport().end() <= start;
  }

  private News.Written describe(long tid, Commit commit) {
    LongArrayList created = new LongArrayList(0);
    LongArrayList replaced = new LongArrayList(0);
    List<News.Content> contents = new ArrayList<>(0);

    for (Write write : commit.writes()) {
      long size = Write.bytes(write.refs(), write.size());
      if (write.creates()) {
        created.add(write.id());
      } else if (isWhole(write)
          && size <= tuning.largestObject()
          && BYTES_A_RECORD + size <= contentAllowance) {
        contentAllowance -= BYTES_A_RECORD + size;
        contents.add(new News.Content(write.id(), write.refs(), write.body()));
      } else {
        replaced.add(write.id());
      }
    }
    return new News.Written(tid, created.toLongArray(), replaced.toLongArray(), contents);
  }

  private static boolean isWhole(Write write) {
    return !write.isEdit() && write.body().length == write.size();
  }

  private boolean isWanted() {
    Topology topology = state.topology();
    if (topology.version() != topologyVersion) {
      topologyVersion = topology.version();
      long gateways = topology.nodes(Role.GATEWAY).stream().filter(Topology.Node::up).count();
      isWanted = gateways <= tuning.mostGateways();
    }
    return isWanted;
  }

  private void restart() {
    items.clear();
    bytes = 0;
    start = state.position();
    lastCommit = state.newest().lastCommit();
  }
}
