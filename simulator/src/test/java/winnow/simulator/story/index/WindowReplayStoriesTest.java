package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.model.IdSet;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** A build starts at the floor and replays the window. The oracle checks each of its verdicts. */
class WindowReplayStoriesTest {
  private static final long GRACE_MS = 60_000;
  private static final long SMALL_DISK_BYTES = 1 << 20;
  private static final String KEEPS_THE_WINDOW = "so that the window stays as large";

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, Story.PARTITIONS, GRACE_MS, CollectorTuning.STANDARD));
  private final List<Node> collectors = story.fleet.nodes(Role.COLLECTOR);
  private final long[] folder = story.folder(8, 16);

  @Test
  void aPlainSaveStillKeepsAnOrphanForAWindow() {
    long saved = detachAndLaterCommit(() -> story.commit(draft -> draft.write(folder[0])));

    assertKeptForTheWindowOf(saved, folder);
  }

  @Test
  void soDoesALinkThatCameAndWent() {
    long other = story.child(ROOT);
    long unlinked =
        detachAndLaterCommit(
            () -> {
              story.link(other, folder[1]);
              return story.unlink(other, folder[1]);
            });

    assertKeptForTheWindowOf(unlinked, folder[1]);
    assertThat(story.present(folder)).isEmpty();
  }

  /** The detach is older than the floor at the build, and the commit is not. */
  private long detachAndLaterCommit(LongSupplier commit) {
    long detached = story.unlink(ROOT, folder[0]);
    story.world.runFor(GRACE_MS / 2);
    long tid = commit.getAsLong();
    story.runUntilFloorPasses(detached);
    rebuild();
    return tid;
  }

  private void assertKeptForTheWindowOf(long tid, long... ids) {
    story.world.runFor(GRACE_MS / 4);
    assertThat(story.present(ids)).as("inside the window").hasSize(ids.length);
    story.runUntilFloorPasses(tid);
    story.world.runFor(5_000);
    assertThat(story.present(ids)).as("after the window").isEmpty();
  }

  @Test
  void eachCommitOfTheWindowIsJudgedAgain() {
    long[] other = story.folder(3, 16);
    story.runUntilFloorPasses(story.oracle.lastCommit());
    long first = story.unlink(ROOT, folder[0]);
    long second = story.unlink(ROOT, other[0]);
    long upload = story.commit(draft -> draft.create(story.newId()));

    collectors.forEach(Node::wipe);
    collectors.forEach(Node::start);
    rebuild();

    assertThat(story.oracle.verdicts().sizes().values())
        .map(size -> List.of(size.commit(), size.objects()))
        .containsExactly(List.of(first, 9L), List.of(second, 4L), List.of(upload, 1L));
  }

  @Test
  void oldGarbageIsListedUnderItsTrueTopsThoughChildrenHaveLowerIds() {
    long[] ids = LongStream.of(story.newIds(6)).sorted().toArray();
    story.order(new Order.Pause("to keep the garbage"));
    story.runUntilFloorPasses(
        story.commit(
            draft ->
                draft
                    .create(ids)
                    .link(ids[2], ids[1])
                    .link(ids[1], ids[0])
                    .link(ids[3], ids[4])
                    .link(ids[4], ids[3])
                    .link(ids[4], ids[5])));
    List<List<Long>> groups = new ArrayList<>();
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof JudgeRecord.Piece piece) {
            groups.add(List.of(piece.orphans().top(), piece.orphans().ids().size()));
          }
        });

    rebuild();

    assertThat(groups).containsExactly(List.of(ids[2], 3L), List.of(ids[3], 3L));
    story.order(new Order.Resume());
    story.world.runFor(5_000);
    assertThat(story.present(ids)).isEmpty();
  }

  @Test
  void theRestOfADetachThatWasNeverJudgedWaitsThoughItIsWithinTheLimit() {
    story.order(new Order.SetSweepLimit(5));
    story
        .world
        .wires()
        .drop(message -> message.request() instanceof LedgerCalls.Submit(JudgeRecord _, _));
    story.order(new Order.Pause("to keep the garbage"));
    story.unlink(ROOT, folder[0]);
    story.runUntilFloorPasses(
        story.commit(draft -> Arrays.stream(folder).skip(1).forEach(id -> draft.link(ROOT, id))));
    story.order(new Order.Rebuild());
    story.runUntil(Notice.Rebuild.class::isInstance);
    story.world.wires().heal();
    story.order(new Order.Resume());
    story.world.runFor(20_000);

    assertThat(story.present(folder[0])).as("kept").hasSize(1);
    story.order(new Order.Approve(questions().getFirst()));
    story.world.runFor(10_000);
    assertThat(story.present(folder[0])).isEmpty();
  }

  @Test
  void theRestOfAnOldDetachWaitsUnderALimitThatIsLoweredAfterARebuild() {
    story.order(new Order.Pause("to keep the garbage"));
    story.unlink(ROOT, folder[0]);
    story.world.runFor(2_000);
    story.runUntilFloorPasses(
        story.commit(draft -> Arrays.stream(folder).skip(1).forEach(id -> draft.link(ROOT, id))));
    rebuild();

    story.order(new Order.SetSweepLimit(5));
    story.order(new Order.Resume());
    story.world.runFor(20_000);

    assertThat(story.present(folder[0])).as("kept").hasSize(1);
    story.order(new Order.Approve(questions().getFirst()));
    story.world.runFor(10_000);
    assertThat(story.present(folder[0])).isEmpty();
  }

  @Test
  void aStandingQuestionKeepsItsCommit() {
    story.order(new Order.SetSweepLimit(5));
    long accident = story.unlink(ROOT, folder[0]);
    story.runUntilFloorPasses(accident);

    rebuild();

    story.world.runFor(10_000);
    assertThat(questions()).containsExactly(accident);
    story.order(new Order.Approve(accident));
    story.world.runFor(10_000);
    assertThat(story.present(folder)).isEmpty();
  }

  @Test
  void itDoesNotTakeInTheOrphansOfAnother() {
    story.order(new Order.SetSweepLimit(5));
    long[] other = story.folder(8, 16);
    story.link(folder[0], other[0]);
    long first = story.unlink(ROOT, folder[0]);
    story.runUntilFloorPasses(story.unlink(ROOT, other[0]));
    story.world.wires().delay(message -> isNamed(message, "GetUnmarked") ? 3_000 : 0);
    story.order(new Order.Rebuild());
    story.runUntil(Notice.Rebuild.class::isInstance);
    story.world.runFor(1_000);

    story.order(new Order.Approve(first));
    story.world.runFor(20_000);

    assertThat(story.present(other)).hasSize(other.length);
    story.order(new Order.Approve(questions().getFirst()));
    story.world.runFor(10_000);
    assertThat(story.present(folder)).isEmpty();
    assertThat(story.present(other)).isEmpty();
  }

  @Test
  void whatHasLeftTheTopsOfAStandingQuestionGoesOnWaiting() {
    story.order(new Order.SetSweepLimit(5));
    story.unlink(ROOT, folder[0]);
    story.runUntilFloorPasses(story.unlink(folder[0], folder[1]));

    rebuild();
    story.world.runFor(20_000);

    assertThat(story.present(folder)).as("kept").hasSize(folder.length);
  }

  private List<Long> questions() {
    return story.status().sweeps().stream()
        .filter(Status.Sweep::awaitsApproval)
        .map(Status.Sweep::id)
        .toList();
  }

  /** The flood runs after the move, and must still give the document its earlier parent. */
  @Test
  void aMoveInsideTheWindowIsJudgedFromTheSupportsBeforeIt() {
    assertAMoveIsJudgedFromTheSupportsBeforeIt(story.newIds(2));
  }

  /** A sole referrer is a support already, which the flood leaves as it is. */
  @Test
  void soIsOneThatEntersAtAnObjectWithSeveralReferrers() {
    assertAMoveIsJudgedFromTheSupportsBeforeIt(story.newIds(3));
  }

  private void assertAMoveIsJudgedFromTheSupportsBeforeIt(long[] ring) {
    story.commit(
        draft -> {
          draft.create(ring).link(folder[1], ring[0]);
          for (int i = 1; i < ring.length; i++) {
            draft.link(ring[i - 1], ring[i]).link(ring[i], ring[i - 1]);
          }
        });
    story.runUntilFloorPasses(story.oracle.lastCommit());
    long cut = story.unlink(folder[1], ring[0]);
    story.world.runFor(GRACE_MS / 2);
    story.link(folder[2], ring[1]);

    rebuild();

    assertThat(story.oracle.verdicts().sizes()).containsOnlyKeys(cut);
  }

  @Test
  void aCopyThatLosesPowerInTheMiddleOfALargeCommitGoesOnWithIt() {
    Node victim = collectors.getLast();
    MemoryDisk disk = victim.machine().disk();
    long[] documents = story.folder(10_000, 1);
    story.runUntilFloorPasses(story.oracle.lastCommit());
    String hold = "so that each build replays it";
    story.order(new Order.Hold(hold, 3_600_000, 0, false));
    long other = story.child(ROOT);
    story.commit(draft -> Arrays.stream(documents).forEach(id -> draft.link(other, id)));
    story.world.runFor(10_000);
    victim.machine().setHeapBytes(4 << 20);
    story.fleet.dismissOracle();

    boolean wasInTheMiddle = false;
    for (int writes = 1; !wasInTheMiddle; writes++) {
      assertThat(writes).as("power cuts until one is in the middle").isLessThan(20);
      long replayed = victim.counter("index_shares_replayed");
      story.order(new Order.Rebuild());
      story.world.runUntil(() -> victim.counter("index_shares_replayed") > replayed);
      disk.crashAfter(2 * writes);
      story.world.runUntil(() -> !victim.machine().isUp());
      wasInTheMiddle = disk.tables("partitions").stream().anyMatch(it -> hasHalfACommit(disk, it));
      victim.start();
      story.world.runFor(60_000);
    }
    story.order(new Order.ReleaseHold(hold));

    assertThat(victim.counter("index_shares_replayed")).isPositive();
    assertThat(victim.counter("safety_alarms")).as("alarms").isZero();
    assertThat(story.forge(new Status.Get()).blockers()).isEmpty();
    assertThat(story.ask(story.client::unjudgedAudit).examples()).isEmpty();
  }

  private static boolean hasHalfACommit(MemoryDisk disk, String path) {
    try (KeyValues table = disk.openKeyValues(path)) {
      return table.get(Keys.of('u')) != null;
    }
  }

  @Test
  void theBuildStartsAgainIfEveryStoreLosesItsCheckpoint() {
    story.unlink(ROOT, folder[0]);
    List<Long> attempts = story.watchBuildAttempts();
    story.world.wires().delay(message -> isNamed(message, "GetUnmarked") ? 5_000 : 0);
    story.order(new Order.Rebuild());
    story.runUntil(Notice.Rebuild.class::isInstance);
    story.world.runFor(3_000);

    story.restart(story.fleet.nodes(Role.STORE));
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    assertThat(attempts).hasSize(2);
    assertThat(story.status().windowsRestarted()).isFalse();
  }

  @Test
  void aSlowBuildDelaysNoErasure() {
    story.commit(5_000, draft -> draft.write(folder[1]));
    byte[] body = story.oracle.graph().get(folder[1]).newest().body();
    long replaced = story.commit(draft -> draft.write(folder[1]));
    story.world.runFor(GRACE_MS - 5_000);
    List<Long> attempts = story.watchBuildAttempts();
    story.world.wires().delay(message -> isNamed(message, "GetEdits") ? 45_000 : 0);
    story.order(new Order.Rebuild());
    assertThat(storesHolding(body)).isEqualTo(3);

    story.runUntilFloorPasses(replaced);
    story.world.runFor(20_000);

    assertThat(storesHolding(body)).isZero();
    assertThat(story.counted("index_shares_replayed")).isZero();
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    assertThat(story.counted("index_shares_replayed")).isPositive();
    assertThat(attempts).hasSize(1);
  }

  private long storesHolding(byte[] body) {
    byte[] some = Arrays.copyOfRange(body, 2_000, 2_032);
    return story.fleet.nodes(Role.STORE).stream()
        .map(node -> node.machine().disk())
        .filter(
            disk ->
                disk.files("").stream()
                    .anyMatch(path -> Bytes.indexOf(disk.inspect(path), some) >= 0))
        .count();
  }

  @Test
  void aCoordinatorWithNoRoomForTheWindowLeavesTheBuildToItsDeputy() {
    List<Long> attempts = story.watchBuildAttempts();
    rebuildWithAFullCoordinator();

    assertThat(attempts).as("builds begun").hasSize(1);
    assertThat(story.present(folder)).isEmpty();
    assertThat(story.status().windowsRestarted()).isFalse();
  }

  private void rebuildWithAFullCoordinator() {
    story.unlink(ROOT, folder[0]);
    story.world.runFor(GRACE_MS - 20_000);
    MemoryDisk disk = coordinatorsDisk();
    disk.fill(1 << 20);
    rebuild();
    disk.relent();
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(GRACE_MS / 2);
  }

  @Test
  void withNoDeputyEitherTheBuildWaitsForRoomAndTheStatusSaysSo() {
    story
        .world
        .wires()
        .drop(message -> RequestNames.is("RebuildScheduler$Report", message.request()));
    story.unlink(ROOT, folder[0]);
    story.world.runFor(GRACE_MS - 20_000);
    coordinatorsDisk().fill(1 << 20);
    story.order(new Order.Rebuild());
    story.world.runFor(30_000);
    assertThat(story.status().blockers()).anyMatch(blocker -> blocker.contains("disk is full"));

    coordinatorsDisk().relent();
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    story.world.runFor(5_000);

    assertThat(story.present(folder)).isEmpty();
    assertThat(story.status().windowsRestarted()).isFalse();
  }

  @Test
  void ifNoCollectorGetsRoomEveryWindowStartsAgainAndTheStatusSaysSo() {
    story.unlink(ROOT, folder[0]);
    story.world.runFor(GRACE_MS - 20_000);
    collectors.forEach(node -> node.machine().disk().fill(1L << 30));
    rebuild();
    collectors.forEach(node -> node.machine().disk().relent());
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(GRACE_MS / 2);

    assertThat(story.present(folder)).hasSize(folder.length);
    assertThat(story.status().healthy()).isTrue();
    assertThat(story.status().windowsRestarted()).isTrue();
    assertThat(story.status().blockers()).anyMatch(blocker -> blocker.contains("window again"));

    story.world.runFor(GRACE_MS / 2 + 10_000);
    assertThat(story.present(folder)).isEmpty();
    assertThat(story.status().windowsRestarted()).isFalse();
    assertThat(story.status().blockers()).isEmpty();
  }

  @Test
  void aPartialBuildLeavesTheNoteThatWindowsHaveStartedAgain() {
    story.unlink(ROOT, folder[0]);
    story.world.runFor(GRACE_MS - 20_000);
    collectors.forEach(node -> node.machine().disk().fill(1L << 30));
    rebuild();
    collectors.forEach(node -> node.machine().disk().relent());

    story.order(new Order.RebuildPartitions(IdSet.of(1)));
    story.runUntil(record -> record instanceof Notice.Rebuild build && build.isPartial());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    story.world.runFor(GRACE_MS / 2);

    assertThat(story.present(folder)).hasSize(folder.length);
    assertThat(story.status().windowsRestarted()).isTrue();
    story.world.runFor(GRACE_MS / 2 + 10_000);
    assertThat(story.present(folder)).isEmpty();
    assertThat(story.status().windowsRestarted()).isFalse();
  }

  @Test
  void aWindowThatEvenTheNewCopiesCannotHoldIsGivenUpAndTheStatusSaysSo() {
    rebuildWithAWindowThatNoCopyCanHold();

    assertThat(story.status().windowsRestarted()).isTrue();
    assertThat(story.status().blockers()).anyMatch(blocker -> blocker.contains("window again"));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/failed-build-restarted-windows.md",
      withExceptions = AssertionError.class)
  void anOrphanOfSuchAWindowStillGoesOnTime() {
    rebuildWithAWindowThatNoCopyCanHold();
    collectors.forEach(node -> node.machine().disk().relent());

    story.order(new Order.ReleaseHold(KEEPS_THE_WINDOW));
    story.world.runFor(GRACE_MS / 2 + 5_000);

    assertThat(story.present(folder)).as("after the window").isEmpty();
  }

  private void rebuildWithAWindowThatNoCopyCanHold() {
    fillTheWindow();
    for (Node node : collectors) {
      MemoryDisk disk = node.machine().disk();
      disk.setTotalBytes(SMALL_DISK_BYTES);
      disk.fill(90 << 10);
    }
    story.order(new Order.Hold(KEEPS_THE_WINDOW, 3_600_000));
    rebuild();
  }

  @Test
  void aWindowThatFitsNoDiskIsSortedInParts() {
    fillTheWindow();
    collectors.forEach(node -> node.machine().disk().setTotalBytes(SMALL_DISK_BYTES));
    List<Long> attempts = story.watchBuildAttempts();

    rebuild();
    story.world.runFor(GRACE_MS / 2 + 5_000);

    assertThat(attempts).as("builds begun").hasSize(1);
    assertThat(story.present(folder)).isEmpty();
    story.settle();
  }

  private void fillTheWindow() {
    long[] documents = story.folder(500, 1);
    story.runUntilFloorPasses(story.oracle.lastCommit());
    story.unlink(ROOT, folder[0]);
    for (int save = 0; save < 60; save++) {
      story.commit(1, draft -> Arrays.stream(documents).forEach(draft::write));
    }
    story.world.runFor(GRACE_MS / 2);
  }

  private MemoryDisk coordinatorsDisk() {
    Member first = story.oracle.topology().orElseThrow().nodes(Role.COLLECTOR).getFirst().member();
    return story.fleet.node(first.name()).machine().disk();
  }

  private void rebuild() {
    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    story.world.runFor(2_000);
  }

  private static boolean isNamed(Wires.Message message, String name) {
    return message.reply() == null && RequestNames.is(name, message.request());
  }
}
