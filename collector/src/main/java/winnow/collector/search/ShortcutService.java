package winnow.collector.search;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchCalls.Walker;
import winnow.collector.search.chain.ChainService;
import winnow.model.IdSet;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.replica.chain.Shortcuts;
import winnow.runtime.Promise;

/**
 * Reads one partition for the {@link Shortcuts} of a {@link Sift}, which see only what may be dead.
 * The walks go up, since a link may have much below it that leads nowhere.
 *
 * <p>Each sift's walks go over the whole index, and many sweeps may be sifting one dead set. So a
 * younger one gets no samples while an older one walks, whose claims are likely to stop it.
 */
final class ShortcutService {
  /** A walker that has asked for nothing for so long is done. */
  private static final long TURN_MS = 3_000;

  private static final long WAIT_MS = 250;

  record GetSamples(int partition, Viewpoint view, Walker walker, long from, int every)
      implements Request<Shortcuts.Samples> {}

  record GetReferrers(int partition, Viewpoint view, Walker walker, IdSet ids)
      implements Request<Shortcuts.Links> {}

  private record Partitions(Scout scout) implements Shortcuts.Graph {
    @Override
    public Promise<Shortcuts.Samples> samples(int partition, long from, int every) {
      return ask(new GetSamples(partition, scout.view(), scout.walker(false), from, every));
    }

    @Override
    public Promise<Shortcuts.Links> links(int partition, IdSet ids) {
      return ask(new GetReferrers(partition, scout.view(), scout.walker(false), ids));
    }

    private <R> Promise<R> ask(Request<R> request) {
      return scout.copies().ask(request, scout.view());
    }
  }

  private final Replica replica;
  private final Index index;
  private @Nullable Walker oldest;
  private long turnEndsMs;

  private ShortcutService(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
  }

  static void serve(Replica replica, Index index) {
    ShortcutService service = new ShortcutService(replica, index);
    replica.network().serve(GetSamples.class, replica.partition(), service::list);
    replica.network().serve(GetReferrers.class, replica.partition(), service::read);
  }

  static Shortcuts shortcutsFor(Scout scout) {
    return new Shortcuts(
        new Partitions(scout),
        scout.replica().partitions(),
        scout.limits().spreading().sampleEvery(),
        scout.limits().followRows());
  }

  private Shortcuts.Samples list(GetSamples request) {
    if (!takeTurn(request.walker())) {
      replica.loop().sleep(WAIT_MS);
      return new Shortcuts.Samples(new IdSet(), request.from());
    }
    return ChainService.samples(
        index,
        new Reading(replica, index, request.view(), "survey_rows_read"),
        request.from(),
        request.every(),
        row -> leadsOn(row, request.view(), request.walker()));
  }

  private Shortcuts.Links read(GetReferrers request) {
    takeTurn(request.walker());
    Reading reading = new Reading(replica, index, request.view(), "survey_rows_read");
    List<Shortcuts.Linked> objects = new ArrayList<>();
    for (long id : request.ids().toArray()) {
      Row row = reading.findIfAnalysed(id);
      if (row != null && leadsOn(row, request.view(), request.walker())) {
        objects.add(Shortcuts.Linked.withSomeOf(id, row.referrers().inline()));
      }
    }
    return new Shortcuts.Links(objects);
  }

  /** Returns false if it is an older sweep's turn. */
  private boolean takeTurn(Walker walker) {
    long nowMs = replica.loop().millis();
    if (oldest != null && nowMs < turnEndsMs && oldest.goesBefore(walker)) {
      return false;
    }
    oldest = walker;
    turnEndsMs = nowMs + TURN_MS;
    return true;
  }

  private static boolean leadsOn(Row row, Viewpoint view, Walker walker) {
    return row.referents().count() > 0
        && row.referrers().inline().length > 0
        && Sift.mayBeDead(row, view, walker.ceiling());
  }
}
