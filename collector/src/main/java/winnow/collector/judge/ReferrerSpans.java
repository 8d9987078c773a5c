package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.past.Dates;
import winnow.collector.judge.JudgeCalls.Span;
import winnow.collector.reading.Reading;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.Replica;

/**
 * Answers one {@link JudgeCalls.GetSpans}. It may leave out any reference, but one that it lists
 * was there after every commit of its span.
 */
final class ReferrerSpans {
  /** It goes on to so many referrers in its own partition, which saves round trips on a chain. */
  private static final int ROWS_AHEAD = 256;

  private static final int OF_A_WIDE_ROW = 16;

  private final Replica replica;
  private final Index index;
  private final JudgeCalls.GetSpans request;
  private final Reading reading;
  private long changesRead;

  ReferrerSpans(Replica replica, Index index, JudgeCalls.GetSpans request) {
    this.replica = replica;
    this.index = index;
    this.request = request;
    reading = new Reading(replica, index, request.view()).expecting(request.ids());
  }

  /** In a fiber. */
  JudgeCalls.Spans read() {
    List<JudgeCalls.Referred> rows = new ArrayList<>();
    IdSet listed = request.ids().copy();
    LongArrayList ids = LongArrayList.wrap(listed.toArray());
    long mostRows = ids.size() + (long) ROWS_AHEAD;
    for (long spans = 0; rows.size() < ids.size() && hasRoomAfter(spans); ) {
      long id = ids.getLong(rows.size());
      List<Span> own = spansOf(id);
      rows.add(new JudgeCalls.Referred(id, own));
      spans += own.size();
      for (Span span : own) {
        if (ids.size() < mostRows && isLocal(span.referrer()) && listed.add(span.referrer())) {
          ids.add(span.referrer());
        }
      }
    }
    JudgeService.requireUnjudged(index, request.first() - 1);
    return new JudgeCalls.Spans(rows, changesRead);
  }

  private boolean hasRoomAfter(long spans) {
    return spans + changesRead < index.limits().followRows();
  }

  private boolean isLocal(long id) {
    return id != Ids.ROOT && Ids.partition(id, replica.partitions()) == replica.partition();
  }

  /** Begins with the referrers after the lens's commit, and goes back through their changes. */
  private List<Span> spansOf(long id) {
    Row row = reading.living(id);
    if (row == null) {
      return List.of();
    }
    long use = reading.lastUse(row);
    Long2LongMap ends = referrersAtTheEnd(row);
    List<Span> spans = new ArrayList<>();
    for (Dates.Change change;
        use >= request.first() && (change = reading.change(id, use)) != null; ) {
      if (++changesRead + spans.size() + ends.size() > index.limits().followLinks()) {
        return List.of();
      }
      for (long referrer : change.referrers().added()) {
        spans.add(new Span(referrer, use, ends.remove(referrer)));
      }
      for (long referrer : change.referrers().dropped()) {
        ends.put(referrer, use);
      }
      use = change.previous();
    }
    // A use that has no date created the object.
    long from = Math.max(use, request.first());
    ends.forEach((referrer, end) -> spans.add(new Span(referrer, from, end)));
    return spans;
  }

  private Long2LongMap referrersAtTheEnd(Row row) {
    long end = request.view().lens().asOf() + 1;
    Long2LongMap ends = new Long2LongLinkedOpenHashMap(2);
    ends.defaultReturnValue(end);
    if (row.isSupported()) {
      ends.put(row.hints().support(), end);
    }
    for (long referrer :
        row.referrers().isWhole()
            ? row.referrers().inline()
            : reading.page(row.id(), true, 0, OF_A_WIDE_ROW).ids()) {
      ends.put(referrer, end);
    }
    return ends;
  }
}
