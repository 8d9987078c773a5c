package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.past.Dates;
import winnow.collector.index.past.Entries;
import winnow.collector.index.past.PastLinks;
import winnow.collector.judge.JudgeCalls.Referred;
import winnow.collector.judge.JudgeCalls.Span;
import winnow.collector.reading.Reading;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.Replica;

/**
 * Answers one {@link JudgeCalls.GetSpans}. It may leave out any reference, but one that it lists
 * was there after every commit of its span in which the object existed.
 *
 * <p>Within the epoch it knows every span. Beyond it, it knows of a present reference that has no
 * entry, the span of an entry, and what the object's last use dropped.
 */
final class ReferrerSpans {
  private static final int OF_A_WIDE_ROW = 16;

  private record Change(long tid, long referrer, boolean added) {}

  private final Replica replica;
  private final Index index;
  private final JudgeCalls.GetSpans request;
  private final Reading reading;
  private final long first;
  private final long last;
  private long changesRead;

  ReferrerSpans(Replica replica, Index index, JudgeCalls.GetSpans request) {
    this.replica = replica;
    this.index = index;
    this.request = request;
    first = request.first();
    last = request.view().lens().asOf();
    reading = new Reading(replica, index, request.view()).expecting(request.ids());
  }

  /** In a fiber. */
  JudgeCalls.Spans read() {
    List<Referred> rows = new ArrayList<>();
    IdSet listed = request.ids().copy();
    LongArrayList ids = LongArrayList.wrap(listed.toArray());
    long mostRows = ids.size() + (long) request.ahead();
    for (long spans = 0; rows.size() < ids.size() && hasRoomAfter(spans); ) {
      Referred row = referred(ids.getLong(rows.size()));
      rows.add(row);
      spans += row.spans().size();
      for (Span span : row.spans()) {
        if (ids.size() < mostRows && isLocal(span.referrer()) && listed.add(span.referrer())) {
          ids.add(span.referrer());
        }
      }
    }
    JudgeService.requireUnjudged(index, first);
    return new JudgeCalls.Spans(rows, changesRead);
  }

  private boolean hasRoomAfter(long spans) {
    return spans + changesRead < index.limits().followRows();
  }

  private boolean isLocal(long id) {
    return id != Ids.ROOT && Ids.partition(id, replica.partitions()) == replica.partition();
  }

  private Referred referred(long id) {
    Row row = reading.since(id, first);
    JudgeService.requireUnjudged(index, first);
    boolean isReclaimed = replica.reclaimed().contains(id);
    if (row == null) {
      return Referred.of(Row.empty(id), isReclaimed, List.of());
    }
    long end = row.used() <= first ? last : Math.min(last, index.past().epochEnd());
    boolean isUsedLater = end < Math.min(last, row.used());
    List<Span> later = isUsedLater ? spansAfter(row, end) : List.of();
    if (isUsedLater && end < first) {
      return Referred.of(row, isReclaimed, later);
    }
    return Referred.of(row, isReclaimed, spansThrough(row, isUsedLater ? end : last, later));
  }

  /** Begins with the referrers at a TID, and goes back through their changes. */
  private List<Span> spansThrough(Row row, long tid, List<Span> later) {
    List<Change> changes = new ArrayList<>();
    Dates.ReferenceVisitor collect =
        (at, ofReferrers, other, added) -> {
          if (ofReferrers) {
            changes.add(new Change(at, other, added));
          }
        };
    int most = (int) index.limits().followLinks();
    if (index.past().forEachChange(row, first, tid, most, collect) < tid) {
      return later;
    }
    List<Span> spans = new ArrayList<>();
    Long2LongMap ends = new Long2LongLinkedOpenHashMap(2);
    ends.defaultReturnValue(tid + 1);
    someReferrers(new PastLinks(index, row, tid, false)).forEach(id -> ends.put(id, tid + 1));
    for (Span span : later) {
      if (span.from() == 0) {
        ends.put(span.referrer(), span.until());
      } else {
        spans.add(span);
      }
    }
    changesRead += changes.size();
    for (Change change : changes.reversed()) {
      if (change.added()) {
        spans.add(new Span(change.referrer(), change.tid(), ends.remove(change.referrer())));
      } else {
        ends.put(change.referrer(), change.tid());
      }
    }
    ends.forEach((referrer, end) -> spans.add(new Span(referrer, 0, end)));
    return spans;
  }

  /** After the epoch's end. One that begins at 0 covers that end. */
  private List<Span> spansAfter(Row row, long end) {
    int most = Math.max(OF_A_WIDE_ROW, 2 * index.limits().inlineLinks());
    List<Entries.Entry> some = index.past().entries(row, true, 0, most);
    Long2ObjectMap<Span> spans = new Long2ObjectLinkedOpenHashMap<>();
    some.forEach(entry -> spans.put(entry.end().other(), spanOf(entry)));
    long listedThrough = some.size() < most ? Long.MAX_VALUE : some.getLast().end().other();
    for (long id : someReferrers(new PastLinks(index, row, row.used(), false)).toLongArray()) {
      Optional<Span> own = id <= listedThrough ? Optional.empty() : spanOf(row, id);
      spans.putIfAbsent(id, own.orElse(new Span(id, 0, Entries.OPEN)));
    }
    long support = row.hints().support();
    if (support > listedThrough) {
      spanOf(row, support).ifPresent(span -> spans.put(support, span));
    }
    List<Span> all = new ArrayList<>(spans.values());
    Dates.Change change = row.used() <= last ? index.dates().find(row.used(), row.id()) : null;
    if (change != null) {
      Arrays.stream(change.referrers().dropped())
          .limit(OF_A_WIDE_ROW)
          .forEach(parent -> all.add(new Span(parent, row.used() - 1, row.used())));
    }
    all.removeIf(span -> span.until() <= Math.max(first, end) || span.from() > last);
    return all;
  }

  private Optional<Span> spanOf(Row row, long referrer) {
    return index.past().entries(row, true, referrer, 1).stream()
        .filter(entry -> entry.end().other() == referrer)
        .map(ReferrerSpans::spanOf)
        .findAny();
  }

  private static Span spanOf(Entries.Entry entry) {
    return new Span(entry.end().other(), entry.from(), entry.until());
  }

  /** The support comes first. */
  private static LongList someReferrers(PastLinks links) {
    Row row = links.row();
    LongList ids = new LongArrayList();
    if (row.isSupported()) {
      ids.add(row.hints().support());
    }
    ids.addElements(
        ids.size(),
        row.referrers().isWhole()
            ? row.referrers().inline()
            : links.page(true, 0, OF_A_WIDE_ROW).ids());
    return ids;
  }
}
