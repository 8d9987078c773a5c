package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.simulator.story.Story;

/** Metadata, and the lists of the window's commits and versions. The oracle judges each page. */
class ListStoriesTest {
  private final Story story = new Story();

  @Test
  void theWholeWindowIsListedAfterStateCopiesAndARestart() {
    story.order(new Order.SetGrace(3_600_000));
    List<Long> tids = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      tids.addFirst(describedCommit(i % 4 == 0 ? 0 : Api.MAX_METADATA_BYTES));
      story.world.runFor(300);
    }

    story.replaceEveryLedgerMember();
    story.restart(story.fleet.nodes());
    tids.addFirst(describedCommit(10));

    for (int limit : new int[] {1, 7, 1_000}) {
      // The last of each list is of the founding commit.
      assertThat(allPages(before -> commits(before, limit))).hasSize(42).containsSequence(tids);
      assertThat(allPages(before -> versions(before, limit))).hasSize(42).containsSequence(tids);
    }
    assertThat(commits(0, 1_000)).as("a page, which ends at 1 MiB").hasSizeLessThan(30);
  }

  @Test
  void metadataLeavesTheListsAndTheLedgersFilesWithTheWindowAlsoAfterARestart() {
    story.order(new Order.SetGrace(20_000));
    long before = story.diskBytes(Role.LEDGER);
    long last = 0;
    for (int i = 0; i < 16; i++) {
      last = describedCommit(Api.MAX_METADATA_BYTES);
    }
    story.world.runFor(15_000);
    assertThat(story.diskBytes(Role.LEDGER)).isGreaterThan(before + (3 << 20));

    story.runUntilFloorPasses(last);
    story.world.runFor(3_000);
    assertThat(commits(0, 100)).isEmpty();
    assertThat(story.ask(() -> story.client.listVersions(ROOT, 0, 100)).metadata())
        .containsExactly(new byte[0]);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(20_000);
    assertThat(story.status().erasureLagMs()).as("the lag of erasure").isGreaterThan(10_000);
    story.world.runFor(20_000);
    assertThat(story.diskBytes(Role.LEDGER)).isLessThan(before + (1 << 20));
    assertThat(story.status().erasureLagMs()).isLessThan(5_000);
  }

  private long describedCommit(int bytes) {
    byte[] metadata = new byte[bytes];
    story.world.random().nextBytes(metadata);
    return story.commit(draft -> draft.describe(metadata).write(ROOT));
  }

  private List<Long> commits(long before, int limit) {
    return story.ask(() -> story.client.listCommits(before, limit)).commits().stream()
        .map(Api.ListedCommit::tid)
        .toList();
  }

  private List<Long> versions(long before, int limit) {
    return story
        .ask(() -> story.client.listVersions(ROOT, before, limit))
        .found()
        .versions()
        .stream()
        .map(StoreCalls.Version::tid)
        .toList();
  }

  private static List<Long> allPages(LongFunction<List<Long>> pageBefore) {
    List<Long> all = new ArrayList<>();
    for (List<Long> page = pageBefore.apply(0);
        !page.isEmpty();
        page = pageBefore.apply(all.getLast())) {
      all.addAll(page);
    }
    return all;
  }
}
