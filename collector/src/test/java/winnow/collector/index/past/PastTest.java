package winnow.collector.index.past;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Row;
import winnow.collector.index.Unbuffered;
import winnow.model.ReferenceDiff;
import winnow.runtime.Counters;
import winnow.runtime.Unavailable;

/** Compares the past with a copy of the whole graph after each commit. */
class PastTest {
  private static final int HISTORIES = Integer.getInteger("histories", 150);
  private static final int OBJECTS = 6;
  private static final int OTHERS = 12;
  private static final long HUB = 1;

  /** One direction of one object. */
  private record Side(long id, boolean ofReferrers) {}

  @Test
  void randomHistoriesWithRestartsAndWithVerdictsOfTheOlderRelease() {
    long entered = 0;
    for (int seed = 0; seed < HISTORIES; seed++) {
      History history = new History(seed);
      try {
        history.run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("history " + seed, e);
      }
      entered += history.counted("past_pages_entered");
    }
    assertThat(entered).isGreaterThan(10L * HISTORIES);
  }

  @Test
  void aReadOfAHubAndItsVerdictCostTheSameAtAnyBacklog() {
    List<Long> shorter = costsAtBacklog(2_000);
    List<Long> longer = costsAtBacklog(40_000);

    for (int i = 0; i < shorter.size(); i++) {
      assertThat(longer.get(i)).isPositive().isLessThanOrEqualTo(shorter.get(i) * 11 / 10);
    }
  }

  @Test
  void aJudgeThatIsNearCostsNoWriteBeyondEachCommitsPage() {
    Hub hub = new Hub();
    for (int batch = 0; batch < 10; batch++) {
      hub.commit(200);
      hub.past.judge(hub.tid - 200, hub.tid, _ -> {});
    }

    assertThat(hub.stored.writes).as("a put and a delete each").isEqualTo(2 * hub.tid);
    assertThat(hub.past.bytes()).isZero();
  }

  /** Each commit gives the same thousand objects eight new referrers, and would fill an epoch. */
  @Test
  void aBacklogOfWideCommitsCostsNoWriteBeyondTheirPages() {
    Files files = new Files();
    files.past.setFree(16 * Files.EPOCH_BYTES);
    long pages = files.commit(32);

    assertThat(files.stored.writes).isEqualTo(pages);
    assertThat(files.past.bytes()).isLessThan(4 * Files.EPOCH_BYTES);
    long reads = files.stored.gets + files.stored.scans;
    for (long id = 0; id < Files.COUNT; id++) {
      assertThat(files.past.differing(row(id, 32), true, 30, 0, Long.MAX_VALUE, 99).ids())
          .containsExactly(LongStream.range(8 * 31, 8 * 33).toArray());
    }
    assertThat(files.stored.gets + files.stored.scans - reads).isEqualTo(2 * pages / 32);
  }

  @Test
  void beyondTheEpochTheyAreEnteredWithoutASeekForEachObject() {
    Files files = new Files();
    files.commit(14);
    long entered = files.counters.get("past_pages_entered").sum();
    long seeks = files.stored.scans;
    files.commit(1);

    assertThat(entered).isPositive();
    assertThat(files.stored.scans - seeks).isLessThan(10);
  }

  @Test
  void aLookUpFindsExactlyTheCommitsChangesInAnyOrder() {
    Random random = new Random(1);
    Dates dates = new Dates(new Unbuffered(), 5, _ -> {});
    Set<Long> changed = new TreeSet<>(random.longs(40, 0, 100).boxed().toList());
    for (long id : changed) {
      var diff = new ReferenceDiff(new long[] {id + 1}, new long[] {id + 1_000});
      dates.add(new Dates.Change(7, id, id % 3, false, diff, diff));
    }
    dates.finish(7);

    for (long id = 0, turn = 0; turn < 2_000; turn++) {
      id = Math.floorMod(id + random.nextInt(-6, 8), 110);
      Dates.Change found = dates.find(7, id);
      assertThat(
              found == null ? List.of() : List.of(found.previous(), found.referrers().dropped()[0]))
          .isEqualTo(changed.contains(id) ? List.of(id % 3, id + 1_000) : List.of());
    }
  }

