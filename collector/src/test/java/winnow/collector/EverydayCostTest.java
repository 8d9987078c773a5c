package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Notice;
import winnow.world.RequestNames;

/**
 * Counting for the sweep limit reads the everyday orphans of many commits in shared round trips.
 */
class EverydayCostTest {
  private static final int DOCUMENTS = 400;

  private final Scene scene = new Scene();
  private final long[] folders = scene.plant(ROOT, 200, 3, false);
  private long requests;

  /** When the deletions fall due, a later commit has cut each attachment off. */
  @Test
  void documentsWhoseAttachmentsWereDroppedLater() {
    long[] documents = createIn(0);
    long[] attachments = createIn(1);
    Scene.Edit share = scene.edit();
    for (int i = 0; i < DOCUMENTS; i++) {
      share.link(documents[i], attachments[i]);
    }
    share.commit();
    beginCounting("GetRows", "GetLinks", "Read", "Follow");

    for (int i = 0; i < DOCUMENTS; i++) {
      scene.edit().unlink(folder(i, 0), documents[i]).commit();
    }
    scene.world.runFor(SmallLedger.GRACE_MS / 2);
    for (int i = 0; i < DOCUMENTS; i++) {
      scene.edit().unlink(folder(i, 1), attachments[i]).commit();
    }

    assertGoneInFewReads();
  }

  /** Moves make a graph deeper as it ages. Each deletion here has a sweep of its own. */
  @Test
  void sweepsThatFollowOneAnotherShareTheirClimbToTheRoot() {
    long folder = ROOT;
    for (int depth = 0; depth < 40; depth++) {
      folder = scene.plant(folder, 1, 1, false)[0];
    }
    long[] documents = LongStream.generate(scene::nearId).limit(20).toArray();
    for (long document : documents) {
      scene.edit().link(folder, document).link(document, folder).commit();
    }
    beginCounting("GetRows", "GetLinks", "Read", "Follow");

    for (long document : documents) {
      scene.edit().unlink(folder, document).commit();
      scene.world.runFor(SmallLedger.GRACE_MS / 10);
    }
    scene.settle();

    assertThat(scene.graph.reclaimed().size()).isEqualTo(documents.length);
    assertThat(requests).as("requests for rows").isBetween(1L, 200L);
  }

  /** With a sweep for each 2 s of the lag, the further behind it was, the slower it went. */
  @Test
  void fiveMinutesOfWorkThatWasHandedOnTakeFewSweeps() {
    long[] documents = LongStream.generate(scene::nearId).limit(150).toArray();
    for (long document : documents) {
      scene.edit().link(ROOT, document).link(document).commit();
      scene.world.runFor(2_000);
    }
    beginCounting("Read");

    scene.ledger.append(new Notice.Pause("so that they are all taken at once"));
    for (long document : documents) {
      scene.ledger.append(new CollectorRecord.Suspect(IdSet.of(document)));
    }
    scene.world.runFor(1_000);
    scene.ledger.append(new Notice.Resume());
    scene.settle();

    assertThat(requests).as("sweeps").isBetween(1L, 30L);
  }

  /** A save keeps the document's 12 parts, and each refers to a live object 16 levels down. */
  @Test
  void theLevelsBelowADeletionShareOneClimb() {
    long[] parts = LongStream.generate(scene::nearId).limit(12).toArray();
    long document = scene.nearId();
    Scene.Edit edit = scene.edit();
    for (int i = 0; i < parts.length; i++) {
      long[] branch = scene.plant(ROOT, 16, 1, false);
      edit.link(i == 0 ? document : parts[i - 1], parts[i]).link(parts[i], branch[15]);
    }
    edit.link(ROOT, document).commit();
    beginCounting("GetRows", "GetLinks", "Read", "Follow");

    scene.edit().unlink(ROOT, document).commit();
    scene.world.runFor(SmallLedger.GRACE_MS - 500);
    scene.edit().link(parts[0]).commit();
    scene.world.runFor(SmallLedger.GRACE_MS - 500);

    assertThat(requests).as("requests for rows").isLessThan(120);
  }

  /** The search cannot decide one moved document, 60 levels down in newer folders. */
  @Test
  void oneDeepCandidateDoesNotSplitItsJob() {
    long[] documents = LongStream.generate(scene::nearId).limit(DOCUMENTS).toArray();
    for (long document : documents) {
      scene.edit().link(folders[0], document).link(document).commit();
    }
    long[] branch = scene.plant(ROOT, 60, 1, false);
    beginCounting("Read");

    scene.edit().unlink(folders[0], documents[0]).link(branch[59], documents[0]).commit();
    for (int i = 1; i < DOCUMENTS; i++) {
      scene.edit().unlink(folders[0], documents[i]).commit();
    }
    scene.settle();

    assertThat(scene.graph.reclaimed().size()).isEqualTo(DOCUMENTS - 1);
    assertThat(scene.counter("sweeps_executed")).as("sets").isLessThanOrEqualTo(2);
  }

  /** Each deletion has a sweep of its own, and refers to one detached list that saves keep. */
  @Test
  void sweepsThatFollowOneAnotherShareTheirWayThroughGarbageInUse() {
    long[] list = scene.plant(ROOT, 40, 1, false);
    long[] documents = LongStream.generate(scene::nearId).limit(20).toArray();
    for (long document : documents) {
      scene.edit().link(ROOT, document).link(document, list[0]).commit();
    }
    beginCounting("GetRows", "GetLinks", "Read", "Follow");

    scene.edit().unlink(ROOT, list[0]).commit();
    for (int step = 0; step < 2 * documents.length; step++) {
      Scene.Edit edit = scene.edit().link(list[0]);
      if (step < documents.length) {
        edit.unlink(ROOT, documents[step]);
      }
      edit.commit();
      scene.world.runFor(SmallLedger.GRACE_MS / 10);
    }

    assertThat(requests).as("requests for rows").isLessThanOrEqualTo(200);
  }

  private long[] createIn(int offset) {
    long[] ids = LongStream.generate(scene::farId).limit(DOCUMENTS).toArray();
    Scene.Edit edit = scene.edit();
    for (int i = 0; i < DOCUMENTS; i++) {
      edit.link(folder(i, offset), ids[i]).link(ids[i]);
    }
    edit.commit();
    return ids;
  }

  private long folder(int document, int offset) {
    return folders[folders.length - 1 - (document + offset) % (folders.length / 2)];
  }

  private void beginCounting(String... names) {
    scene.settle();
    scene
        .world
        .wires()
        .watch(
            message -> {
              if (message.reply() == null
                  && Stream.of(names).anyMatch(name -> RequestNames.is(name, message.request()))) {
                requests++;
              }
            });
  }

  private void assertGoneInFewReads() {
    scene.settle();

    assertThat(scene.graph.reclaimed().size()).isEqualTo(2 * DOCUMENTS);
    assertThat(requests).as("requests for rows").isBetween(1L, (long) DOCUMENTS);
  }
}
