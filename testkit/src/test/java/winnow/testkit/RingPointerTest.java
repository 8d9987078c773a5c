package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.client.WinnowClient;
import winnow.model.Ids;
import winnow.v1.CommitRequest;
import winnow.v1.Write;

/**
 * Each jump of a ring's only pointer is a tiny commit whose search climbs half of the ring. A
 * collector that runs out of heap stops, and nothing here starts it again.
 */
class RingPointerTest {
  private static final int JUMPS = 1_000;
  private static final String COLLECTOR = "collector-1";

  /** The small ring's jumps are judged in batches. The large one's are overtaken by the orphan. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 22_000})
  void aCollectorWithTheLeastMemoryGoesOnAfterABacklogOfJumps(int links, @TempDir Path dir) {
    var options = TestCluster.smallest().memoryMib(256).grace(Duration.ofSeconds(1));
    try (TestCluster cluster = TestCluster.throwaway(dir, options)) {
      WinnowClient client = cluster.client();
      long ring = client.allocate(links + 2);
      long pointer = ring + links;
      long note = pointer + 1;
      long rootVersion = client.transact(it -> it.read(Ids.ROOT).getVersion()).value();
      var creation =
          CommitRequest.newBuilder()
              .setRequestId("create")
              .addWrites(write(Ids.ROOT, pointer).addRefs(note).setVersion(rootVersion))
              .addWrites(write(pointer, ring))
              .addWrites(write(note, note));
      for (int i = 0; i < links; i++) {
        creation.addWrites(write(ring + i, ring + (i + 1) % links));
      }
      long created = client.commit(creation.build());
      awaitWhileItLives(cluster, () -> client.status().getJudgedTid() >= created);

      cluster.local().kill(COLLECTOR);
      for (long entry : new Random(1).longs(JUMPS, ring, ring + links).toArray()) {
        client.update(it -> it.write(pointer, List.of(entry), ByteString.EMPTY));
      }
      client.update(it -> it.unlink(Ids.ROOT, note));
      cluster.local().start(COLLECTOR);

      awaitWhileItLives(cluster, () -> client.status().getObjectsReclaimed() > 0);
      assertThat(client.status().getObjectsReclaimed()).isEqualTo(1);
    }
  }

  private static Write.Builder write(long id, long ref) {
    return Write.newBuilder().setId(id).addRefs(ref);
  }

  private static void awaitWhileItLives(TestCluster cluster, BooleanSupplier condition) {
    Time.await(
        Time.PROMISE,
        () -> "the collector has not caught up: " + cluster.client().status(),
        () -> {
          assertThat(cluster.local().process(COLLECTOR)).as("the collector's process").isPresent();
          return condition.getAsBoolean();
        });
  }
}
