package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.message.LedgerCalls;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** Trouble on some stores spares the partitions of the others. */
class TroubledPartitionStoriesTest {
  private static final int PARTITIONS = 48;

  private final Story story =
      new Story(1, new Layout(1, 0, 7, 1, 1, PARTITIONS, Story.GRACE_MS, CollectorTuning.STANDARD));

  @Test
  void aFullStoreRefusesOnlyTheCommitsThatWriteItsPartitions() {
    long held = childOn(List.of("store-1"), true);
    long elsewhere = childOn(List.of("store-1"), false);
    var disk = story.fleet.node("store-1").machine().disk();
    disk.setTotalBytes(20 << 20);
    disk.fill(600_000);
    story.world.runFor(2_000);

    assertThatThrownBy(() -> grow(held)).hasMessageContaining("the disk of store-1 is full");
    assertThat(grow(elsewhere)).isPositive();
  }

  @Test
  void storesThatAreFarBehindHoldUpOnlyTheCommitsThatWriteTheirPartitions() {
    List<String> behind = holders(0).subList(0, 2);
    long held = childOn(behind, true);
    long elsewhere = childOn(behind, false);
    story
        .world
        .wires()
        .drop(
            message ->
                behind.contains(message.from())
                    && message.reply() == null
                    && !(message.request() instanceof LedgerCalls.Heartbeats));
    story.world.runFor(20_000);

    assertThatThrownBy(() -> grow(held)).hasMessageContaining("behind the log");
    long beganMs = story.world.millis();
    grow(elsewhere);
    assertThat(story.world.millis() - beganMs).isLessThan(400);
  }

  private long grow(long id) {
    return story.tryOnce(story.transaction(1_000, draft -> draft.write(id)));
  }

  /** An object that all of these stores hold, or none. */
  private long childOn(List<String> stores, boolean held) {
    while (true) {
      long id = story.child(ROOT);
      List<String> holders = holders(Ids.partition(id, PARTITIONS));
      if (stores.stream().allMatch(name -> holders.contains(name) == held)) {
        return id;
      }
    }
  }

  private List<String> holders(int partition) {
    return story.oracle.topology().orElseThrow().copies(Role.STORE, partition).stream()
        .map(node -> node.member().name())
        .toList();
  }
}
