package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.Notice;

/**
 * A pointer jumps about a ring, which is also edited, broken and cut off. The oracle checks every
 * verdict and every proven pin. {@code -Drings=N} tries more.
 */
class JumpingPointerTest {
  private static final int RINGS = Integer.getInteger("rings", 20);

  @Test
  void provenPinsHideNoDetach() {
    long pins = 0;
    for (int seed = 0; seed < RINGS; seed++) {
      pins += new Playlist(seed).play();
    }
    assertThat(pins).as("proven pins").isGreaterThan(RINGS);
  }

  private static final class Playlist {
    private final RandomGenerator random;
    private final Scene scene;
    private final LongArrayList ring = new LongArrayList();
    private long pointer;

    Playlist(int seed) {
      random = new SplittableRandom(seed);
      int inline = random.nextBoolean() ? 1 : 64;
      int followRows = random.nextBoolean() ? 8 : 2_048;
      var limits = new CollectorTuning(inline, 4, 8, 16, 200, followRows, 64, 64, 2 << 20);
      scene = new Scene(seed, limits);
      pointer = scene.farId();
    }

    /** Returns how many pins were proven. */
    long play() {
      scene.ledger.append(new Notice.Pause("what is cut off must be there to be linked again"));
      build();
      for (int burst = 0; burst < 6; burst++) {
        for (int left = random.nextInt(60); left > 0; left--) {
          edit();
        }
        scene.world.runFor(random.nextInt(1_500));
        String node = Scene.NODES.get(random.nextInt(Scene.NODES.size()));
        if (random.nextInt(4) == 0) {
          scene.crash(node);
          scene.restart(node);
        }
      }
      scene.ledger.append(new Notice.Resume());
      scene.settle();
      scene.assertIndexIsTheGraph();
      return scene.counter("pins_proven");
    }

    private void build() {
      for (int left = random.nextInt(30, 120); left > 0; left--) {
        ring.add(random.nextInt(5) == 0 ? scene.farId() : scene.nearId());
      }
      Scene.Edit edit = scene.edit().link(ROOT, pointer).link(pointer, entry(0));
      boolean bothWays = random.nextBoolean();
      for (int at = 0; at < ring.size(); at++) {
        edit.link(entry(at), entry(at + 1));
        if (bothWays) {
          edit.link(entry(at + 1), entry(at));
        }
      }
      edit.commit();
    }

    private void edit() {
      int at = random.nextInt(ring.size());
      switch (random.nextInt(30)) {
        case 0 -> withoutForAWhile(ROOT, pointer);
        case 1 -> withoutForAWhile(entry(at), entry(at + 1));
        case 2 -> scene.edit().unlink(pointer, ring.toLongArray()).commit();
        case 3, 4, 5 -> insertAfter(at);
        case 6, 7, 8 -> replacePointer(at);
        default -> jump();
      }
    }

    private void jump() {
      long entry = entry(random.nextInt(ring.size()));
      scene.edit().unlink(pointer, ring.toLongArray()).link(pointer, entry).commit();
    }

    private void withoutForAWhile(long from, long to) {
      scene.edit().unlink(from, to).commit();
      for (int left = random.nextInt(3); left > 0; left--) {
        jump();
      }
      scene.edit().link(from, to).commit();
    }

    private void insertAfter(int at) {
      long id = scene.nearId();
      long next = entry(at + 1);
      scene.edit().unlink(entry(at), next).link(entry(at), id).link(id, next).commit();
      ring.add(at + 1, id);
    }

    private void replacePointer(int at) {
      long old = pointer;
      pointer = scene.farId();
      scene.edit().unlink(ROOT, old).link(ROOT, pointer).link(pointer, entry(at)).commit();
    }

    private long entry(int at) {
      return ring.getLong(at % ring.size());
    }
  }
}
