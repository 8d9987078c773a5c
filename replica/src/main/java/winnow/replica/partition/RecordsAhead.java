package winnow.replica.partition;

import java.util.ArrayList;
import java.util.List;
import winnow.gate.OpenSets;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.replica.stream.BatchSplitter;

/** Gathers the shares and the small dying sets among the records that a copy is about to apply. */
final class RecordsAhead<S> implements BatchSplitter.Receiver<S> {
  /** A larger set is taken over many ticks, and without a look at its rows. */
  private static final int SMALL_SET_IDS = 4_096;

  private final List<S> shares = new ArrayList<>();
  private final IdSet dying = new IdSet();
  private final OpenSets sweeps;

  RecordsAhead(OpenSets sweeps) {
    this.sweeps = sweeps;
  }

  IdSet dying() {
    return dying;
  }

  List<S> shares() {
    return shares;
  }

  @Override
  public void share(long tid, S share) {
    shares.add(share);
  }

  @Override
  public void sweep(long tid, SweepRecord record) {
    switch (record) {
      case SweepRecord.Condemn condemn -> addIfSmall(condemn.ids());
      case SweepRecord.Execute execute ->
          sweeps.find(execute.sweep()).ifPresent(set -> addIfSmall(set.condemned()));
      default -> {}
    }
  }

  @Override
  public void notice(long tid, Notice notice) {}

  private void addIfSmall(IdSet ids) {
    if (ids.size() <= SMALL_SET_IDS) {
      dying.addAll(ids);
    }
  }
}
