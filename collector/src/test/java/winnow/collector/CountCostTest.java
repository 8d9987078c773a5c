package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Counting for the sweep limit reads the everyday orphans of many commits in shared round trips.
 */
class CountCostTest {
  private static final int DOCUMENTS = 400;

  private final Scene scene = new Scene();
  private final long[] folders = scene.plant(ROOT, 200, 3, false);
  private long reads;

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
    beginCounting();

    for (int i = 0; i < DOCUMENTS; i++) {
      scene.edit().unlink(folder(i, 0), documents[i]).commit();
    }
    scene.world.runFor(SmallLedger.GRACE_MS / 2);
    for (int i = 0; i < DOCUMENTS; i++) {
      scene.edit().unlink(folder(i, 1), attachments[i]).commit();
    }

    assertGoneInFewReads();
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

  private void beginCounting() {
    scene.settle();
    scene.ledger.limitMayBind = true;
    scene
        .world
        .wires()
        .watch(
            message -> {
              if (message.reply() == null
                  && message.request().getClass().getSimpleName().equals("GetAbove")) {
                reads++;
              }
            });
  }

  private void assertGoneInFewReads() {
    scene.settle();

    assertThat(scene.graph.reclaimed().size()).isEqualTo(2 * DOCUMENTS);
    assertThat(reads).as("requests for rows").isBetween(1L, (long) DOCUMENTS);
  }
}
