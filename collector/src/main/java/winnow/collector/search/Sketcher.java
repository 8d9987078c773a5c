package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.Links;
import winnow.collector.index.Row;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.replica.Replica;

/** Reads one partition's rows as {@link SearchCalls.Sketch sketches}. */
public record Sketcher(Replica replica, Index index) {
  /** How many referrers to offer from the chunks of a row that names none itself. */
  private static final int SAMPLE = 8;

  /** In a fiber. {@code claimed} are those of the ids that an older sweep has claimed. */
  public List<SearchCalls.Sketch> read(Viewpoint view, IdSet ids, IdSet claimed) {
    Reading reading = new Reading(replica, index, view).expecting(ids);
    List<SearchCalls.Sketch> rows = new ArrayList<>();
    ids.forEach(id -> rows.add(sketch(id, reading, view, claimed.contains(id))));
    return rows;
  }

  private SearchCalls.Sketch sketch(long id, Reading reading, Viewpoint view, boolean claimed) {
    if (view.lens().side() == Lens.Side.LIVING
        && index.marks().drafts().of(view.lens().attempt()).detaches(id, false)) {
      return bare(id, Anchor.NONE, Rank.TOP, false, true);
    }
    Row row = reading.find(id);
    if (row == null && !reading.isGone(id)) {
      return bare(id, Anchor.NONE, Rank.TOP, false, false);
    }
    if (row == null) {
      return view.judges()
          ? bare(id, Anchor.NONE, Rank.TOP, false, true)
          : bare(id, Anchor.RECLAIMED, Rank.BOTTOM, false, false);
    }
    Anchor anchor = Anchor.of(row, view);
    if (claimed) {
      return bare(id, anchor, row.rank(), row.isSupported(), false);
    }
    Links referents = row.referents();
    boolean allReferrers = row.referrers().isWhole();
    return new SearchCalls.Sketch(
        id,
        anchor,
        row.used(),
        row.due(),
        row.rank(),
        row.isSupported(),
        row.releasedDue() >= row.used(),
        false,
        likeliestReferrers(row, reading, view),
        allReferrers,
        referents.inline(),
        referents.isWhole());
  }

  private static SearchCalls.Sketch bare(
      long id, Anchor anchor, Rank rank, boolean supported, boolean hidden) {
    return new SearchCalls.Sketch(
        id,
        anchor,
        0,
        0,
        rank,
        supported,
        false,
        hidden,
        LongArrays.EMPTY_ARRAY,
        hidden,
        LongArrays.EMPTY_ARRAY,
        false);
  }

  private long[] likeliestReferrers(Row row, Reading reading, Viewpoint view) {
    LongArrayList ordered = new LongArrayList();
    LongConsumer offer =
        referrer -> {
          if (referrer != Hints.ABSENT && !ordered.contains(referrer)) {
            ordered.add(referrer);
          }
        };
    offer.accept(row.lead());
    offer.accept(row.hints().likely());
    Arrays.stream(row.referrers().inline()).forEach(offer);
    if (!row.referrers().isWhole() && (view.judges() || !row.isSupported())) {
      Arrays.stream(
              view.judges()
                  ? reading.page(row.id(), true, 0, SAMPLE).ids()
                  : index.referrers().list(row.id(), row.referrers(), 0, SAMPLE))
          .forEach(offer);
    }
    return ordered.toLongArray();
  }
}
