package winnow.collector.search;

import java.util.ArrayList;
import java.util.List;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.chain.ChainService;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.replica.chain.Shortcuts;
import winnow.runtime.Promise;

/** The index as the {@link Shortcuts} of a {@link Sift} see it: only what may be dead. */
record IndexShortcuts(Scout scout) implements Shortcuts.Graph {
  record GetSamples(int partition, Viewpoint view, Rank lowest, long from, int every)
      implements Request<Shortcuts.Samples> {}

  record GetRefs(int partition, Viewpoint view, Rank lowest, IdSet ids)
      implements Request<Shortcuts.Refs> {}

  static Shortcuts of(Scout scout) {
    return new Shortcuts(
        new IndexShortcuts(scout),
        scout.replica().partitions(),
        scout.limits().spreading().sampleEvery(),
        scout.limits().followRows());
  }

  static void serve(Replica replica, Index index) {
    int partition = replica.partition();
    replica.network().serve(GetSamples.class, partition, request -> list(replica, index, request));
    replica.network().serve(GetRefs.class, partition, request -> read(replica, index, request));
  }

  @Override
  public Promise<Shortcuts.Samples> samples(int partition, long from, int every) {
    var request = new GetSamples(partition, scout.view(), scout.ceiling(), from, every);
    return scout.copies().ask(request, scout.view());
  }

  @Override
  public Promise<Shortcuts.Refs> refs(int partition, IdSet ids) {
    return scout.copies().ask(new GetRefs(partition, scout.view(), scout.ceiling(), ids), scout.view());
  }

  private static Shortcuts.Samples list(Replica replica, Index index, GetSamples request) {
    Reading reading = new Reading(replica, index, request.view(), "survey_rows_read");
    return ChainService.samples(
        index, reading, request.from(), request.every(), row -> leadsOn(row, request.view(), request.lowest()));
  }

  private static Shortcuts.Refs read(Replica replica, Index index, GetRefs request) {
    Reading reading = new Reading(replica, index, request.view(), "survey_rows_read");
    List<Shortcuts.Referrer> objects = new ArrayList<>();
    for (long id : request.ids().toArray()) {
      Row row = reading.findIfAnalysed(id);
      if (row != null && leadsOn(row, request.view(), request.lowest())) {
        objects.add(Shortcuts.Referrer.withSomeOf(id, row.referents().inline()));
      }
    }
    return new Shortcuts.Refs(objects);
  }

  private static boolean leadsOn(Row row, Viewpoint view, Rank lowest) {
    return row.referents().inline().length > 0 && Sift.mayBeDead(row, view, lowest);
  }
}
