package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.collector.search.SearchCalls;
import winnow.collector.search.SearchCalls.Along;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.log.Notice;
import winnow.model.message.LedgerCalls;

/**
 * Shapes that must go in far fewer round trips than they have links, or a large one misses the ten
 * minutes. {@code -Dshapes=N} tries more random ones.
 */
class SlowShapesTest {
  private static final int SHAPES = Integer.getInteger("shapes", 6);
  private static final int COMMITS = 3_000;
  private static final int FAN = 16;
  private static final long HOP_MS = 2;
  private static final String OPEN = "journal/bugs/slow-shapes.md";

  private final Random random = new Random(1);
  private Scene scene;
  private long holder;

  private record Version(long commit, long[] folders, long[][] files) {}

  private record History(long[] mainLine, long[] tips) {}

  /** What becomes of a chain at its far end. */
  enum End {
    DEAD,
    RING,
    ALIVE
  }

  /**
   * @param ahead how many of the next links each refers to
   * @param holdsEvery one link in so many holds objects of its own
   */
  record Chain(int seed, End end, int ahead, int holdsEvery, boolean early) {
    static Chain draw(int seed) {
      Random random = new Random(new Random(seed).nextLong());
      End end = List.of(End.DEAD, End.RING, End.ALIVE).get(seed % 3);
      return new Chain(
          seed, end, random.nextInt(1, 5), random.nextInt(1, 20), random.nextBoolean());
    }
  }

  SlowShapesTest() {
    begin(CollectorTuning.STANDARD);
  }

  @Test
  void aRingThatIsLinkedOneWay() {
    long[] links = chain(20_000, 1);
    scene.edit().link(links[links.length - 1], links[0]).commit();

    assertGoneInRoundTrips(links.length / 4, links[0]);
  }

  @Test
  void aRingWhoseLinksHoldObjects() {
    long[] links = chain(20_000, 1);
    Scene.Edit edit = scene.edit().link(links[links.length - 1], links[0]);
    LongStream.of(links).forEach(link -> edit.link(link, create(edit)));
    edit.commit();

    assertGoneInRoundTrips(links.length / 4, links[0]);
  }

  @Test
  void aChainWhoseLinksReferToTheNextTwo() {
    long[] links = chain(20_000, 2);

    assertGoneInRoundTrips(links.length / 4, links[0]);
  }

  @Test
  void aHistoryWithManyBranches() {
    assertGoneInRoundTrips(COMMITS, history(COMMITS, 5).tips());
  }

  static Chain[] chains() {
    return IntStream.range(0, SHAPES).mapToObj(Chain::draw).toArray(Chain[]::new);
  }

  @ParameterizedTest
  @MethodSource("chains")
  void aRandomChain(Chain shape) {
    random.setSeed(shape.seed());
    scene.ledger.early = shape.early();
    long[] links = chain(20_000, shape.ahead());
    Scene.Edit edit = scene.edit();
    if (shape.end() == End.RING) {
      edit.link(links[links.length - 1], links[0]);
    } else if (shape.end() == End.ALIVE) {
      edit.link(ROOT, links[random.nextInt(links.length / 2, links.length)]);
    }
    for (int i = 0; i < links.length; i += shape.holdsEvery()) {
      edit.link(links[i], create(edit, create(edit)));
    }
    edit.commit();

    assertGoneInRoundTrips(links.length / 4, links[0]);
  }

  static int[] histories() {
    return IntStream.range(0, SHAPES / 2).toArray();
  }

  /** An old commit stays, with all that is before it. */
  @ParameterizedTest
  @MethodSource("histories")
  void theNewerPartOfARandomHistory(int seed) {
    assertGoneInRoundTrips(COMMITS, newerPartOfAHistory(seed));
  }

  private long[] newerPartOfAHistory(int seed) {
    random.setSeed(new Random(seed).nextLong());
    scene.ledger.early = random.nextBoolean();
    History history = history(COMMITS, random.nextInt(3, 12));
    scene.edit().link(ROOT, history.mainLine()[random.nextInt(COMMITS / 2)]).commit();
    return history.tips();
  }

