package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.Limits;

/**
 * Shapes that must go in far fewer round trips than they have links, or a large one misses the ten
 * minutes.
 */
class SlowShapesTest {
  private static final int FAN = 16;
  private static final long HOP_MS = 2;

  private final Scene scene =
      new Scene(
          1, Limits.STANDARD.with(new Limits.Spreading(65_536, 16, 64, 131_072, 256, 120_000, 32)));
  private final Random random = new Random(1);
  private final long holder = scene.plant(ROOT, 1, 1, false)[0];

  private record Version(long commit, long[] folders, long[][] files) {}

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

  /** Each commit changes three files, and one in five has a side branch. All are dropped. */
  @Test
  void aHistoryWithManyBranches() {
    int commits = 3_000;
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
      if (i % 5 == 0) {
        tips.add(change(edit, change(edit, head)).commit());
      }
    }
    long[] named = tips.add(head.commit()).build().toArray();
    edit.link(holder, named).commit();

    assertGoneInRoundTrips(commits, named);
  }

  private void assertGoneInRoundTrips(int most, long... tops) {
    scene.settle();
    scene.world.wires().delay(message -> message.reply() == null ? HOP_MS : 0);

    scene.edit().unlink(holder, tops).commit();
    scene.world.runFor(SmallLedger.GRACE_MS + most * HOP_MS);

    assertThat(scene.graph.garbage().size()).as("orphans that are left").isZero();
  }

  /** Each link is in another block than the last, and refers to the next {@code ahead}. */
  private long[] chain(int count, int ahead) {
    long[] links = LongStream.generate(scene::farId).limit(count).toArray();
    Scene.Edit edit = scene.edit().link(holder, links[0]);
    for (int i = 0; i < count; i++) {
      edit.link(links[i], Arrays.copyOfRange(links, i + 1, Math.min(count, i + 1 + ahead)));
    }
    edit.commit();
    return links;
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
