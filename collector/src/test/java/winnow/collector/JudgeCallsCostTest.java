package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.Notice;

/**
 * The judge's calls should grow with the graph's depth, and not with its objects or commits. Each
 * shape has a twin that shows the bound to be within reach.
 */
class JudgeCallsCostTest {
  private static final int COUNT = 256;
  private static final int REVISIONS = 20;
  private static final int PARTS = 30;
  private static final int FOLDERS = 40;

  /** A commit with over 64 orphans is judged by itself, and a batch of climbs holds 640 rows. */
  private final Scene scene =
      new Scene(1, new CollectorTuning(64, 256, 64, 128, 50_000, 32_768, 131_072, 16_384, 2 << 20));

  JudgeCallsCostTest() {
    scene.ledger.append(new Notice.Pause("only the judge's work is counted"));
  }

  @Test
  void picturesThatRestOnLivePagesCostAnArchiveFewCalls() {
    assertThat(callsForAnArchive(false, 0)).isBetween(1L, 2L * COUNT);
  }

  @Test
  void soDoThoseThatRestOnTheArchive() {
    assertThat(callsForAnArchive(true, 0)).isBetween(1L, 2L * COUNT);
  }

  @Test
  @ExpectedToFail(value = "journal/falls-and-raises.md", withExceptions = AssertionError.class)
  void evenIfEachHasTooManyPartsToBeRaised() {
    assertThat(callsForAnArchive(true, 150)).isBetween(1L, 2L * COUNT);
  }

  @Test
  void documentsThatReferToTheirFolderCostFewCalls() {
    assertThat(callsForDocuments(true)).isBetween(1L, 2L * COUNT);
  }

  @Test
  void soDoThoseWithOnlyInnerParentPointers() {
    assertThat(callsForDocuments(false)).isBetween(1L, 2L * COUNT);
  }

  @Test
  void foldersCostLittleMoreInACommitEachThanInOne() {
    long[] holders = {child(ROOT), child(ROOT)};
    documents(holders[0], FOLDERS, 100, true);
    long[] tops = documents(holders[1], FOLDERS, 100, true);
    long together = callsToJudge(() -> scene.edit().unlink(ROOT, holders[0]).commit());

    long apart =
        callsToJudge(
            () -> LongStream.of(tops).forEach(it -> scene.edit().unlink(holders[1], it).commit()));

    assertThat(apart).isBetween(1L, 5 * together);
  }

  @Test
  void aLongLiveChainAmongThemWastesNoFall() {
    long folder = child(ROOT);
    documents(folder, COUNT, PARTS, false);
    Scene.Edit chain = scene.edit();
    long[] links = LongStream.generate(scene::farId).limit(2_000).toArray();
    chain.link(folder, links[0]).link(links[links.length - 1]);
    for (int i = 1; i < links.length; i++) {
      chain.link(links[i - 1], links[i]);
    }
    chain.commit();
    scene.edit().link(child(child(ROOT)), links[0]).commit();

    callsToJudge(() -> scene.edit().unlink(ROOT, folder).commit());

    assertThat(scene.counter("falls_searched")).isOne();
  }

  /** Each is a chain that is too long to raise, and its entry is cheap to lower. */
  @Test
  void liveDocumentsThatRestOnAnArchiveAreNotRead() {
    long archive = child(ROOT);
    long[] tops =
        LongStream.generate(() -> scene.plant(archive, 150, 1, false)[0]).limit(COUNT).toArray();
    long catalog = child(ROOT);
    Scene.Edit entries = scene.edit();
    for (long top : tops) {
      long entry = scene.nearId();
      entries.link(catalog, entry).link(entry, top);
    }
    entries.commit();
    awaitVerdict();
    long before = scene.counter("index_rows_read");

    callsToJudge(() -> scene.edit().unlink(ROOT, archive).commit());

    assertThat(scene.counter("index_rows_read") - before).isBetween(1L, 30L * COUNT);
  }

  /** An object rests on the referrer with which it was created. */
  private long callsForAnArchive(boolean holdsTheSupports, int partsOfAPicture) {
    long archive = child(ROOT);
    long site = child(ROOT);
    long[] pictures = LongStream.generate(scene::nearId).limit(COUNT).toArray();
    Scene.Edit articles = scene.edit().link(archive, pictures);
    Scene.Edit pages = scene.edit();
    for (long picture : pictures) {
      long newer = site;
      for (int i = 0; i < REVISIONS; i++) {
        long revision = scene.farId();
        pages.link(newer, revision);
        newer = revision;
      }
      pages.link(newer, picture);
      Scene.Edit creating = (holdsTheSupports ? articles : pages).link(picture);
      for (long part : LongStream.generate(scene::nearId).limit(partsOfAPicture).toArray()) {
        creating.link(picture, part).link(part);
      }
    }
    (holdsTheSupports ? articles : pages).commit();
    (holdsTheSupports ? pages : articles).commit();
    return callsToJudge(() -> scene.edit().unlink(ROOT, archive).commit());
  }

  private long callsForDocuments(boolean referToTheFolder) {
    long folder = child(ROOT);
    documents(folder, COUNT, PARTS, referToTheFolder);
    return callsToJudge(() -> scene.edit().unlink(ROOT, folder).commit());
  }

  /** Trees with parent pointers. Returns their tops. */
  private long[] documents(long folder, int count, int parts, boolean referToTheFolder) {
    long[] tops = new long[count];
    for (int i = 0; i < count; i++) {
      tops[i] = scene.plant(folder, parts, 3, true)[0];
      if (!referToTheFolder) {
        scene.edit().unlink(tops[i], folder).commit();
      }
    }
    return tops;
  }

  private long child(long parent) {
    return scene.plant(parent, 1, 1, false)[0];
  }

  private long callsToJudge(Runnable commits) {
    awaitVerdict();
    var calls = new AtomicLong();
    scene
        .world
        .wires()
        .watch(
            message -> {
              String name = message.request().getClass().getPackageName();
              if (message.reply() == null
                  && name.matches("winnow\\.collector\\.(judge|search).*")) {
                calls.incrementAndGet();
              }
            });
    commits.run();
    awaitVerdict();
    System.out.println("calls of the judge: " + calls);
    return calls.get();
  }

  /** For all commits so far. */
  private void awaitVerdict() {
    scene.edit().link(ROOT).commit();
    long last = scene.ledger.position();
    scene.world.runUntil(() -> scene.ledger.verdicts.judged().through() >= last);
  }
}
