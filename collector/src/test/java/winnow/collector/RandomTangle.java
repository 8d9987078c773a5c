package winnow.collector;

import static winnow.model.Ids.ROOT;

import java.util.Random;
import java.util.stream.LongStream;

/**
 * A graph of about constant live size, whose objects are created, moved, linked across and dropped
 * at random. Orphans are linked to each other too.
 */
final class RandomTangle {
  private static final int SECTIONS = 64;

  /** In between, it takes some orphans for live objects, and so links them again. */
  private static final int COMMITS_A_SURVEY = 500;

  private final Scene scene;
  private final Random random;
  private final int size;
  private long[] live = {};
  private long[] orphans = {};

  RandomTangle(Scene scene, long seed, int size) {
    this.scene = scene;
    this.size = size;
    random = new Random(seed);
    for (int i = 0; i < SECTIONS; i++) {
      scene.plant(ROOT, 1, 1, false);
    }
  }

  /** No time passes, so the commits are all one backlog. */
  void change(int commits) {
    for (int i = 0; i < commits; i++) {
      if (i % COMMITS_A_SURVEY == 0) {
        var garbage = scene.graph.garbage();
        orphans = garbage.toArray();
        live =
            LongStream.of(scene.graph.living().without(garbage).toArray())
                .filter(id -> id != ROOT)
                .toArray();
      }
      commit();
    }
  }

  private void commit() {
    int lot = random.nextInt(75);
    long from = any(live);
    long[] refs = scene.graph.refs(from);
    if (lot < 10) {
      long[] among = orphans.length > 0 && random.nextBoolean() ? orphans : live;
      scene.edit().link(any(among), any(among)).commit();
    } else if (refs.length == 0 || lot < (live.length < size ? 55 : 20)) {
      scene.plant(from, random.nextInt(2, 8), 8, true);
    } else {
      long target = any(refs);
      Scene.Edit edit = scene.edit().unlink(from, target);
      (lot < 60 ? edit : edit.link(any(live), target)).commit();
    }
  }

  private long any(long[] ids) {
    return ids[random.nextInt(ids.length)];
  }
}