  private static final class Files {
    static final int COUNT = 1_000;
    static final int EPOCH_BYTES = 100_000;

    final Unbuffered stored = new Unbuffered();
    final Counters counters = new Counters();
    final Past past = new Past(stored, tuning(48, EPOCH_BYTES), 1, counters, 0);
    long tid;

    /** Returns how many pages they took. */
    long commit(int commits) {
      for (int i = 0; i < commits; i++) {
        tid++;
        var diff = new ReferenceDiff(LongStream.range(8 * tid, 8 * tid + 8).toArray(), new long[0]);
        for (long id = 0; id < COUNT; id++) {
          past.dates().add(new Dates.Change(tid, id, 0, false, ReferenceDiff.NONE, diff));
        }
        past.dates().finish(tid);
      }
      settle(past);
      return stored.keys(Dates.KIND, Dates.KIND);
    }
  }

  /** Memory, then references and table calls for a read, then table calls for a verdict. */
  private static List<Long> costsAtBacklog(int commits) {
    Hub hub = new Hub();
    hub.commit(commits);
    long bytes = hub.past.bytes();
    long before = hub.tableCalls();
    var page = hub.past.differing(row(HUB, hub.tid), true, 100, 0, Long.MAX_VALUE, 16);
    long forRead = hub.tableCalls() - before;
    hub.past.judge(0, 300, _ -> {});
    settle(hub.past);

    assertThat(page.ids()).as("dropped since").startsWith(51, 52);
    long references = hub.counters.get("past_references_read").sum();
    return List.of(bytes, references, forRead, hub.tableCalls() - before - forRead);
  }

  /** Each commit gives it a new referrer, and drops the one from 50 commits ago. */
  private static final class Hub {
    final Unbuffered stored = new Unbuffered();
    final Counters counters = new Counters();
    final Past past = new Past(stored, tuning(256, 32_000), 1, counters, 0);
    long tid;

    void commit(int commits) {
      for (int i = 0; i < commits; i++) {
        tid++;
        var diff =
            new ReferenceDiff(new long[] {tid}, tid > 50 ? new long[] {tid - 50} : new long[0]);
        past.dates().add(new Dates.Change(tid, HUB, 0, false, ReferenceDiff.NONE, diff));
        past.dates().finish(tid);
      }
      settle(past);
    }

    long tableCalls() {
      return stored.gets + stored.scans + stored.writes;
    }
  }

  private static final class History {
    private final Random random;
    private final Unbuffered stored = new Unbuffered();
    private final Counters counters = new Counters();

    /** By TID. */
    private final List<Map<Side, Set<Long>>> graphs = new ArrayList<>(List.of(Map.of()));

    private final Map<Long, Long> used = new TreeMap<>();
    private CollectorTuning limits;
    private Past past;
    private int judged;
    private final boolean mayBorrow;

    History(int seed) {
      random = new Random(seed);
      mayBorrow = seed % 3 == 0;
      limits = someTuning();
      past = new Past(stored, limits, 1, counters, 0);
    }

    long counted(String name) {
      return counters.get(name).sum();
    }

    void run() {
      for (int turn = 0; turn < 200; turn++) {
        switch (random.nextInt(20)) {
          case 0 -> restart();
          case 1 -> judgeAsTheOlderRelease();
          case 2, 3 -> judge(Math.min(last(), judged + random.nextInt(4)));
          case 4, 5, 6, 7 -> past.step();
          case 8, 9 -> check();
          case 10 -> past.extendTo(judged + random.nextInt(20));
          case 11 -> past.setFree(mayBorrow ? random.nextLong(4 * limits.epochBytes()) : 0);
          default -> commit();
        }
      }
      while (judged < last()) {
        check();
        judge((int) Math.min(last(), past.epochEnd()));
      }
      settle(past);
      assertThat(stored.keys('a', 'z')).as("rows that are left").isZero();
    }

    private CollectorTuning someTuning() {
      return tuning(
          1 + random.nextInt(20), 1 + random.nextInt(random.nextBoolean() ? 2_000 : 8_000));
    }