  /** The orphan is older than the list, so no rank of the list keeps what it refers to. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrphanThatRefersDeepIntoALiveList(boolean early) {
    scene.ledger.early = early;
    long[] older = scene.plant(holder, 2, 1, false);
    long[] links = chain(20_000, 1);
    scene.edit().link(links[links.length - 1], older[1]).commit();

    assertGoneInRoundTrips(links.length / 4, older[0]);
  }

  /** The list's lowering has claimed the way up from the document that the ring refers to. */
  @ParameterizedTest
  @ValueSource(ints = {60, 200})
  void aRingThatRefersDeepIntoAListThatIsGivenNewRanks(int size) {
    long moved = scene.plant(holder, 1, 1, false)[0];
    long top = scene.plant(holder, 1, 1, false)[0];
    long[] ring = chain(top, size, 1);
    long document = scene.plant(ring[size / 2], 1, 1, false)[0];
    long[] links = chain(20_000, 1);
    long end = links[links.length - 1];
    scene.edit().link(ring[size - 1], ring[0]).link(end, moved, document).commit();
    scene.settle();
    delayRequests();
    scene.edit().unlink(holder, moved).commit();
    scene.world.runFor(SmallLedger.GRACE_MS + links.length / 2 * HOP_MS);

    scene.edit().unlink(holder, top).commit();

    assertNoneLeftAfterRoundTrips(links.length / 2);
  }

  /** The same commit leaves the documents hanging from the far end of the list. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void anOrphanThatIsCountedWithLiveCandidates(int documents) {
    long[] dropped = LongStream.generate(scene::farId).limit(1 + documents).toArray();
    Scene.Edit edit = scene.edit().link(holder, dropped);
    LongStream.of(dropped).forEach(edit::link);
    edit.commit();
    long[] links = chain(20_000, 1);
    scene.edit().link(links[links.length - 1], Arrays.copyOf(dropped, documents)).commit();

    assertGoneInRoundTrips(links.length / 4, dropped);
    scene.settle();
    scene.assertIndexIsTheGraph();
  }

  @Test
  void deletionsFromALiveList() {
    long[] links = chain(20_000, 1);
    scene.settle();
    delayRequests();

    for (int at = links.length - 2; at > links.length - 400; at -= 10) {
      scene.edit().unlink(links[at - 1], links[at]).link(links[at - 1], links[at + 1]).commit();
      scene.world.runFor(500);
    }

    assertNoneLeftAfterRoundTrips(links.length / 3);
  }

  @Test
  void aLiveListIsGivenNewRanks() {
    long document = scene.plant(holder, 1, 1, false)[0];
    long[] links = chain(8_000, 1);
    scene.edit().link(links[links.length - 1], document).commit();

    assertGoneInRoundTrips(links.length / 4, document);
    assertThat(scene.ledger.lagMs()).as("the lag").isZero();
  }

  /** Its pieces are due candidates for as long as the judge takes to give them their ranks. */
  @Test
  void sweepsDoNotCircleOnAListThatTheJudgeIsUnmarking() {
    long[] links = LongStream.generate(scene::farId).limit(10_000).toArray();
    scene.ledger.append(new Notice.Pause("an upload"));
    Scene.Edit upload = scene.edit();
    LongStream.of(links).forEach(upload::link);
    upload.commit();
    linkToTheNext(scene.edit(), links, i -> i % 40 != 0).commit();
    scene.world.runFor(2 * SmallLedger.GRACE_MS);

    linkToTheNext(scene.edit().link(holder, links[0]), links, i -> i % 40 == 0).commit();
    scene.world.runUntil(() -> scene.ledger.log.getLast().record() instanceof JudgeRecord.Piece);
    long slowUntilMs = scene.world.millis() + 20_000;
    scene
        .world
        .wires()
        .delay(
            message ->
                message.request().toString().contains("Verdict[")
                    ? Math.max(0, slowUntilMs - scene.world.millis())
                    : 0);
    scene.ledger.append(new Notice.Resume());
    scene.settle();

    assertThat(scene.counter("candidates_kept")).isLessThan(4L * links.length);
    assertThat(scene.graph.reclaimed().size()).isZero();
    scene.assertEachObjectIsSupported();
  }

  @Test
  void anOrphanThatIsCountedWithALongChainInUse() {
    long orphan = scene.plant(holder, 1, 1, false)[0];
    long[] links = chain(8_000, 1);
    scene.settle();
    delayRequests();

    scene.edit().unlink(holder, orphan, links[0]).commit();
    for (long ms = 0; ms < SmallLedger.GRACE_MS + links.length / 4 * HOP_MS; ms += 500) {
      scene.edit().link(links[0]).commit();
      scene.world.runFor(500);
    }

    assertThat(scene.graph.reclaimed()).isEqualTo(IdSet.of(orphan));
  }

