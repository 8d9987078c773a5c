package winnow.audit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.replica.Slices;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Compares store copies with each other, and every index copy with the stores, by sums of hashes.
 *
 * <p>The index must hold the stores' graph plus the unreleased references of reclaimed objects. A
 * reclaimed referrer is excused only while its own row still lists the reference, or the copy has
 * parked its release, since nothing else would ever release it.
 */
final class Comparison {
  private record StoreTotals(long objects, long contents, long rows) {
    static final StoreTotals NONE = new StoreTotals(0, 0, 0);

    StoreTotals plus(Calls.StoreSums slice) {
      return new StoreTotals(
          objects + slice.objects(), contents + slice.contents(), rows + slice.rows());
    }
  }

  /** How much is compared. */
  enum Depth {
    /** The index with one store of each partition. */
    INDEX,
    /** The stores with each other as well. */
    COPIES,
    /** All that, and {@link #unsupported} and {@link #verdicts} will be asked. */
    VERDICTS
  }

  private record IndexTotals(long rows, long edges, long marks) {}

  private final CheckpointHolders auditCopies;
  private final boolean sampled;
  private List<StoreTotals> expected;
  private final long[] expectedEdges;
  private final List<Calls.Unreleased> unreleased;
  private final List<String> replicaMismatches = new ArrayList<>();
  private final List<String> indexMismatches = new ArrayList<>();
  private final IdSet covered = new IdSet();
  private final Verdicts verdicts = new Verdicts();
  private final RankCheck ranks;
  private final List<List<Witness>> soundStores = new ArrayList<>();

  /** In a fiber. */
  Comparison(Loop loop, CheckpointHolders auditCopies, Depth depth) {
    sampled = depth == Depth.VERDICTS;
    this.auditCopies = auditCopies;
    ranks = new RankCheck(auditCopies, verdicts);

    expectedEdges = new long[auditCopies.partitions()];
    unreleased =
        IntStream.range(0, auditCopies.partitions())
            .mapToObj(partition -> new Calls.Unreleased(partition, new IdSet(), new IdSet()))
            .toList();

    var largeDetaches = auditCopies.askAll(Role.COLLECTOR, this::takeVerdicts);
    var summing = loop.fork(() -> auditCopies.askAll(Role.COLLECTOR, this::sumIndex));
    List<List<Witness>> copies = auditCopies.perPartition(it -> auditCopies.copies(Role.STORE, it));
    List<Promise<StoreTotals>> whole = sumInFull(loop, copies);
    boolean isSound = depth == Depth.INDEX || compareStores(copies, whole);
    expected = Promise.awaitAll(whole);
    if (!isSound) {
      Arrays.fill(expectedEdges, 0);
      expected = Promise.awaitAll(sumInFull(loop, soundStores));
    }

    List<Map<Witness, IndexTotals>> indexes = summing.await();
    auditCopies.askAll(
        Role.COLLECTOR,
        copy -> compareIndex(copy, requireNonNull(indexes.get(copy.partition()).get(copy))));
    for (int partition = 0;
        partition < auditCopies.partitions() && indexMismatches.isEmpty();
        partition++) {
      if (largeDetaches.get(partition).values().stream().distinct().count() > 1
          || indexes.get(partition).values().stream().map(IndexTotals::marks).distinct().count()
              > 1) {
        indexMismatches.add(
            "the copies of index partition " + partition + " differ in their marks");
      }
    }
  }

  long objects() {
    return expected.stream().mapToLong(StoreTotals::objects).sum();
  }

