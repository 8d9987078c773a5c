package winnow.collector.search.chain;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.Anchor;
import winnow.collector.search.SearchCalls.Along;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.replica.Slices;
import winnow.replica.chain.Joiner;
import winnow.replica.chain.Shortcuts;

/**
 * Reads one partition's links for a {@link ChainSampler}. A row is a link if a flood that visits
 * the object above it is sure to visit it too.
 */
public final class ChainService {
  static final long NONE = -1;

  /** Lists the sampled links of a few blocks. */
  @RequestId(value = 0x0834a0eb06818f84L, cost = Cost.PACED)
  record Sample(int partition, Viewpoint view, Along along, long from) implements Request<Listed> {}

  /**
   * {@code next} is negative after the last block. Walks from {@code oneWay} go the flood's way.
   */
  record Listed(IdSet links, IdSet oneWay, long next) {}

  @RequestId(value = 0xe5509fea8bdf54d5L, cost = Cost.PACED)
  record Step(int partition, Viewpoint view, Along along, IdSet ids) implements Request<Above> {}

  /**
   * Three entries for each id, in their order: the two objects above it, and the one that a one-way
   * link leads on to. Each may be {@link #NONE}.
   */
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

  /** In a fiber: those of the samples in a few blocks whose rows pass the test. */
  public static Shortcuts.Samples samples(
      Index index, Reading reading, long first, int every, Predicate<Row> test) {
    IdSet samples = new IdSet();
    long from = first;
    RowsAhead ahead = index.ahead().overAll();
    for (long passed = 0; from >= 0 && passed < index.limits().followRows(); ) {
      LongArrayList ids = new LongArrayList();
      ahead.reach(from);
      from = index.idsOfBlock(from, ids::add);
      passed += ids.size() + 1;
      for (long id : ids.toLongArray()) {
        Row row = Joiner.isSample(id, every) ? reading.findIfAnalysed(id) : null;
        if (row != null && test.test(row)) {
          samples.add(id);
        }
      }
    }
    return new Shortcuts.Samples(samples, from < 0 ? Slices.END : from);
  }

  private Listed list(Sample request) {
    Reading reading = new Reading(replica, index, request.view(), "survey_rows_read");
    IdSet oneWay = new IdSet();
    Predicate<Row> isLink =
        row -> {
          if (onward(row, request.view(), request.along()) != NONE) {
            oneWay.add(row.id());
          }
          return goesOn(row, request.along())
              && above(row, request.view(), request.along()).length > 0;
        };
    int every = index.limits().spreading().sampleEvery();
    Shortcuts.Samples links = samples(index, reading, request.from(), every, isLink);
    return new Listed(links.ids(), oneWay, links.next());
  }

  private Above step(Step request) {
    Reading reading = new Reading(replica, index, request.view(), "survey_rows_read");
    reading.expecting(request.ids());
    LongArrayList all = new LongArrayList();
    request
        .ids()
        .forEach(
            id -> {
              Row row = reading.findIfAnalysed(id);
              long[] above = above(row, request.view(), request.along());
              all.add(above.length > 0 ? above[0] : NONE);
              all.add(above.length > 1 ? above[1] : NONE);
              all.add(onward(row, request.view(), request.along()));
            });
    return new Above(all.toLongArray());
  }

  /** Most rows are leaves, from which a flood goes nowhere. */
  private static boolean goesOn(Row row, Along along) {
    var onward = along == Along.REFERRERS ? row.referrers() : row.referents();
    return Arrays.stream(onward.inline()).anyMatch(id -> id != row.lead());
  }

  /**
   * A link with several referents does not say from which of them a flood over referrers will come.
   * But that flood is sure to go on to its lead.
   */
  private static long onward(@Nullable Row row, Viewpoint view, Along along) {
    if (along != Along.REFERRERS || row == null || !isPassed(row, view)) {
      return NONE;
    }
    boolean isOneWay =
        row.referents().count() > 0
            && Arrays.binarySearch(row.referents().inline(), row.lead()) < 0;
    return isOneWay && row.lead() != Hints.ABSENT ? row.lead() : NONE;
  }

  private static boolean isPassed(Row row, Viewpoint view) {
    return Anchor.of(row, view) == Anchor.NONE && row.lead() != Ids.ROOT;
  }

  /** A list that is linked both ways may be entered from either end, whatever its leads say. */
  private static long[] above(@Nullable Row row, Viewpoint view, Along along) {
    if (row == null || !isPassed(row, view)) {
      return new long[0];
    }
    long[] referrers = row.referrers().inline();
    if (along == Along.ORPHANS || (along == Along.REACHED && row.referrers().count() == 1)) {
      return row.referrers().count() == 1 ? referrers : new long[0];
    }
    long[] referents = row.referents().inline();
    long[] mutual =
        Arrays.stream(referrers).filter(id -> Arrays.binarySearch(referents, id) >= 0).toArray();
    return mutual.length == 2
        ? mutual
        : Arrays.stream(mutual).filter(id -> id == row.lead()).toArray();
  }
}
