package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.model.message.StoreCalls;
import winnow.runtime.Unavailable;

class RepairTest {
  private final Stores stores = new Stores(1, "a", "b", "c");

  @Test
  void aDamagedBodyIsReadFromTheOneSoundCopyAndRepaired() {
    stores.fill(10, 1_000);
    damage("a");
    damage("b");

    stores.assertReadsAllBelow(10);
    assertThat(stores.counter("store_repaired_bodies")).isEqualTo(1);

    stores.world.machine("c").crash();
    stores.world.machine("a").crash();
    stores.start("a");
    stores.assertReadsAllBelow(10);
  }

  @Test
  void aBodyWithNoSoundCopyIsNeverServed() {
    stores.fill(10, 1_000);
    Stream.of("a", "b", "c").forEach(this::damage);

    assertThatThrownBy(() -> stores.assertReadsAllBelow(10))
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("object 3");
    assertThat(stores.counter("store_lost_bodies")).isPositive();
    stores.assertReadsAllBelow(3);
  }

  @Test
  void aCopyThatIsBehindRaisesNoAlarmOverAVersionThatItsPeersHaveFreed() {
    stores.fill(10, 1_000);
    stores.replica().stalled = true;
    stores.log.write(3, stores.body(1_000)).commit();
    stores.passWindow();

    damage("a");
    stores.settle();

    assertThat(stores.counter("store_damaged_reads")).isPositive();
    assertThat(stores.counter("store_lost_bodies")).isZero();
    stores.replica().stalled = false;
    stores.assertReadsAllBelow(10);
  }

  @Test
  void aRepairWaitsForPeersThatAreALittleBehind() {
    Stream.of("b", "c").forEach(peer -> stores.replica(peer).stalled = true);
    stores.fill(10, 1_000);
    damage("a");

    stores.world.after(500, () -> stores.replica("b").stalled = false);

    stores.assertReadsAllBelow(10);
  }

  @Test
  void peersThatAreDownAreNoLoss() {
    stores.fill(10, 1_000);
    Stream.of("b", "c").forEach(peer -> stores.world.machine(peer).crash());
    damage("a");

    assertThatThrownBy(() -> stores.assertReadsAllBelow(10)).hasMessageContaining("[b, c]");
    assertThat(stores.counter("store_lost_bodies")).isZero();
  }

  @Test
  void aBodyIsRepairedWhereItHasMovedTo() {
    stores.fill(100, 1_000);
    stores.log.reclaim(LongStream.range(0, 100).filter(id -> id % 2 == 0));
    stores.settle();
    stores.disk().damage("files/0-spare.seg", 3_500);

    stores.assertReadsAllBelow(100);
    stores.assertReadsAllBelow(100);

    assertThat(stores.counter("store_damaged_reads")).isEqualTo(1);
  }

  @Test
  void aMoveNeverMakesDamagePassForSound() {
    stores.fill(100, 1_000);
    stores.log.reclaim(LongStream.range(0, 100).filter(id -> id % 2 == 0));
    Stream.of("b", "c").forEach(peer -> stores.world.machine(peer).crash());
    damage("a");
    stores.settle();

    assertThat(stores.counter("store_rewritten_bytes"))
        .as("all survivors but the newest")
        .isEqualTo(49_000);
    assertThatThrownBy(() -> stores.assertReadsAllBelow(100)).hasMessageContaining("object 3");

    Stream.of("b", "c").forEach(stores::start);
    stores.settle();
    assertSoundAlone(100);
  }

  @Test
  void theScrubRepairsABodyThatNobodyReads() {
    stores.fill(200, 1_000);
    stores.disk().damage("files/0.seg", 150_500);
    stores.settle();

    assertThat(stores.counter("store_repaired_bodies")).isEqualTo(1);
  }

  @Test
  void anUnreadablePageIsRepairedWithAllTheBodiesOnIt() {
    stores.fill(2_000, 1_000);
    stores.disk().spoilPage("files/0.seg", 1_500_000);

    stores.assertReads(stores.log.position(), 1_500);
    stores.settle();

    assertSoundAlone(2_000);
  }

  @Test
  void anUnreadablePageStopsNeitherAnAppendNorAMove() {
    stores.fill(101, 1_000);
    stores.disk().spoilPage("files/0.seg", 50_000);
    stores.disk().spoilPage("files/0.seg", 100_900);

    stores.log.write(101, stores.body(1_000)).commit();
    stores.log.reclaim(LongStream.range(0, 100).filter(id -> id % 2 == 0));
    stores.settle();

    assertSoundAlone(102);
  }

