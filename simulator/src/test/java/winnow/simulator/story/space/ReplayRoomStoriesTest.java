package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;

/** The ledger keeps no room on a store that it does not hear from. */
class ReplayRoomStoriesTest {
  private static final long FREE_BYTES = 900_000;

  private final Story story = new Story();
  private final List<Node> stores = story.fleet.nodes(Role.STORE);
  private final Node cramped = stores.getLast();
  private final MemoryDisk disk = cramped.machine().disk();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatMissedMoreThanFitsLeavesRoomForDetachesAndSaysSo(boolean onlyFrozen) {
    if (onlyFrozen) {
      cramped.machine().pause();
    } else {
      cramped.machine().crash();
    }
    long[] uploads = upload();
    bringBack();

    story.world.runFor(30_000);

    assertThat(cramped.machine().isUp()).isTrue();
    assertThat(disk.freeBytes()).isGreaterThan(disk.reserveBytes() / 2);
    assertStatusNamesIt();
    story.unlink(Story.ROOT, uploads[0]);
    assertHealthyOnceThereIsRoom();
  }

  @Test
  void aStoreThatNoSiblingCanReplaceWaitsForRoom() {
    cramped.machine().crash();
    long[] uploads = upload();
    List<Node> others = stores.subList(0, 2);
    others.forEach(it -> it.machine().crash());
    bringBack();

    story.world.runFor(30_000);

    assertThat(cramped.machine().isUp()).isTrue();
    assertStatusNamesIt();
    disk.relent();
    assertThat(story.present(uploads)).hasSize(uploads.length);
    others.forEach(Node::start);
    assertHealthyOnceThereIsRoom();
  }

  private long[] upload() {
    story.world.runFor(5_000);
    long[] ids = LongStream.generate(() -> story.folder(0, 100_000)[0]).limit(40).toArray();
    story.world.runFor(5_000);
    return ids;
  }

  private void bringBack() {
    cramped.start();
    cramped.machine().resume();
    disk.setTotalBytes(20 << 20);
    disk.fill(FREE_BYTES);
  }

  private void assertStatusNamesIt() {
    assertThat(story.status().blockers())
        .anyMatch(it -> it.contains("has no room") && it.contains(cramped.name()));
  }

  private void assertHealthyOnceThereIsRoom() {
    disk.relent();
    story.rest.await("health", () -> story.client.status().healthy());
    story.settle();
  }
}
