package winnow.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.replica.Slices;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Compares store copies with each other, and every index copy with the stores, by sums of hashes.
 *
 * <p>The index must hold the stores' graph plus the unreleased references of reclaimed objects. A
 * reclaimed referrer is excused only while its own row still lists the reference, or the copy has
 * parked its release, since nothing else would ever release it.
 */
final class Comparison {
  private record StoreTotals(long objects, long contents, long rows) {}

  private record IndexTotals(long rows, long edges, long marks) {}

  private final CheckpointHolders auditCopies;
  private final boolean sampled;
  private final long[] objects;
  private final long[] expectedRows;
  private final long[] expectedEdges;
  private final List<Calls.Unreleased> unreleased;
  private final List<String> replicaMismatches = new ArrayList<>();
  private final List<String> indexMismatches = new ArrayList<>();
  private final IdSet covered = new IdSet();
  private final Verdicts verdicts = new Verdicts();
  private final RankCheck ranks;
  private final List<Witness> soundStores = new ArrayList<>();

  /**
   * In a fiber.
   *
   * @param sampled whether {@link #unsupported} will be asked
   */
  Comparison(Loop loop, CheckpointHolders auditCopies, boolean sampled) {
    this.sampled = sampled;
    this.auditCopies = auditCopies;
    ranks = new RankCheck(auditCopies, verdicts);
    objects = new long[auditCopies.partitions()];
    expectedRows = new long[auditCopies.partitions()];
    expectedEdges = new long[auditCopies.partitions()];
    unreleased =
        IntStream.range(0, auditCopies.partitions())
            .mapToObj(partition -> new Calls.Unreleased(partition, new IdSet(), new IdSet()))
            .toList();

    List<List<Long>> largeDetaches = auditCopies.askAll(Role.COLLECTOR, this::takeVerdicts);
    Promise<List<List<IndexTotals>>> summing =
        loop.fork(() -> auditCopies.askAll(Role.COLLECTOR, this::sumIndex));
    List<List<StoreTotals>> stores =
        auditCopies.askAll(Role.STORE, copy -> sumStore(copy, isFavourite(copy)));
    for (int partition = 0; partition < auditCopies.partitions(); partition++) {
      compareStores(partition, stores.get(partition));
    }
    if (!soundStores.stream().allMatch(this::isFavourite)) {
      Arrays.fill(expectedEdges, 0);
      Promise.awaitAll(
          soundStores.stream().map(copy -> loop.fork(() -> sumStore(copy, true))).toList());
    }
    List<List<IndexTotals>> indexes = summing.await();
    auditCopies.askAll(
        Role.COLLECTOR,
        copy ->
            compareIndex(
                copy,
                indexes
                    .get(copy.partition())
                    .get(auditCopies.copies(Role.COLLECTOR).get(copy.partition()).indexOf(copy))));
    for (int partition = 0;
        partition < auditCopies.partitions() && indexMismatches.isEmpty();
        partition++) {
      if (largeDetaches.get(partition).stream().distinct().count() > 1
          || indexes.get(partition).stream().map(IndexTotals::marks).distinct().count() > 1) {
        indexMismatches.add(
            "the copies of index partition " + partition + " differ in their marks");
      }
    }
  }

  long objects() {
    return Arrays.stream(objects).sum();
  }

  /** For each partition, a store copy that agrees with the most others. */
  List<Witness> soundStores() {
    return soundStores;
  }

  /** What the collector will get to by itself: queued ids, and targets of unreleased references. */
  IdSet covered() {
    return covered;
  }

  Verdicts verdicts() {
    return verdicts;
  }

  /** In a fiber. */
  RankCheck.Unsupported unsupported() {
    return ranks.finish();
  }

  boolean isClean() {
    return replicaMismatches.isEmpty() && indexMismatches.isEmpty();
  }

  List<String> replicaMismatches() {
    return replicaMismatches;
  }

  List<String> indexMismatches() {
    return indexMismatches;
  }

  /** A different copy for each partition, which spreads the marking over the nodes. */
  private boolean isFavourite(Witness copy) {
    List<Witness> copies = auditCopies.copies(Role.STORE).get(copy.partition());
    return copies.indexOf(copy) == copy.partition() % copies.size();
  }