  /** What the dead leave behind hangs from all along the live part of the main line. */
  @ParameterizedTest
  @CsvSource({"256, 3000", "128, 6000"})
  void theSurvivorsOfAHistoryShareTheirRecords(int batch, int length) {
    begin(new CollectorTuning(64, 256, batch, 512, 50_000, 32_768, 131_072, 16_384, 2 << 20));
    long[] documents = scene.plant(holder, 3_000, 3_000, false);
    long[] links = chain(length, 1);
    Scene.Edit edit = scene.edit();
    for (int i = 1; i < documents.length; i++) {
      edit.link(links[random.nextInt(links.length)], documents[i]);
    }
    edit.commit();

    assertGoneInRoundTrips(links.length, documents[0]);
  }

  @Test
  void survivorsThatHangFromALiveListInTheOrderOfTheirIds() {
    long[] documents = scene.plant(holder, 2_101, 2_100, false);
    long[] links = chain(42_000, 1);
    Scene.Edit edit = scene.edit();
    for (int i = 1; i < documents.length; i++) {
      edit.link(links[20 * i - 1], documents[i]);
    }
    edit.commit();

    assertGoneInRoundTrips(links.length / 4, documents[0]);
  }

  /** Half of the ring needs new ranks, and the commit's orphan waits for that. */
  @Test
  void aPointerThatJumpsAcrossARing() {
    jumpAcrossARing(20_000);
  }

  /** With so few candidates a sweep, the judge holds only 2,048 links of a path. */
  @Test
  void aLivePathThatIsTooLongToHold() {
    begin(new CollectorTuning(64, 256, 4, 16_384, 50_000, 32_768, 131_072, 16_384, 2 << 20));
    jumpAcrossARing(20_000);
  }

  private void jumpAcrossARing(int size) {
    long orphan = scene.plant(holder, 1, 1, false)[0];
    long[] links = chain(size, 1);
    scene.edit().link(links[links.length - 1], links[0]).commit();
    scene.settle();
    delayRequests();

    scene.edit().unlink(holder, orphan, links[0]).link(holder, links[links.length / 2]).commit();

    assertNoneLeftAfterRoundTrips(links.length / 4);
  }

  /** Each folder also leaves a picture to its other referrer. */
  @Test
  void manySmallTopsShareTheirWaitsForTheLog() {
    Scene.Edit edit = scene.edit();
    long[] pictures = LongStream.generate(() -> create(edit)).limit(250).toArray();
    long[] folders = LongStream.of(pictures).map(picture -> create(edit, picture)).toArray();
    for (long folder : folders) {
      edit.link(folder, LongStream.generate(() -> create(edit)).limit(20).toArray());
    }
    edit.link(holder, folders).commit();
    scene.edit().link(scene.plant(ROOT, 1, 1, false)[0], pictures).commit();
    scene.settle();
    long recordMs = 100;
    scene
        .world
        .wires()
        .delay(
            message ->
                message.request() instanceof LedgerCalls.Submit && message.reply() == null
                    ? recordMs
                    : 0);

    scene.edit().unlink(holder, folders).commit();
    scene.world.runFor(SmallLedger.GRACE_MS + folders.length / 4 * recordMs);

    assertThat(scene.graph.garbage().size()).as("orphans that are left").isZero();
    assertThat(scene.counter("sweeps_executed")).isLessThan(folders.length / 10);
  }

  /** With so few candidates a sweep, the judge could confirm only four shared objects at a time. */
  @Test
  void aHistoryThatIsTooLargeForASift() {
    begin(new CollectorTuning(64, 256, 4, 16_384, 50_000, 32_768, 131_072, 16_384, 2 << 20));

    assertGoneInRoundTrips(COMMITS, history(COMMITS, 200).tips());
  }

  /** Other large floods move to workers on all collectors, and so gain from more machines. */
  @Test
  @ExpectedToFail(value = OPEN, withExceptions = AssertionError.class)
  void aLargeSiftDoesNotPassEveryRowThroughOneCollector() {
    scene =
        new Scene(
            1,
            CollectorTuning.STANDARD.with(
                new CollectorTuning.Spreading(1_024, 16, 64, 131_072, 256, 120_000, 32)));
    long[] links = chain(ROOT, 20_000, 2);
    scene.settle();
    long[] sifted = {0};
    scene
        .world
        .wires()
        .watch(
            message -> {
              if (message.request() instanceof SearchCalls.Follow follow
                  && List.of(Along.BELOW, Along.ABOVE).contains(follow.along())
                  && message.reply() instanceof SearchCalls.Followed reply) {
                sifted[0] += reply.visited().size();
              }
            });

    scene.edit().unlink(ROOT, links[0]).commit();
    scene.settle();

    assertThat(sifted[0]).as("rows that the sift's leader handled").isLessThan(links.length);
  }

