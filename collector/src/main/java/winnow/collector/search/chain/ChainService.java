package winnow.collector.search.chain;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchCalls.Along;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Request;
import winnow.replica.Replica;

/**
 * Reads one partition's links for a {@link Survey}. A row is a link if a flood that visits the
 * object above it is sure to visit it too.
 */
public final class ChainService {
  static final long NONE = -1;

  /** Lists the sampled links of a few blocks. */
  record Sample(int partition, Viewpoint view, Along along, long from) implements Request<Listed> {}

  /** {@code next} is negative after the last block. */
  record Listed(IdSet links, long next) {}

  record Step(int partition, Viewpoint view, Along along, IdSet ids) implements Request<Above> {}

  /** Two entries for each id, in their order: the objects above it, or {@link #NONE}. */
  record Above(long[] ids) {}

  private final Replica replica;
  private final Index index;

  private ChainService(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
  }

  public static void serve(Replica replica, Index index) {
    ChainService service = new ChainService(replica, index);
    replica.network().serve(Sample.class, replica.partition(), service::list);
    replica.network().serve(Step.class, replica.partition(), service::step);
  }

  /** Whether the id is among the one in {@code every} from which walks start. */
  static boolean isSample(long id, int every) {
    return Long.remainderUnsigned(HashCommon.murmurHash3(id), every) == 0;
  }

  private Listed list(Sample request) {
    Reading reading = new Reading(replica, index, request.view(), "survey_rows_read");
    int every = index.limits().spreading().sampleEvery();
    IdSet links = new IdSet();
    long from = request.from();
    for (long passed = 0; from >= 0 && passed < index.limits().followRows(); ) {
      LongArrayList ids = new LongArrayList();
      from = index.idsOfBlock(from, ids::add);
      passed += ids.size() + 1;
      for (long id : ids.toLongArray()) {
        Row row = isSample(id, every) ? reading.findIfAnalysed(id) : null;
        if (row != null && goesOn(row, request.along())) {
          if (above(row, request.view(), request.along()).length > 0) {
            links.add(id);
          }
        }
      }
    }
    return new Listed(links, from);
  }

  private Above step(Step request) {
    Reading reading = new Reading(replica, index, request.view(), "survey_rows_read");
    LongArrayList all = new LongArrayList();
    request
        .ids()
        .forEach(
            id -> {
              long[] above = above(reading.findIfAnalysed(id), request.view(), request.along());
              all.add(above.length > 0 ? above[0] : NONE);
              all.add(above.length > 1 ? above[1] : NONE);
            });
    return new Above(all.toLongArray());
  }

  /** Most rows are leaves, from which a flood goes nowhere. */
  private static boolean goesOn(Row row, Along along) {
    var onward = along == Along.REFERRERS ? row.referrers() : row.referents();
    return Arrays.stream(onward.inline()).anyMatch(id -> id != row.lead())
        || (along == Along.REFERRERS && isOneWayLink(row));
  }

  private static boolean isOneWayLink(Row row) {
    return row.referrers().count() == 1
        && row.referents().count() == 1
        && !Arrays.equals(row.referrers().inline(), row.referents().inline());
  }

  /** A list that is linked both ways may be entered from either end, whatever its leads say. */
  private static long[] above(@Nullable Row row, Viewpoint view, Along along) {
    if (row == null || row.used() > view.horizon() || row.lead() == Ids.ROOT) {
      return new long[0];
    }
    long[] referrers = row.referrers().inline();
    if (along == Along.ORPHANS) {
      return row.referrers().count() == 1 ? referrers : new long[0];
    }
    long[] referents = row.referents().inline();
    if (isOneWayLink(row)) {
      return referents;
    }
    long[] mutual =
        Arrays.stream(referrers).filter(id -> Arrays.binarySearch(referents, id) >= 0).toArray();
    return mutual.length == 2
        ? mutual
        : Arrays.stream(mutual).filter(id -> id == row.lead()).toArray();
  }
}
