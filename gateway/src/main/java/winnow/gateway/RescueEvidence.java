package winnow.gateway;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.IndexCalls;
import winnow.model.message.LaterWorkCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.StoreCalls;
import winnow.model.message.UndoCalls;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** What an undo asks the nodes, beyond the public interface. Each method waits in a fiber. */
public final class RescueEvidence {
  private static final int IDS_A_CALL = 1_000;
  private static final int REFERENCES_A_CALL = 100_000;

  private final Loop loop;
  private final Cluster cluster;
  private final NewestPosition newestPosition;
  private final PastCommits past;

  RescueEvidence(Loop loop, Cluster cluster, NewestPosition newestPosition) {
    this.loop = loop;
    this.cluster = cluster;
    this.newestPosition = newestPosition;
    past = new PastCommits(loop, cluster, newestPosition);
  }

  /** Where the log ends. */
  public long position() {
    return newestPosition.ask().position();
  }

  /** Whether nothing can have been reclaimed that this commit or a later one detached. */
  public boolean isRecent(long tid) {
    return tid > newestPosition.ask().oldestSnapshot()
        || tid > cluster.askLedger(new UndoCalls.GetReclaimedThrough(position())).tid();
  }

  /**
   * One for each object that the commit at this TID rewrote, unless it has been reclaimed.
   *
   * @param whole whether to fetch bodies and whole lists, which an object lacks if it has been
   *     written since. Otherwise it gives what was dropped
   * @param alike for objects that were written since, versions that hold what the commit left
   */
  public List<UndoCalls.Earlier> replacedBy(
      long tid, boolean whole, Map<Long, Long> alike, long maxBytes) {
    return past.replacedBy(tid, whole, alike, maxBytes);
  }

  /** For each object, whether it holds the same as just after the commit at this TID. */
  public List<LaterWorkCalls.Likeness> compare(long tid, long[] ids, boolean bodiesHoldIds) {
    return past.compare(tid, ids, bodiesHoldIds);
  }

  /** The objects that the commit at this TID wrote, or none if the feed has passed it. */
  public long[] writtenBy(long tid) {
    return cluster.askLedger(new UndoCalls.GetWritten(tid, tid)).ids();
  }

  /** The references of each object, which must still have that version. No body is read. */
  public List<long[]> referencesOf(
      List<Api.Check> objects, long maxRefs, Supplier<Refusal> excess) {
    long need = objects.stream().mapToLong(Api.Check::version).max().orElse(0);
    int partitions = cluster.topology().partitions();
    Allowance allowance = new Allowance(maxRefs, Math.clamp(objects.size(), 1, partitions), excess);
    Scatter.Question<long[]> question =
        (partition, ids, positions) -> {
          long[] versions =
              Arrays.stream(positions).mapToLong(i -> objects.get(i).version()).toArray();
          return allowance.fetch(
              most ->
                  inspect(
                      new StoreCalls.Inspect(partition, need, ids, versions, new long[0], most)),
              lists ->
                  lists.isEmpty()
                      ? Allowance.EXCEEDED
                      : lists.stream().mapToLong(it -> it.length).sum());
        };
    long[] ids = objects.stream().mapToLong(Api.Check::id).toArray();
    return Scatter.ask(loop, partitions, ids, Scatter.inPieces(question, IDS_A_CALL));
  }

  /** Whether the collectors tell {@link UndoCalls.Orphans#standIn}. */
  boolean knowsStandIns() {
    return cluster.topology().clusterVersion() >= 7;
  }

  /** For each partition, what waits under a commit's mark. See {@link UndoCalls.GetOrphans}. */
  public List<UndoCalls.Orphans> orphansOf(long commit, long judged, int most) {
    LedgerCalls.Newest newest = positionWithAnIndex();
    long through = Math.min(judged, newest.lastCommit());
    List<Promise<UndoCalls.Orphans>> shares = new ArrayList<>();
    for (int partition = 0; partition < cluster.topology().partitions(); partition++) {
      CollectorQuestions.copiesUp(cluster, partition);
      var request = new UndoCalls.GetOrphans(partition, newest.position(), through, commit, most);
      shares.add(loop.fork(() -> cluster.askCopy(Role.COLLECTOR, request)));
    }
    return Promise.awaitAll(shares);
  }

