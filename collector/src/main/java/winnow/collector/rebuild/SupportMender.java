package winnow.collector.rebuild;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.index.CollectorTuning;
import winnow.collector.judge.SupportLog;
import winnow.collector.reading.Viewpoint;
import winnow.collector.rebuild.hints.HintCalls;
import winnow.model.log.CollectorRecord.Lowered;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Gives supports to the copies that lack some, while the index is in use. It runs beside the judge,
 * and repeats a {@link HintFlood} until no copy asks for one.
 *
 * <p>The copies that lack supports are the walkers. The judge logs what they find between two
 * commits, so every copy gets it, also one that is away. The flood goes on below an object only
 * once that is logged. So each new support already hangs from the root by supports, and none can
 * close a cycle, whatever the other copies knew and wherever the flood breaks off.
 */
public final class SupportMender {
  private static final Logger LOG = LoggerFactory.getLogger(SupportMender.class);
  private static final long CHECK_MS = 500;

  /** The judge waits no longer for a walker's lines. */
  private static final long LINES_MS = 2_000;

  /** A walker that has not answered so often in a row is lost. */
  private static final int MOST_MISSES = 5;

  private final Replica replica;
  private final CollectorTuning limits;
  private final SupportLog log;
  private final Predicate<String> slow;
  private boolean isWanted;

  private SupportMender(
      Replica replica, CollectorTuning limits, SupportLog log, Predicate<String> slow) {
    this.replica = replica;
    this.limits = limits;
    this.log = log;
    this.slow = slow;
  }

  /** For a copy of the judge's partition. It runs for as long as the copy lives. */
  public static void start(
      Replica replica, CollectorTuning limits, SupportLog log, Predicate<String> slow) {
    SupportMender mender = new SupportMender(replica, limits, log, slow);
    replica.network().serve(HintCalls.WantSupports.class, replica.partition(), _ -> mender.want());
    replica.loop().repeat(CHECK_MS, mender::turn);
  }

  private Request.Done want() {
    if (!replica.leads()) {
      throw new Unavailable("this copy is not the judge");
    }
    isWanted = true;
    return new Request.Done();
  }

  private void turn() {
    if (!isWanted) {
      return;
    }
    isWanted = false;
    SupportLog.Run run = log.begin();
    int calls = HintFlood.SMALL_CALLS_AS_ONE * limits.sweeping().buildCalls();
    Fanout fanout = new Fanout(replica.loop(), replica.network(), calls);
    var lacks = HintFlood.canvass(fanout, replica.cluster().topology(), replica.position());
    if (lacks.stream().anyMatch(copies -> copies.containsValue(true))) {
      new Attempt(new HintFlood(fanout, limits, lacks, slow), run).run();
    }
  }

  private final class Attempt {
    private final HintFlood flood;
    private final SupportLog.Run run;
    private long found;

    Attempt(HintFlood flood, SupportLog.Run run) {
      this.flood = flood;
      this.run = run;
    }

    void run() {
      LOG.info("some copies of the index lack supports, so a flood from the root begins");
      try {
        int levels = flood.walk(0, this::logLevel);
        LOG.info("the flood has found {} supports in {} levels", found, levels);
        boolean isFinal = found == 0 && flood.hasLeftOut();
        flood.end(isFinal ? HintCalls.Outcome.FINAL : HintCalls.Outcome.WALKED);
      } catch (Unavailable e) {
        LOG.warn(
            "the flood of supports will begin again, and keep what it has logged: {}",
            e.getMessage());
        flood.end(HintCalls.Outcome.NOTHING);
      }
    }

    private void logLevel(SortedMap<Integer, Integer> unwritten, int nextLevel) {
      List<Source> sources = new ArrayList<>();
      unwritten.forEach((partition, count) -> sources.add(new Source(partition, count)));
      while (!sources.isEmpty()) {
        long tookMs = run.log(view -> lines(sources, view));
        sources.removeIf(Source::isDrained);
        // The judge keeps at least half of its time.
        replica.loop().sleep(tookMs);
      }
      flood.walkTheLogged(List.copyOf(unwritten.keySet()), nextLevel, replica.position());
    }

    private List<Lowered> lines(List<Source> sources, Viewpoint view) {
      int share = Math.ceilDiv(limits.storage().hinting().stepIds(), sources.size());
      int each = Math.min(share, limits.paging().recordIds());
      var replies = sources.stream().map(it -> replica.loop().fork(() -> it.next(view, each)));
      List<Lowered> lines =
          Promise.awaitAll(replies.toList()).stream().flatMap(List::stream).toList();
      found += lines.size();
      return lines;
    }

    /** One walker's supports of a level. */
    private final class Source {
      private final int partition;
      private final int count;
      private int taken;
      private int misses;

      Source(int partition, int count) {
        this.partition = partition;
        this.count = count;
      }

      boolean isDrained() {
        return taken >= count;
      }

      List<Lowered> next(Viewpoint view, int most) {
        long memory = Objects.requireNonNull(flood.memories().get(partition));
        var request = new HintCalls.GetLines(partition, memory, view, taken, most);
        try {
          var reply = replica.network().call(flood.walker(partition), request, LINES_MS).await();
          taken += most;
          misses = 0;
          return reply.lines();
        } catch (Unavailable e) {
          if (++misses >= MOST_MISSES) {
            throw e;
          }
          return List.of();
        }
      }
    }
  }
}
