package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.collector.search.SearchCalls;
import winnow.model.Ids;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.model.message.SweepStep;
import winnow.simulator.story.Story;

/** One commit's orphans count together against the sweep limit, and wait in nobody's way. */
class SweepLimitStoriesTest extends SweepLimitStories {
  @Test
  void aFolderThatIsEmptiedInOneCommitLosesNothingUntilThatIsApproved() {
    story.order(new Order.SetSweepLimit(5_000));
    long[] folder = story.folder(6_000, 1);
    long emptied = empty(folder);

    assertWaiting(emptied, 6_000);

    story.order(new Order.Approve(emptied));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.status().objectsReclaimed()).isEqualTo(6_000);
    assertThat(waiting()).isEmpty();
  }

  @Test
  void commitsThatAreEachWithinTheLimitNeedNoApproval() {
    story.order(new Order.SetSweepLimit(10));
    List<long[]> folders = LongStream.range(0, 8).mapToObj(_ -> story.folder(9, 1)).toList();
    story.order(new Order.Pause("so that they fall due together"));
    folders.forEach(folder -> story.unlink(ROOT, folder[0]));
    story.world.runFor(LONG_ENOUGH_MS);
    story.order(new Order.Resume());
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isEqualTo(80);
  }

  @Test
  void tanglesThatShareOnlyALiveObjectCountApart() {
    story.order(new Order.SetSweepLimit(2_000));
    long template = story.child(story.child(story.child(ROOT)));
    List<Long> tops = LongStream.range(0, 3).mapToObj(_ -> tangleEndingAt(template)).toList();
    story.world.runFor(LONG_ENOUGH_MS);
    tops.forEach(top -> story.unlink(ROOT, top));
    story.world.runFor(4 * LONG_ENOUGH_MS);

    assertThat(waiting()).isEmpty();
    assertThat(story.status().objectsReclaimed()).isEqualTo(4_500);
  }

  /** A chain of 1,500 whose links each refer to the next two. Returns its top. */
  private long tangleEndingAt(long end) {
    long[] links = story.newIds(1_500);
    LongArrays.shuffle(links, new Random(links[0]));
    story.commit(
        draft -> {
          draft.create(links).link(ROOT, links[0]).link(links[0], links[1]);
          for (int i = 2; i < links.length; i++) {
            draft.link(links[i - 2], links[i]).link(links[i - 1], links[i]);
          }
          draft.link(links[links.length - 1], end);
        });
    return links[0];
  }

  @Test
  void ordinaryOrphansGoWhileManyDetachesWait() {
    story.order(new Order.SetSweepLimit(5));
    List<long[]> folders = LongStream.range(0, 24).mapToObj(_ -> story.folder(8, 1)).toList();
    long[] early = LongStream.range(0, 8).map(_ -> story.child(ROOT)).toArray();
    long[] late = LongStream.range(0, 8).map(_ -> story.child(ROOT)).toArray();
    folders.forEach(folder -> story.unlink(ROOT, folder[0]));
    Arrays.stream(early).forEach(id -> story.unlink(ROOT, id));
    story.world.runFor(LONG_ENOUGH_MS);
    Arrays.stream(late).forEach(id -> story.unlink(ROOT, id));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isEqualTo(16);
    assertThat(waiting()).hasSize(24).allMatch(sweep -> sweep.objects() == 9);
  }

  @Test
  void anotherCommitsCandidateTakesNoPartOfWhatWaits() {
    story.order(new Order.SetSweepLimit(5));
    long[] folder = story.folder(8, 1);
    long shared = story.child(ROOT);
    story.link(folder[1], shared);
    long emptied = empty(folder);
    story.unlink(ROOT, shared);

    assertWaiting(emptied, 8);
  }

  @Test
  void whatHangsFromAHubThatDiesWithTheRestIsCountedToo() {
    story.order(new Order.SetSweepLimit(150));
    story.unlink(ROOT, folderWithAHub());
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).as("reclaimed unasked").isZero();
    assertThat(waiting()).extracting(Status.Sweep::objects).containsExactly(202L);
  }

  @Test
  void aHubThatDiesWithTheRestGoesUnaskedIfBothAreWithinTheLimit() {
    story.folder(100, 1);
    story.order(new Order.SetSweepLimit(250));
    story.unlink(ROOT, folderWithAHub());
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isEqualTo(202);
    assertThat(waiting()).isEmpty();
  }

  @Test
  void anApprovalOutlivesEveryRestart() {
    story.order(new Order.SetSweepLimit(5));
    long[] folder = story.folder(8, 1);
    story.unlink(ROOT, folder[0]);
    story.world.runFor(LONG_ENOUGH_MS);
    story.world.wires().drop(message -> message.request() instanceof SweepStep);
    story.order(new Order.Approve(waiting().getFirst().id()));

    story.restart(story.fleet.nodes());
    story.world.wires().heal();
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(folder)).isEmpty();
  }

  @Test
  void aRelinkWithdrawsTheQuestion() {
    story.order(new Order.SetSweepLimit(5));
    long[] folder = story.folder(8, 1);
    story.unlink(ROOT, folder[0]);
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(waiting()).hasSize(1);

    story.link(ROOT, folder[0]);
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(waiting()).isEmpty();
    assertThat(story.status().reclaimLagMs()).isLessThan(1_000);
  }

  @Test
  void whatWaitsStillCountsTogetherInANewIndex() {
    story.order(new Order.SetSweepLimit(20));
    empty(story.folder(24, 1));
    story.order(new Order.Rebuild());
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).as("reclaimed unasked").isZero();
    assertThat(waiting()).extracting(Status.Sweep::objects).containsExactly(24L);
  }

  @Test
  void anOrdinarySweepAsksOnlyThePartitionsThatItsCommitTouched() {
    story.order(new Order.SetSweepLimit(5));
    story.folder(8, 1);
    long orphan = story.child(ROOT);
    Set<Integer> asked = new TreeSet<>();
    story
        .world
        .wires()
        .watch(
            message -> {
              if (message.request().getClass().getEnclosingClass() == SearchCalls.class) {
                asked.add(message.request().partition());
              }
            });
    story.unlink(ROOT, orphan);
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(orphan)).isEmpty();
    assertThat(asked).containsOnly(Ids.partition(orphan, Story.PARTITIONS));
  }

  @Test
  void countingReadsNoMemberAgain() {
    story.order(new Order.SetSweepLimit(600));
    story.folder(500, 1);
    long[] folder = story.folder(500, 1);
    story.unlink(ROOT, folder[0]);
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(folder)).isEmpty();
    // The judge, the sweep and the witnesses read each member once.
    assertThat(story.counted("index_rows_read")).isLessThan(3 * folder.length + 50);
  }

  /** A folder of 100, which all refer to another of 100 that nothing else does. */
  private long folderWithAHub() {
    long[] folder = story.folder(100, 1);
    long[] hub = story.folder(100, 1);
    story.commit(
        draft -> {
          Arrays.stream(folder).forEach(id -> draft.link(id, hub[0]));
          draft.unlink(ROOT, hub[0]);
        });
    story.world.runFor(LONG_ENOUGH_MS);
    return folder[0];
  }
}
