package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.Ids;
import winnow.model.log.Notice;
import winnow.world.RequestNames;

/** What long walks cost where ids lie as years of editing leave them. */
class SpreadCostTest {
  private static final int SIZE = 100_000;
  private static final int SPREAD_ROWS = 2_000;

  private final Scene scene =
      new Scene(
          1,
          CollectorTuning.STANDARD.with(
              new CollectorTuning.Spreading(SPREAD_ROWS, 64, 64, 131_072, 256, 120_000, 32)));

  /** Of requests and replies, by the request's name. */
  private final Map<String, Long> bytes = new TreeMap<>();

  private final Map<String, Long> requests = new TreeMap<>();

  private int followsBetweenNodes;

  SpreadCostTest() {
    scene
        .world
        .wires()
        .watch(
            message -> {
              String name = message.request().getClass().getSimpleName();
              bytes.merge(name, (long) message.bytes(), Long::sum);
              requests.merge(name, message.reply() == null ? 1L : 0L, Long::sum);
              if (RequestNames.is("Follow", message.request())
                  && message.reply() == null
                  && !message.from().equals(message.to())) {
                followsBetweenNodes++;
              }
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void aScatteredTreeIsReadOnceInFewMessages(int run) {
    long[] tree = plantScattered(run);
    scene.edit().unlink(ROOT, tree[0]).commit();
    scene.settle();

    assertThat(scene.graph.reclaimed().size()).isEqualTo(SIZE);
    assertThat(scene.counter("searches_spread")).isPositive();
    assertThat(scene.counter("index_rows_read")).isLessThan((long) (2.6 * SIZE));
    assertThat(requests.get("Deliver")).isLessThan(SIZE / 100);
    assertThat(bytes.get("Poll") + bytes.get("Fetch"))
        .as("at the coordinator")
        .isLessThan(2 * SIZE);
  }

  /** A dead one that is too rare to show in the sample costs a second reading, and is found. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theLivingReferentsOfADetachedSetAreReadOnce(int dead) {
    int size = 10_000;
    long[] living = scene.plant(ROOT, size, 50, false);
    long[] set = scene.plant(ROOT, size, 50, true);
    long last = dead == 0 ? set[0] : scene.plant(set[size / 2], 1, 1, false)[0];
    Scene.Edit links = scene.edit();
    for (int i = 0; i < size; i++) {
      links.link(set[i], living[i]);
    }
    links.commit();
    scene.ledger.append(new Notice.Pause("only the judge's rows are counted"));
    scene.world.runFor(2_000);
    long before = scene.counter("index_rows_read");

    scene.edit().unlink(ROOT, set[0]).commit();
    scene.world.runUntil(() -> scene.ledger.verdicts.markOf(last) != 0);

    assertThat(scene.counter("index_rows_read") - before).isLessThan((5 + 2L * dead) * size / 2);
  }

  @Test
  void aSpreadSearchEndsSoonAfterItMeetsAnAnchor() {
    long[] tree = plantScattered(6);
    long holder = scene.plant(ROOT, 2, 1, false)[1];
    long[] leaves = IntStream.range(10, 20).mapToLong(i -> tree[i * (SIZE / 20)]).toArray();
    scene.edit().link(holder, leaves).commit();
    scene.edit().unlink(ROOT, tree[0]).commit();
    scene.settle();

    assertThat(scene.graph.reclaimed().size()).isZero();
    assertThat(scene.counter("searches_spread")).isPositive();
    // What it visits is read again for the stamps, so going on to the end would take twice the
    // size.
    assertThat(scene.counter("index_rows_read")).isLessThan((long) (1.3 * SIZE));
  }

  @Test
  void eachLiveReferentOfALargeSetIsGivenANewSupportInThreeReads() {
    long[] tree = scene.plant(ROOT, SIZE / 2, 10, true);
    long holder = scene.plant(ROOT, 2, 1, false)[1];
    Scene.Edit first = scene.edit();
    long[] live = LongStream.generate(scene::nearId).limit(tree.length).toArray();
    IntStream.range(0, live.length).forEach(i -> first.link(tree[i], live[i]).link(live[i]));
    first.commit();
    scene.edit().link(holder, live).commit();
    scene.edit().unlink(ROOT, tree[0]).commit();
    scene.world.runUntil(() -> !scene.ledger.condemned().isEmpty());

    // The climb reads each member. A referent is met, confirmed and checked; the probe reads more.
    assertThat(scene.counter("index_rows_read")).isLessThan((long) (4.6 * tree.length));
    scene.settle();
    assertThat(scene.counter("survivors_queued")).isZero();
  }

  @Test
  void aDeadChainDoesNotGoThroughItsCoordinator() {
    int links = 3_000;
    long top = scene.farId();
    Scene.Edit edit = scene.edit().link(ROOT, top);
    long end = top;
    for (int link = 1; link < links; link++) {
      long next = scene.farId();
      edit.link(end, next);
      end = next;
    }
    edit.link(end).commit();
    scene.edit().unlink(ROOT, top).commit();
    scene.settle();

    assertThat(scene.graph.reclaimed().size()).isEqualTo(links);
    assertThat(followsBetweenNodes).isLessThan(links / 10);
    assertThat(requests.get("Poll")).isLessThan(links / 5);
  }

  /** A tree with parent pointers, in runs of ids that lie at random among those of live objects. */
  private long[] plantScattered(int run) {
    List<Long> starts = new ArrayList<>();
    for (long start = 0; start < 2L * SIZE + run; start += run) {
      starts.add(Ids.LOST + start);
    }
    Collections.shuffle(starts, new Random(1));
    long[] live = scene.plant(ROOT, SIZE / 10, 10, false);
    long[] ids = new long[SIZE];
    Scene.Edit edit = scene.edit();
    for (int i = 0; i < SIZE; i++) {
      ids[i] = starts.get(i / run) + i % run;
      long above = i == 0 ? ROOT : ids[(i - 1) / 10];
      edit.link(above, ids[i]).link(ids[i], above);
    }
    edit.commit();
    Scene.Edit toTheLiving = scene.edit();
    for (int i = 0; i < live.length; i++) {
      toTheLiving.link(ids[10 * i], live[i]);
    }
    toTheLiving.commit();
    return ids;
  }
}
