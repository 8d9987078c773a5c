package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.log.Notice;

/** What a history like git's costs: its versions share most of their parts, and ids are hashes. */
class HistoryCostTest {
  private static final int VERSIONS = 1_200;
  private static final int FOLDERS = 8;
  private static final int FILES = 12;

  private final Scene scene = new Scene();
  private final long holder = scene.plant(ROOT, 1, 1, false)[0];

  /** Each version changes one file, and one in eight also has a side branch that it merges. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theNewerHalfGoesInFewSweeps(int seed) {
    scene.ledger.append(new Notice.Pause("so that only the cut is counted"));
    long[] versions = plant(new Random(seed));
    scene.ledger.append(new Notice.Resume());
    scene.settle();
    long rowsBefore = scene.counter("index_rows_read");
    long objects = scene.graph.living().size();

    scene
        .edit()
        .unlink(holder, versions[VERSIONS - 1])
        .link(holder, versions[VERSIONS / 2])
        .commit();
    scene.settle();

    long dead = scene.graph.reclaimed().size();
    assertThat(dead).isGreaterThan(2 * objects / 5);
    assertThat(scene.counter("index_rows_read") - rowsBefore).isLessThan(8 * dead);
    assertThat(scene.counter("sweeps_executed")).isLessThan(10);
  }

  private long[] plant(Random random) {
    Scene.Edit edit = scene.edit();
    long[][] files = new long[FOLDERS][];
    long[] folders = new long[FOLDERS];
    for (int i = 0; i < FOLDERS; i++) {
      files[i] = LongStream.generate(() -> create(edit, random)).limit(FILES).toArray();
      folders[i] = create(edit, random, files[i]);
    }
    long[] versions = new long[VERSIONS];
    for (int i = 0; i < VERSIONS; i++) {
      int folder = random.nextInt(FOLDERS);
      files[folder][random.nextInt(FILES)] = create(edit, random);
      folders[folder] = create(edit, random, files[folder]);
      long tree = create(edit, random, folders);
      versions[i] = create(edit, random, tree);
      if (i > 0) {
        edit.link(versions[i], versions[i - 1]);
      }
      if (i > 0 && random.nextInt(8) == 0) {
        edit.link(versions[i], create(edit, random, tree, versions[Math.max(0, i - 5)]));
      }
    }
    edit.link(holder, versions[VERSIONS - 1]).commit();
    return versions;
  }

  private static long create(Scene.Edit edit, Random random, long... refs) {
    long id = random.nextLong(1L << 40, 1L << 61);
    edit.link(id, refs);
    return id;
  }
}