  @Test
  void shortFilesAreMendedUnasked() {
    stores.fill(5_000, 300);
    stores.log.reclaim(LongStream.range(3_000, 4_000).filter(id -> id % 2 == 0));
    stores.settle();
    for (String file : new String[] {"files/0-spare.seg", "files/0.seg"}) {
      stores.disk().shorten(file, stores.disk().size(file) - 50_000);
      stores.world.runFor(10_000);
    }

    assertSoundAlone(5_000);
  }

  @Test
  void aShortFileIsFoundThoughItsMapsTakeSeveralSlices() {
    stores.fill(60_000, 60);
    stores.log.reclaim(LongStream.range(0, 60_000).filter(id -> id % 2 == 0));
    stores.settle();
    stores.disk().shorten("files/0-spare.seg", stores.disk().size("files/0-spare.seg") - 50_000);
    stores.world.runFor(10_000);

    assertSoundAlone(60_000);
  }

  @Test
  void aSegmentThatIsRemovedWhileItIsOpenIsWrittenAgain() {
    stores.fill(200, 1_000);
    stores.assertReadsAllBelow(200);

    stores.disk().lose("files/0.seg");
    stores.settle();

    assertThat(stores.counter("store_repaired_bodies")).isEqualTo(200);
    stores.log.write(200, stores.body(1_000)).commit();
    stores.settle();
    stores.assertReadsAllBelow(201);
    assertThat(stores.counter("store_damaged_reads")).isEqualTo(200);
    stores.world.machine("a").crash();
    stores.start("a");
    assertSoundAlone(201);
  }

  @Test
  void aSpareFileThatIsCutShortIsNoticedThoughAMoveLengthensItAgain() {
    stores.fill(30_000, 300);
    stores.log.reclaim(LongStream.range(20_000, 21_000).filter(id -> id % 2 == 0));
    stores.settle();
    stores.replica().diskHeld = true;
    stores.log.reclaim(LongStream.range(26_000, 27_000).filter(id -> id % 2 == 0));
    stores.world.runFor(5_000);
    long length = stores.disk().size("files/0-spare.seg");

    stores.disk().shorten("files/0-spare.seg", 0);
    stores.replica().diskHeld = false;
    stores.world.runFor(100);
    assertThat(stores.disk().size("files/0-spare.seg")).isGreaterThan(length);
    stores.world.runFor(10_000);

    assertSoundAlone(30_000);
  }

  @Test
  void anObjectThatWasWrittenAgainIsNotLostAlthoughItsOldVersionIsKept() {
    stores.fill(10, 1_000);
    Stream.of("a", "b", "c").forEach(this::damage);
    stores.settle();
    assertThat(stores.replica().store.upkeep().lostBodies()).isOne();

    stores.log.holdFloor();
    stores.log.write(3, stores.body(1_000)).commit();
    stores.world.runFor(60_000);

    assertThat(stores.replica().store.upkeep().lostBodies()).isZero();
    assertThat(stores.replica().store.upkeep().lostIds()).isEmpty();
  }

  @Test
  void aCopyDoesNotCountWhileARepairWaitsAndALostBodyDoesNotHoldItBack() {
    stores.fill(10, 1_000);
    Stream.of("a", "b", "c").forEach(this::damage);
    stores.world.machine("c").crash();
    stores.settle();
    assertThat(stores.replica().store.upkeep().unchecked()).isTrue();
    assertThat(stores.replica().store.upkeep().lostBodies()).isZero();

    stores.start("c");
    stores.settle();
    assertThat(stores.replica().store.upkeep().unchecked()).isFalse();
    assertThat(stores.replica().store.upkeep().lostIds()).containsExactly(3);

    stores.log.write(3, stores.body(1_000)).commit();
    stores.settle();
    assertThat(stores.replica().store.upkeep().lostBodies()).isZero();
  }

  @Test
  void aCopyThatHasGivenABodyUpLeavesTheReadToOthersWhileAPeerIsSilent() {
    stores.fill(10, 1_000);
    Stream.of("a", "b", "c").forEach(this::damage);
    stores.settle();
    assertThat(stores.read(stores.log.position(), 3)).isInstanceOf(StoreCalls.Lost.class);

    stores.world.machine("c").crash();

    // Gateways take this failure to the next copy, but not the answer Lost.
    assertThatThrownBy(() -> stores.read(stores.log.position(), 3))
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("did not answer");
  }

  private void assertSoundAlone(int objects) {
    Stream.of("b", "c").forEach(peer -> stores.world.machine(peer).crash());
    stores.assertReadsAllBelow(objects);
  }

  private void damage(String address) {
    stores.world.machine(address).disk().damage("files/0.seg", 3_500);
  }
}