  /** For each partition, the largest group of store copies that agree. */
  List<List<Witness>> soundStores() {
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
  RankCheck.Unsupported unsupported(Mark mark) {
    return ranks.finish(mark);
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

  /**
   * Keeping each partition's sums of edges would take memory for the square of the partitions. So
   * they go straight into the total, which is made again if a copy that gave some is unsound.
   */
  private List<Promise<StoreTotals>> sumInFull(Loop loop, List<List<Witness>> stores) {
    return stores.stream().map(copies -> loop.fork(() -> sumInFull(copies))).toList();
  }

  /** If a copy fails, the next goes on from there. */
  private StoreTotals sumInFull(List<Witness> copies) {
    Iterator<Witness> others = copies.iterator();
    Witness copy = others.next();
    StoreTotals total = StoreTotals.NONE;
    for (long from = 0; from != Slices.END; ) {
      try {
        Calls.StoreSums slice =
            copy.ask(new Calls.SumStore(copy.partition(), auditCopies.marker(), from, false));
        add(expectedEdges, slice.edges());
        total = total.plus(slice);
        from = slice.next();
      } catch (Unavailable e) {
        if (!others.hasNext()) {
          throw e;
        }
        copy = others.next();
      }
    }
    return total;
  }

  /** Returns whether every partition's whole sums came from copies that are sound. */
  private boolean compareStores(List<List<Witness>> copies, List<Promise<StoreTotals>> whole) {
    List<Map<Witness, Long>> contents =
        auditCopies.askAll(
            Role.STORE,
            copy ->
                copy.equals(copies.get(copy.partition()).getFirst())
                    ? ownContents(copy, whole.get(copy.partition()).await())
                    : sumContents(copy));
    List<StoreTotals> totals = Promise.awaitAll(whole);
    boolean isSound = true;
    for (int partition = 0; partition < auditCopies.partitions(); partition++) {
      isSound &= compareStores(contents.get(partition)) == totals.get(partition).contents();
    }
    return isSound;
  }

  private static long ownContents(Witness first, StoreTotals whole) {
    if (first.hasFailed()) {
      throw first.fail("has left its sums to another copy");
    }
    return whole.contents();
  }

  private long sumContents(Witness copy) {
    long contents = 0;
    for (long from = 0; from != Slices.END; ) {
      Calls.StoreSums slice =
          copy.ask(new Calls.SumStore(copy.partition(), auditCopies.marker(), from, true));
      contents += slice.contents();
      from = slice.next();
    }
    return contents;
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
      if (sampled) {
        auditCopies.tuning().collect(slice.detached(), verdicts.detached());
        auditCopies.tuning().collect(slice.unjudged(), verdicts.unjudged());
      }
      ranks.add(slice.sample());
      for (Calls.Unreleased share : slice.unreleased()) {
        unreleased.get(share.partition()).referrers().addAll(share.referrers());
        unreleased.get(share.partition()).targets().addAll(share.targets());
      }
      from = slice.next();
    }
    return new IndexTotals(rows, edges, marks);
  }

  /** Returns the sum that the most copies have. Among equals the first wins. */
  private long compareStores(Map<Witness, Long> contents) {
    Map.Entry<Witness, Long> sound =
        Collections.max(
            contents.entrySet(),
            Comparator.comparingInt(it -> Collections.frequency(contents.values(), it.getValue())));
    List<Witness> agreeing = new ArrayList<>();
    contents.forEach(
        (copy, sum) -> {
          if (sum.equals(sound.getValue())) {
            agreeing.add(copy);
          } else {
            replicaMismatches.add(
                copy + " differs from the copy on " + sound.getKey().node().name());
          }
        });
    soundStores.add(agreeing);
    return sound.getValue();
  }

  /**
   * A copy that lost its checkpoint between two questions can have made another at the same marker,
   * with other releases still parked. So a difference counts only if it shows again.
   */
  private boolean compareIndex(Witness copy, IndexTotals totals) {
    return difference(copy, totals)
        .flatMap(_ -> difference(copy, sumIndex(copy)))
        .map(indexMismatches::add)
        .isPresent();
  }

  private Optional<String> difference(Witness copy, IndexTotals totals) {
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
    if (totals.rows() != expected.get(partition).rows()) {
      return Optional.of("the objects or referents of index " + copy + " differ from the stores");
    }
    return edges == expectedEdges[partition]
        ? Optional.empty()
        : Optional.of("the referrers of index " + copy + " differ from the stores");
  }

  private static void add(long[] total, long[] more) {
    Arrays.setAll(total, i -> total[i] + more[i]);
  }
}