  /**
   * Those of the objects that are in the trash, by the verdicts through {@code judged} at least.
   */
  public long[] markedAmong(long[] ids, long judged) {
    long need = positionWithAnIndex().position();
    Scatter.Question<Boolean> question =
        (partition, own, _) -> {
          CollectorQuestions.copiesUp(cluster, partition);
          var request = new LaterWorkCalls.GetMarked(partition, need, judged, IdSet.of(own));
          LaterWorkCalls.Marked marked = cluster.askCopy(Role.COLLECTOR, request);
          if (!marked.isCurrent()) {
            throw new Unavailable("the collectors have yet to judge commit " + judged);
          }
          return Arrays.stream(own).mapToObj(marked.ids()::contains).toList();
        };
    List<Boolean> isMarked =
        Scatter.ask(
            loop, cluster.topology().partitions(), ids, Scatter.inPieces(question, IDS_A_CALL));
    return IntStream.range(0, ids.length).filter(isMarked::get).mapToLong(i -> ids[i]).toArray();
  }

  private LedgerCalls.Newest positionWithAnIndex() {
    LedgerCalls.Newest newest = newestPosition.ask();
    if (newest.rebuilding()) {
      throw new Unavailable("this needs the index, which is being built");
    }
    return newest;
  }

  /** From a copy of the index that has reached {@code need}. */
  public IndexCalls.Referrers referrers(long id, long from, int limit, long need) {
    int partition = cluster.topology().partitionOf(id);
    CollectorQuestions.copiesUp(cluster, partition);
    return cluster.askCopy(
        Role.COLLECTOR, new IndexCalls.GetReferrers(partition, need, id, from, limit));
  }

  /** Places in a set of references. See {@link UndoCalls.Drops}. */
  public record Dropped(BitSet possible, BitSet certain) {}

  /** The places of the references that were dropped after a TID, up to {@code need} at least. */
  public Dropped droppedAfter(long tid, ReferenceSet references, long need) {
    BitSet places = new BitSet();
    BitSet certain = new BitSet();
    int size = references.ids().length;
    for (int first = 0; first < size; first += REFERENCES_A_CALL) {
      ReferenceSet some = references.slice(first, Math.min(size, first + REFERENCES_A_CALL));
      long after = tid;
      do {
        UndoCalls.Drops drops = cluster.askLedger(new UndoCalls.GetDrops(need, after, some));
        for (int place : drops.places()) {
          places.set(first + place);
        }
        for (int place : drops.certain()) {
          certain.set(first + place);
        }
        after = drops.next();
      } while (after != 0);
    }
    return new Dropped(places, certain);
  }

  /** Whether a commit after the TID may have dropped some reference to one of these objects. */
  public boolean mayHaveLostAReference(IdSet ids, long after, long need) {
    return !droppedAfter(after, ReferenceSet.allTo(ids.toArray()), need).possible().isEmpty();
  }

  /**
   * The references to these objects that commits after the TID have dropped. Nothing if they are
   * more than {@code most}, or the ledger cannot name them all.
   */
  public Optional<ReferenceSet> lostAfter(long tid, IdSet ids, long need, long most) {
    ReferenceSet all = ReferenceSet.NONE;
    long after = tid;
    do {
      LaterWorkCalls.Lost lost = cluster.askLedger(new LaterWorkCalls.GetLost(need, after, ids));
      all = all.plus(lost.references());
      if (!lost.isWhole() || all.ids().length > most) {
        return Optional.empty();
      }
      after = lost.next();
    } while (after != 0);
    return Optional.of(all);
  }

  /** The references that a commit added to those of these objects that it also dropped. */
  public ReferenceSet movesOf(long tid, long[] ids) {
    ReferenceSet.Builder all = new ReferenceSet.Builder();
    for (List<Long> some : Lists.partition(Longs.asList(ids), REFERENCES_A_CALL)) {
      ReferenceSet moves = cluster.askLedger(new UndoCalls.GetMoves(tid, Longs.toArray(some)));
      for (int i = 0; i < moves.ids().length; i++) {
        all.add(moves.parents()[i], moves.ids()[i]);
      }
    }
    return all.build();
  }

  private List<long[]> inspect(StoreCalls.Inspect request) {
    List<StoreCalls.Head> heads = cluster.askCopy(Role.STORE, request).heads();
    for (int i = 0; i < heads.size(); i++) {
      if (heads.get(i).version() != request.versions()[i]) {
        throw new Unavailable("object " + request.withRefs()[i] + " changed during the call");
      }
    }
    return heads.stream().map(StoreCalls.Head::refs).toList();
  }
}
