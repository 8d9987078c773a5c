package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.LongArrays;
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
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;
import winnow.replica.chain.Shortcuts;
import winnow.runtime.Promise;

/**
 * Reads one partition for the {@link Shortcuts} of a {@link SharedReferentSearch}. The walks go up,
 * since a link may have much below it that leads nowhere.
 *
 * <p>Each sift's walks go over the whole index, and many sweeps may be sifting one dead set. So a
 * younger one gets no samples while an older one walks, whose claims are likely to stop it.
 */
final class ShortcutService {
  /** A walker that has asked for nothing for so long is done. */
  private static final long TURN_MS = 3_000;

  private static final long WAIT_MS = 250;

  @RequestId(value = 0x98ad77cad3e26659L, cost = Cost.PACED)
  record GetSamples(int partition, Viewpoint view, Walker walker, long from, int every)
      implements Request<Shortcuts.Samples> {}

  @RequestId(value = 0x6c3ad7aa85c2bc39L, cost = Cost.PACED)
  record GetReferrers(int partition, Viewpoint view, Walker walker, IdSet ids)
      implements Request<Shortcuts.Links> {}

  private record Turn(Walker oldest, long endsMs) {}

  private record Partitions(SearchContext context, Viewpoint view) implements Shortcuts.Graph {
    @Override
    public Promise<Shortcuts.Samples> samples(int partition, long from, int every) {
      return ask(new GetSamples(partition, view, context.walker(false), from, every));
    }

    @Override
    public Promise<Shortcuts.Links> links(int partition, IdSet ids) {
      return ask(new GetReferrers(partition, view, context.walker(false), ids));
    }

    private <R> Promise<R> ask(Request<R> request) {
      return context.copies().ask(request, view);
    }
  }

  private final Replica replica;
  private final Index index;
  private @Nullable Turn turn;

  private ShortcutService(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
  }

  static void serve(Replica replica, Index index) {
    ShortcutService service = new ShortcutService(replica, index);
    replica.network().serve(GetSamples.class, replica.partition(), service::list);
    replica.network().serve(GetReferrers.class, replica.partition(), service::read);
  }

  static Shortcuts shortcutsFor(SearchContext context) {
    return new Shortcuts(
        new Partitions(context, context.view()),
        context.replica().partitions(),
        context.limits().spreading().sampleEvery(),
        context.limits().followRows());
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
        row -> links(row, request.view(), request.walker()).length > 0);
  }

  private Shortcuts.Links read(GetReferrers request) {
    takeTurn(request.walker());
    Reading reading = new Reading(replica, index, request.view(), "survey_rows_read");
    reading.expecting(request.ids());
    List<Shortcuts.Linked> objects = new ArrayList<>();
    for (long id : request.ids().toArray()) {
      Row row = reading.findIfAnalysed(id);
      long[] links = links(row, request.view(), request.walker());
      if (links.length > 0) {
        objects.add(Shortcuts.Linked.withSomeOf(id, links));
      }
    }
    return new Shortcuts.Links(objects);
  }

  /** Returns false if it is an older sweep's turn. */
  private boolean takeTurn(Walker walker) {
    long nowMs = replica.loop().millis();

    if (turn != null && nowMs < turn.endsMs() && turn.oldest().goesBefore(walker)) {
      return false;
    }
    turn = new Turn(walker, nowMs + TURN_MS);
    return true;
  }

  private static long[] links(@Nullable Row row, Viewpoint view, Walker walker) {
    if (row == null || row.referents().count() == 0) {
      return LongArrays.EMPTY_ARRAY;
    }
    return SharedReferentSearch.mayBeDead(row, view, walker.ceiling())
        ? row.referrers().inline()
        : LongArrays.EMPTY_ARRAY;
  }
}
