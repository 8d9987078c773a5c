package winnow.collector.purge;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.collector.purge.SurvivorLookup.Survivors;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Records;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/**
 * Makes a {@link SurvivorLookup} in two hops if it concerns many partitions. After a large set each
 * partition would otherwise ask every other about a few ids.
 *
 * <p>With 1,024 partitions there are 32 groups of 32. All of one group send their ids for another
 * to the same member of it. That relay joins the questions that come together, and asks its own
 * group. So a partition calls 64 others at most.
 */
final class SurvivorRelay {
  /** The ids lie in the partition's group. */
  @RequestId(value = 0x883cf4c0cfef3242L, cost = Cost.PACED)
  record AskGroup(int partition, long position, IdSet ids, long due)
      implements Request<Survivors> {}

  /** Questions that will be asked as one. */
  private final class Gathering {
    final IdSet ids = new IdSet();
    final Promise<Survivors> answer = replica.loop().fork(this::askSoon);
    long position;
    long due = Long.MAX_VALUE;

    private Survivors askSoon() {
      replica.loop().sleep(gatherMs);
      gathering = null;
      return SurvivorLookup.among(ids, due, copies, new Viewpoint(position, 0, false, 0));
    }
  }

  /** A lookup may ask one partition directly for so many rows of a batch, which comes to 64. */
  private static final int ROWS_A_DIRECT_CALL = 256;

  private final Replica replica;
  private final IndexClient copies;
  private final int mostDirectCalls;
  private final int groupSize;
  private final long gatherMs;
  private @Nullable Gathering gathering;

  SurvivorRelay(Replica replica, IndexClient copies, CollectorTuning limits) {
    this.replica = replica;
    this.copies = copies;
    mostDirectCalls = Math.max(2, limits.purgeIds() / ROWS_A_DIRECT_CALL);
    gatherMs = Math.min(Records.gatherMs(replica), limits.sweeping().quickTimeoutMs() / 8);
    groupSize = IntMath.sqrt(replica.partitions(), RoundingMode.UP);
    replica.network().serve(AskGroup.class, replica.partition(), this::answer);
  }

  /** In a fiber. */
  Survivors among(IdSet referents, long due, Viewpoint view) {
    Map<Integer, IdSet> shares = referents.byPartition(replica.partitions());
    if (shares.size() <= mostDirectCalls) {
      return SurvivorLookup.among(referents, due, copies, view);
    }
    Map<Integer, IdSet> byRelay = new TreeMap<>();
    shares.forEach(
        (partition, ids) ->
            byRelay.computeIfAbsent(relayTo(partition), _ -> new IdSet()).addAll(ids));
    List<Promise<Survivors>> answers = new ArrayList<>();
    byRelay.forEach(
        (relay, ids) ->
            answers.add(copies.ask(new AskGroup(relay, view.position(), ids, due), view)));
    return SurvivorLookup.sum(Promise.awaitAll(answers));
  }

  /** The last group may be smaller than the others. */
  private int relayTo(int partition) {
    int first = partition - partition % groupSize;
    return first
        + replica.partition() / groupSize % Math.min(groupSize, replica.partitions() - first);
  }

  private Survivors answer(AskGroup ask) {
    Gathering joined = gathering == null ? new Gathering() : gathering;
    gathering = joined;
    joined.ids.addAll(ask.ids());
    joined.position = Math.max(joined.position, ask.position());
    joined.due = Math.min(joined.due, ask.due());
    Survivors all = joined.answer.await();
    IdSet own = ask.ids().and(all.ids());
    return new Survivors(own, all.rowsToRead() * own.size() / Math.max(1, all.ids().size()));
  }
}