  /**
   * Keeping each copy's sums of edges would take memory for the square of the partitions. So those
   * of the favourites go straight into the total, which is made again if one of them is unsound.
   */
  private StoreTotals sumStore(Witness copy, boolean withEdges) {
    StoreTotals total = new StoreTotals(0, 0, 0);
    for (long from = 0; from != Slices.END; ) {
      Calls.StoreSums slice =
          copy.ask(new Calls.SumStore(copy.partition(), auditCopies.marker(), from));
      if (withEdges) {
        add(expectedEdges, slice.edges());
      }
      total =
          new StoreTotals(
              total.objects() + slice.objects(),
              total.contents() + slice.contents(),
              total.rows() + slice.rows());
      from = slice.next();
    }
    return total;
  }

  /** Returns a hash of the copy's large detaches. */
  private long takeVerdicts(Witness copy) {
    Calls.Verdicts own = copy.ask(new Calls.GetVerdicts(copy.partition(), auditCopies.marker()));
    verdicts.unjudged().addAll(own.pinned());
    auditCopies.tuning().collect(own.largeDetaches(), verdicts.detached());
    long[] hash = {0};
    own.largeDetaches().forEachWord((word, mask) -> hash[0] += Hashes.edge(word, mask));
    return hash[0];
  }

  private IndexTotals sumIndex(Witness copy) {
    long marks = 0;
    long rows = 0;
    long edges = 0;
    for (long from = 0; from != Slices.END; ) {
      Calls.IndexSums slice =
          copy.ask(new Calls.SumIndex(copy.partition(), auditCopies.marker(), from, sampled));
      rows += slice.rows();
      edges += slice.edges();
      marks += slice.marks();
      auditCopies.tuning().collect(slice.detached(), verdicts.detached());
      auditCopies.tuning().collect(slice.unjudged(), verdicts.unjudged());
      ranks.add(slice.sample());
      for (Calls.Unreleased share : slice.unreleased()) {
        unreleased.get(share.partition()).referrers().addAll(share.referrers());
        unreleased.get(share.partition()).targets().addAll(share.targets());
      }
      from = slice.next();
    }
    return new IndexTotals(rows, edges, marks);
  }

  private void compareStores(int partition, List<StoreTotals> sums) {
    List<Witness> copies = auditCopies.copies(Role.STORE).get(partition);
    // Among equals the first wins, which is the favourite.
    int sound =
        IntStream.range(0, sums.size())
            .map(i -> (i + partition) % sums.size())
            .boxed()
            .max(
                Comparator.comparingLong(
                    i ->
                        sums.stream()
                            .filter(other -> other.contents() == sums.get(i).contents())
                            .count()))
            .orElseThrow();
    for (int i = 0; i < sums.size(); i++) {
      if (sums.get(i).contents() != sums.get(sound).contents()) {
        replicaMismatches.add(
            copies.get(i) + " differs from the copy on " + copies.get(sound).node().name());
      }
    }
    soundStores.add(copies.get(sound));
    objects[partition] = sums.get(sound).objects();
    expectedRows[partition] = sums.get(sound).rows();
  }

  private boolean compareIndex(Witness copy, IndexTotals totals) {
    int partition = copy.partition();
    long edges = totals.edges();
    IdSet willVisit = copy.ask(new Calls.GetQueued(partition, auditCopies.marker())).ids().copy();
    IdSet toBeReleased = unreleased.get(partition).targets();
    Calls.Unreleased parked = copy.ask(new Calls.GetParked(partition, auditCopies.marker()));
    IdSet excused = unreleased.get(partition).referrers().copy();
    excused.addAll(parked.referrers());
    IdSet targets = toBeReleased.copy();
    targets.addAll(parked.targets());
    while (!targets.isEmpty()) {
      Calls.FoundUnreleased found =
          copy.ask(
              new Calls.FindUnreleased(
                  partition,
                  auditCopies.marker(),
                  excused,
                  targets.take(auditCopies.tuning().requestIds())));
      edges -= found.edges();
      // A parked release will queue nothing, so it covers no orphan.
      willVisit.addAll(found.targets().and(toBeReleased));
    }
    auditCopies.tuning().collect(willVisit, covered);
    if (totals.rows() != expectedRows[partition]) {
      return indexMismatches.add(
          "the objects or referents of index " + copy + " differ from the stores");
    }
    return edges != expectedEdges[partition]
        && indexMismatches.add("the referrers of index " + copy + " differ from the stores");
  }

  private static void add(long[] total, long[] more) {
    Arrays.setAll(total, i -> total[i] + more[i]);
  }
}
