package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.LongArrays;
import winnow.collector.analyser.Use;
import winnow.model.ReferenceDiff;
import winnow.replica.Rows;

/** Edits the references of rows in both directions. */
final class RowLinks {
  private final LinkEditor referents;
  private final LinkEditor referrers;

  RowLinks(Rows stored, CollectorTuning limits) {
    referents = new LinkEditor(stored, LinkChunks.REFERENTS, limits);
    referrers = new LinkEditor(stored, LinkChunks.REFERRERS, limits);
  }

  LinkChunks referents() {
    return referents.chunks();
  }

  LinkChunks referrers() {
    return referrers.chunks();
  }

  /** Reads the chunk that dropping one of the owner's references would. */
  void touch(long owner, boolean isReferrer, long id) {
    (isReferrer ? referrers : referents).touch(owner, id);
  }

  /** The row with the references that the use added, and without those that it dropped. */
  Row after(Use use, Row row) {
    long id = use.id();
    Links in = referrers.remove(id, row.referrers(), use.referrers().dropped());
    Links out = referents.remove(id, row.referents(), use.referents().dropped());
    return row.withLinks(
        referents.add(id, out, use.referents().added()),
        referrers.add(id, in, use.referrers().added()));
  }

  Row withoutReferrers(Row row, long[] dropped) {
    return row.withLinks(row.referents(), referrers.remove(row.id(), row.referrers(), dropped))
        .with(row.hints().after(new ReferenceDiff(LongArrays.EMPTY_ARRAY, dropped)), row.rank());
  }

  boolean isReferrer(long referrer, Row row) {
    return referrer >= 0 && referrers().contains(row.id(), row.referrers(), referrer);
  }

  void clear(Row row) {
    referents.clear(row.id(), row.referents());
    referrers.clear(row.id(), row.referrers());
  }
}