  @Test
  void aTangleThatRefersToALargeLiveTreeLeavesItUnread() {
    long[] tree = scene.plant(holder, 30_000, FAN, false);
    long[] links = chain(1_000, 2);
    scene.edit().link(links[links.length - 1], tree[0]).commit();
    scene.settle();
    long before = scene.counter("index_rows_read");

    assertGoneInRoundTrips(links.length, links[0]);
    assertThat(scene.counter("index_rows_read") - before).isLessThan(tree.length);
  }

  /**
   * It answers just soon enough not to be given up, and each of its partitions has two more copies.
   */
  @Test
  void oneSlowMachineHoldsUpNoSweep() {
    long[] links = chain(8_000, 1);
    scene.settle();
    String slow = Scene.NODES.getLast();
    scene
        .world
        .wires()
        .delay(
            message ->
                message.reply() != null ? 0 : message.to().equals(slow) ? 100 * HOP_MS : HOP_MS);

    scene.edit().unlink(holder, links[0]).commit();

    assertNoneLeftAfterRoundTrips(links.length / 4);
  }

  private void begin(CollectorTuning limits) {
    scene =
        new Scene(
            1,
            limits.with(new CollectorTuning.Spreading(65_536, 16, 64, 131_072, 256, 120_000, 32)));
    holder = scene.plant(ROOT, 1, 1, false)[0];
  }

  /** Each commit changes three files, and some have a side branch. The holder names every tip. */
  private History history(int commits, int branchEvery) {
    long[] mainLine = new long[commits];
    Scene.Edit edit = scene.edit();
    long[][] files = new long[FAN][];
    long[] folders = new long[FAN];
    for (int i = 0; i < FAN; i++) {
      files[i] = LongStream.generate(() -> create(edit)).limit(FAN).toArray();
      folders[i] = create(edit, files[i]);
    }
    Version head = new Version(create(edit, create(edit, folders)), folders, files);
    LongStream.Builder tips = LongStream.builder();
    for (int i = 0; i < commits; i++) {
      head = change(edit, head);
      mainLine[i] = head.commit();
      if (i % branchEvery == 0) {
        tips.add(change(edit, change(edit, head)).commit());
      }
    }
    long[] named = tips.add(head.commit()).build().toArray();
    edit.link(holder, named).commit();
    return new History(mainLine, named);
  }

  private void assertGoneInRoundTrips(int most, long... tops) {
    scene.settle();
    delayRequests();

    scene.edit().unlink(holder, tops).commit();

    assertNoneLeftAfterRoundTrips(most);
  }

  private void delayRequests() {
    scene.world.wires().delay(message -> message.reply() == null ? HOP_MS : 0);
  }

  private void assertNoneLeftAfterRoundTrips(int most) {
    scene.world.runFor(SmallLedger.GRACE_MS + most * HOP_MS);

    assertThat(scene.graph.garbage().size()).as("orphans that are left").isZero();
    assertThat(scene.counter("safety_alarms") + scene.counter("index_rows_missing")).isZero();
  }

  private long[] chain(int count, int ahead) {
    return chain(holder, count, ahead);
  }

  /** Each link is in another block than the last, and refers to the next {@code ahead}. */
  private long[] chain(long parent, int count, int ahead) {
    long[] links = LongStream.generate(scene::farId).limit(count).toArray();
    Scene.Edit edit = scene.edit().link(parent, links[0]);
    for (int i = 0; i < count; i++) {
      edit.link(links[i], Arrays.copyOfRange(links, i + 1, Math.min(count, i + 1 + ahead)));
    }
    edit.commit();
    return links;
  }

  private static Scene.Edit linkToTheNext(Scene.Edit edit, long[] links, IntPredicate which) {
    IntStream.range(0, links.length - 1)
        .filter(which)
        .forEach(i -> edit.link(links[i], links[i + 1]));
    return edit;
  }

  private Version change(Scene.Edit edit, Version parent) {
    long[] folders = parent.folders().clone();
    long[][] files = parent.files().clone();
    int[] changed = {skewed(), skewed(), skewed()};
    for (int folder : changed) {
      files[folder] = files[folder].clone();
      files[folder][skewed()] = create(edit);
      folders[folder] = 0;
    }
    for (int folder : changed) {
      folders[folder] = folders[folder] == 0 ? create(edit, files[folder]) : folders[folder];
    }
    return new Version(create(edit, create(edit, folders), parent.commit()), folders, files);
  }

  private int skewed() {
    return random.ints(2, 0, FAN).min().orElseThrow();
  }

  private long create(Scene.Edit edit, long... refs) {
    long id = random.nextLong(1L << 40, 1L << 61);
    edit.link(id, refs);
    return id;
  }
}