    private void restart() {
      limits = random.nextInt(4) == 0 ? someTuning() : limits;
      past = new Past(stored, limits, 1, counters, judged);
    }

    private void judge(int through) {
      past.judge(judged, through, _ -> {});
      judged = through;
    }

    /** It knows only pages. */
    private void judgeAsTheOlderRelease() {
      Dates dates = new Dates(stored, 2, _ -> {});
      if (random.nextBoolean()) {
        changes().forEach(dates::add);
        dates.finish(last());
      }
      int through = Math.min(last(), judged + random.nextInt(3));
      dates.forEachPage(judged, through, dates::remove);
      judged = through;
      restart();
    }

    /** A copy may be saved, and so may stop, between two changes. */
    private void commit() {
      for (Dates.Change change : changes()) {
        past.dates().add(change);
        if (random.nextInt(20) == 0) {
          past.dates().flush();
          restart();
          past.step();
        }
      }
      past.dates().finish(last());
    }

    private List<Dates.Change> changes() {
      Map<Side, Set<Long>> graph = new HashMap<>(graphs.getLast());
      graphs.add(graph);
      double share = random.nextInt(8) == 0 ? 0.8 : 0.2;
      List<Dates.Change> changes = new ArrayList<>();
      for (long id = 0; id < OBJECTS; id++) {
        if (random.nextDouble() < share) {
          var referents = change(graph, new Side(id, false), share / 2);
          var referrers = change(graph, new Side(id, true), share);
          changes.add(new Dates.Change(last(), id, 0, false, referents, referrers));
          used.put(id, (long) last());
        }
      }
      return changes;
    }

    private ReferenceDiff change(Map<Side, Set<Long>> graph, Side side, double share) {
      Set<Long> before = graph.getOrDefault(side, Set.of());
      Set<Long> flipped = new TreeSet<>();
      LongStream.range(0, OTHERS).filter(_ -> random.nextDouble() < share).forEach(flipped::add);
      graph.put(side, Set.copyOf(Sets.symmetricDifference(before, flipped)));
      return new ReferenceDiff(
          sorted(Sets.difference(flipped, before)), sorted(Sets.intersection(flipped, before)));
    }

    private void check() {
      if (random.nextInt(4) == 0) {
        checkThatEveryCopyReachesWhatOneLists();
      }
      settle(past);
      assertThat(past.bytes()).isLessThanOrEqualTo((mayBorrow ? 5 : 2) * limits.epochBytes());
      assertThat(past.epochEnd()).isGreaterThan(judged);
      int end = (int) Math.min(last(), past.epochEnd());
      used.forEach(
          (id, tid) -> {
            int asOf = random.nextInt(judged, end + 1);
            Side side = new Side(id, random.nextBoolean());
            checkDiffering(row(id, tid), side, asOf);
            checkChanges(row(id, tid), side, asOf);
            checkEntries(row(id, tid), side, end);
          });
    }

    /** A judge that has listed commits at one copy may read their rows at any other. */
    private void checkThatEveryCopyReachesWhatOneLists() {
      Unbuffered other = new Unbuffered();
      Dates cutOtherwise = new Dates(other, 1 + random.nextInt(3), _ -> {});
      past.dates()
          .forEachPage(
              judged,
              last(),
              page -> {
                page.changes().forEach(cutOtherwise::add);
                if (page.place().endsCommit()) {
                  cutOtherwise.finish(page.tid());
                }
              });
      Past copy = new Past(other, limits, 1, new Counters(), judged);
      for (Past each : List.of(past, copy)) {
        each.extendTo(last());
        settle(each);
      }
      assertThat(List.of(past.epochEnd(), copy.epochEnd()))
          .allMatch(end -> end >= endOfEveryEpoch(past) && end >= endOfEveryEpoch(copy));
      // Commits this small are charged alike, however their pages are cut.
      assertThat(mayBorrow || past.epochEnd() == copy.epochEnd()).isTrue();
    }

