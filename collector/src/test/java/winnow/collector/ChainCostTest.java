package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.collector.index.CollectorTuning;
import winnow.world.RequestNames;

/** What chains cost whose links lie in different partitions. {@code -Dchains=N} tries more. */
class ChainCostTest {
  private static final int LINKS = 20_000;
  private static final long HOP_MS = 2;

  private final Scene scene =
      new Scene(
          1,
          CollectorTuning.STANDARD.with(
              new CollectorTuning.Spreading(65_536, 64, 64, 131_072, 256, 120_000, 32)));
  private long polledBytes;

  /**
   * Chains that hang from one top.
   *
   * @param payloads whether each link also holds an object of its own
   * @param sparse whether the ids are 61-bit hashes
   */
  record Chains(int seed, int count, boolean bothWays, boolean payloads, boolean sparse) {
    static Chains draw(int seed) {
      Random random = new Random(new Random(seed).nextLong());
      return new Chains(
          seed, 1 + 2 * random.nextInt(2), seed % 2 == 1, seed % 4 > 1, random.nextBoolean());
    }
  }

  static Chains[] chains() {
    return IntStream.range(0, Integer.getInteger("chains", 4))
        .mapToObj(Chains::draw)
        .toArray(Chains[]::new);
  }

  @ParameterizedTest
  @MethodSource("chains")
  void aDeadChainTakesFewRoundTrips(Chains chains) {
    long top = plant(chains, LINKS)[0];
    long objects = scene.graph.living().size() - 1;
    scene.world.wires().delay(message -> message.reply() == null ? HOP_MS : 0);
    scene
        .world
        .wires()
        .watch(
            message -> {
              if (RequestNames.is("Poll", message.request())) {
                polledBytes += message.bytes();
              }
            });
    scene.edit().unlink(ROOT, top).commit();
    long dueMs = scene.world.millis() + SmallLedger.GRACE_MS;
    scene.world.runUntil(() -> scene.graph.reclaimed().size() == objects);

    assertThat((scene.world.millis() - dueMs) / HOP_MS).as("round trips").isLessThan(LINKS / 8);
    assertThat(scene.counter("index_rows_read")).isLessThan(3 * objects);
    assertThat(scene.counter("survey_rows_read")).isLessThan(4 * LINKS);
    assertThat(polledBytes).as("at the coordinator").isLessThan(8 * LINKS);
    scene.settle();
  }

  @Test
  void aChainThatIsHeldAtItsFarEndStays() {
    long[] links = plant(new Chains(0, 1, true, false, false), LINKS / 10);
    long holder = scene.plant(ROOT, 2, 1, false)[1];
    scene.edit().link(holder, links[links.length - 1]).commit();
    scene.edit().unlink(ROOT, links[0]).commit();
    scene.settle();

    assertThat(scene.graph.reclaimed().size()).isZero();
    assertThat(scene.counter("searches_surveyed")).isPositive();
    assertThat(scene.counter("sweeps_retried")).isZero();
  }

  private long[] plant(Chains chains, int count) {
    Random random = new Random(chains.seed());
    LongSupplier ids = chains.sparse() ? () -> random.nextLong(1L << 40, 1L << 61) : scene::farId;
    long[] links = LongStream.generate(ids).limit(count).toArray();
    Scene.Edit edit = scene.edit().link(ROOT, links[0]);
    for (int i = 1; i < count; i++) {
      long before = links[Math.max(0, i - chains.count())];
      edit.link(before, links[i])
          .link(links[i], chains.bothWays() ? new long[] {before} : new long[0]);
      if (chains.payloads()) {
        long payload = ids.getAsLong();
        edit.link(links[i], payload).link(payload);
      }
    }
    edit.commit();
    return links;
  }
}
