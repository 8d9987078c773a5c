package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.JudgeRecord;
import winnow.model.log.Notice;
import winnow.world.RequestNames;
import winnow.world.Weather;
import winnow.world.Wires;

/**
 * Random sites whose folders share documents, and commits that unseat many of those at once. The
 * oracle checks each verdict, and collectors crash in the floods and between the raises. {@code
 * -Dsites=N} tries more.
 */
class ManyUnseatedTest {
  private static final int FIRST = Integer.getInteger("first", 0);
  private static final int SITES = Integer.getInteger("sites", 24);
  private static final List<String> MUST_HAPPEN =
      List.of("falls_searched", "ranks_raised", "search_shares_replaced");

  @Test
  void everyVerdictIsExactAndEverySurvivorIsSeated() {
    Map<String, Long> counted = new TreeMap<>();
    for (int seed = FIRST; seed < FIRST + SITES; seed++) {
      Site site = new Site(seed);
      try {
        site.run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("site " + seed + ": " + e.getMessage(), e);
      }
      MUST_HAPPEN.forEach(name -> counted.merge(name, site.scene.counter(name), Long::sum));
    }
    System.out.println(counted);
    assertThat(counted.values()).as("%s", counted).allMatch(count -> count > 0);
  }

  private static final class Site {
    private final RandomGenerator random;
    private final Scene scene;
    private final LongArrayList all = new LongArrayList();
    private final LongArrayList tops = new LongArrayList();
    private final LongArrayList folders = new LongArrayList();
    private double crashes;

    Site(long seed) {
      random = new SplittableRandom(seed);
      scene = new Scene(seed, limits());
    }

    void run() {
      scene.ledger.append(new Notice.Pause("the test links orphans again"));
      for (int left = random.nextInt(3, 7); left > 0; left--) {
        addFolder();
      }
      share();
      if (random.nextBoolean()) {
        crashes = random.nextDouble(0.1);
        scene.world.wires().setWeather(new Weather(0.002, 0.05, 0.02, 500, 3_000));
        scene.world.wires().watch(this::sometimesCrash);
      }
      for (int left = 6; left > 0; left--) {
        edit();
        scene.world.runFor(random.nextInt(3) == 0 ? random.nextInt(30) : 3_000);
      }
      scene.world.runFor(20_000);
      crashes = 0;
      scene.world.wires().setWeather(Weather.CALM);
      scene.ledger.append(new Notice.Resume());
      scene.settle();
      scene.assertIndexIsTheGraph();
      scene.assertEachObjectIsSupported();
    }

    private void addFolder() {
      long folder = newId();
      Scene.Edit edit = scene.edit().link(ROOT, folder).link(folder);
      boolean toTheFolder = random.nextInt(5) == 0;
      for (int left = random.nextInt(20, 60); left > 0; left--) {
        long top = addDocument(edit);
        edit.link(folder, top).link(top, toTheFolder ? new long[] {folder} : new long[0]);
        tops.add(top);
      }
      folders.add(folder);
      edit.commit();
    }

    private long addDocument(Scene.Edit edit) {
      LongArrayList parts = LongArrayList.of(newId());
      boolean parentPointers = random.nextInt(4) > 0;
      edit.link(parts.getLong(0));
      for (int left = random.nextInt(6); left > 0; left--) {
        long parent = among(parts);
        long part = newId();
        edit.link(parent, part).link(part, parentPointers ? new long[] {parent} : new long[0]);
        if (random.nextInt(6) == 0) {
          edit.link(part, among(parts));
        }
        parts.add(part);
      }
      all.addAll(parts);
      return parts.getLong(0);
    }

    /** The last folder is never cut off, and has the youngest objects. */
    private void share() {
      long live = newId();
      Scene.Edit edit = scene.edit().link(ROOT, live).link(live);
      for (int left = tops.size() / oneOf(1, 3, 20); left > 0; left--) {
        long revision = newId();
        edit.link(live, revision).link(revision, among(random.nextInt(8) == 0 ? all : tops));
      }
      for (int left = tops.size() / oneOf(1, 4, 50); left > 0; left--) {
        edit.link(among(all), among(random.nextInt(4) == 0 ? all : tops));
      }
      edit.commit();
    }

    private void edit() {
      Scene.Edit edit = scene.edit();
      for (int left = random.nextInt(1, 3); left > 0; left--) {
        long folder = among(folders);
        long[] documents = scene.graph.refs(folder);
        switch (random.nextInt(6)) {
          case 0 -> edit.link(random.nextBoolean() ? ROOT : among(all), folder);
          case 1 -> edit.unlink(folder, documents).link(among(folders), documents);
          case 2 -> edit.unlink(folder, documents);
          default -> edit.unlink(ROOT, folder);
        }
      }
      edit.commit();
    }

    private void sometimesCrash(Wires.Message message) {
      boolean isOfTheSearch =
          RequestNames.is("FindRaises", message.request())
              || (RequestNames.is("Poll", message.request()) && random.nextInt(10) == 0)
              || (scene.ledger.log.getLast().record() instanceof JudgeRecord.Verdict verdict
                  && verdict.raises());
      if (isOfTheSearch && random.nextDouble() < crashes) {
        crashes /= 2;
        String node = Scene.NODES.get(random.nextInt(Scene.NODES.size()));
        scene.world.after(0, () -> scene.crash(node));
        scene.world.after(random.nextInt(1, 5_000), () -> scene.restart(node));
      }
    }

    private long among(LongArrayList ids) {
      return ids.getLong(random.nextInt(ids.size()));
    }

    private long newId() {
      return random.nextInt(3) == 0 ? scene.farId() : scene.nearId();
    }

    private CollectorTuning limits() {
      CollectorTuning usual = CollectorTuning.STANDARD;
      return new CollectorTuning(
          oneOf(2, 8, 64),
          oneOf(1, 4),
          oneOf(2, 8),
          oneOf(2, 20),
          oneOf(4, 50_000),
          oneOf(3, 16, 1_000),
          oneOf(8, 100),
          usual.purgeIds(),
          usual.cacheBytes(),
          new CollectorTuning.Paging(8, 4_096, oneOf(1, 100), 128, 64, 64, 64, 4_096, 16),
          usual.searching(),
          usual.sweeping(),
          usual.early(),
          new CollectorTuning.Spreading(
              oneOf(4, 65_536),
              oneOf(16, 512),
              oneOf(1, 4),
              oneOf(3, 1_000),
              oneOf(2, 256),
              120_000,
              32),
          usual.storage());
    }

    private int oneOf(int... values) {
      return values[random.nextInt(values.length)];
    }
  }
}