    private long endOfEveryEpoch(Past listing) {
      var fits = listing.withinEveryEpoch();
      long tid = 0;
      List<Dates.Page> pages = new ArrayList<>();
      past.dates().forEachPage(judged, last(), pages::add);
      for (Dates.Page page : pages) {
        if (!fits.test(page) && page.tid() != tid) {
          return page.tid() - 1;
        }
        tid = page.tid();
      }
      return Dates.NO_TID - 1;
    }

    private void checkDiffering(Row row, Side side, int tid) {
      List<Long> found = new ArrayList<>();
      for (long from = 0; from >= 0; ) {
        int limit = 1 + random.nextInt(OTHERS);
        var page = past.differing(row, side.ofReferrers(), tid, from, Long.MAX_VALUE, limit);
        LongStream.of(page.ids()).forEach(found::add);
        from = page.next();
      }
      assertThat(found)
          .containsExactlyElementsOf(
              new TreeSet<>(Sets.symmetricDifference(at(tid, side), at(last(), side))));
      if (row.used() > past.epochEnd()) {
        assertThatThrownBy(() -> past.differing(row, true, past.epochEnd() + 1, 0, 0, 1))
            .isInstanceOf(Unavailable.class);
      }
    }

    private void checkChanges(Row row, Side side, int through) {
      Set<Long> linked = new TreeSet<>(at(judged, side));
      int most = through % 2 == 0 ? Integer.MAX_VALUE : through % 7;
      List<long[]> changes = new ArrayList<>();
      Dates.ReferenceVisitor collect =
          (tid, ofReferrers, other, added) ->
              changes.add(
                  new long[] {tid, ofReferrers == side.ofReferrers() ? other : -1, added ? 1 : 0});
      long known = past.forEachChange(row, judged, through, most, collect);
      assertThat(changes).hasSizeLessThanOrEqualTo(most).map(change -> change[0]).isSorted();
      assertThat(changes).allMatch(change -> change[0] <= known);
      assertThat(known)
          .isBetween(most == Integer.MAX_VALUE ? through : (long) judged, (long) through);
      for (int tid = judged + 1; tid <= known; tid++) {
        for (long[] change : changes) {
          if (change[0] == tid && change[1] >= 0) {
            assertThat(change[2] == 1 ? linked.add(change[1]) : linked.remove(change[1])).isTrue();
          }
        }
        assertThat(linked).isEqualTo(at(tid, side));
      }
    }

    /** Beyond the epoch, each span is true, and so is the lack of an entry. */
    private void checkEntries(Row row, Side side, int end) {
      Set<Long> unchanged = new TreeSet<>(at(last(), side));
      for (Entries.Entry entry : past.entries(row, side.ofReferrers(), 0, OTHERS)) {
        long other = entry.end().other();
        unchanged.remove(other);
        assertThat(Sets.union(at(end, side), at(last(), side))).contains(other);
        for (long tid = Math.max(end, entry.from()); tid < entry.until() && tid <= last(); tid++) {
          assertThat(at((int) tid, side)).contains(other);
        }
      }
      for (int tid = end; tid <= last(); tid++) {
        assertThat(at(tid, side).containsAll(unchanged)).isTrue();
      }
    }

    private Set<Long> at(int tid, Side side) {
      return graphs.get(tid).getOrDefault(side, Set.of());
    }

    private int last() {
      return graphs.size() - 1;
    }
  }

  private static void settle(Past past) {
    while (past.needsStep()) {
      past.step();
    }
  }

  private static long[] sorted(Set<Long> ids) {
    return ids.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  private static Row row(long id, long used) {
    return Row.empty(id).usedAt(used, 0);
  }

  /** A page takes as many changes as a chunk takes references. */
  private static CollectorTuning tuning(int chunkLinks, int epochBytes) {
    CollectorTuning usual = CollectorTuning.STANDARD;
    return new CollectorTuning(
        1,
        chunkLinks,
        1,
        1,
        1,
        1,
        1,
        1,
        epochBytes,
        new CollectorTuning.Paging(1, 1, 1, 1, 1, 1, 1, 1, chunkLinks),
        usual.searching(),
        usual.sweeping(),
        usual.early(),
        usual.spreading(),
        usual.storage());
  }
}
