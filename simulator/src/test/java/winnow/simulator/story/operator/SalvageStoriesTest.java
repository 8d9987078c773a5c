package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Order;
import winnow.replica.RescueCalls;
import winnow.runtime.Damaged;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Life;
import winnow.simulator.story.Story;
import winnow.store.BulkCalls.Item;
import winnow.store.Kinds;
import winnow.transfer.SalvageReader;
import winnow.world.MemoryDisk;

/** The ledger is gone, and the stores' disks are read as they were left. */
class SalvageStoriesTest {
  private static final long UNTIL_SAVED_MS = 15_000;

  private final Story story = new Story();
  private final long[] folder = story.folder(12, 3_000);

  @Test
  void aStoreThatStopsInOrderHasTheLastCommit() {
    presentOnceSaved();
    long last = story.child(folder[0]);

    story.fleet.node("store-1").saveBeforeStopping();

    assertThat(objects(remains(stop("store-1")))).containsKey(last);
  }

  @Test
  void partitionsThatStoppedAtDifferentTimesGiveOneSnapshot() {
    long dead = story.child(Story.ROOT);
    story.unlink(Story.ROOT, dead);
    story.settle();
    story.order(new Order.SetGrace(600_000));
    Map<Long, String> before = presentOnceSaved();
    MemoryDisk early = stop("store-1");
    for (long document : folder) {
      story.child(document);
    }
    assertThat(presentOnceSaved()).isNotEqualTo(before);
    MemoryDisk late = stop("store-2");
    late.delete("partitions/2");

    SalvageReader remains = remains(early, late);

    assertThat(objects(remains)).isEqualTo(before);
    assertThat(remains.newestTid()).isGreaterThan(story.oracle.lastCommit());
    IdSet reclaimed = new IdSet();
    remains.readReclaimed(reclaimed::addAll);
    assertThat(reclaimed).isEqualTo(IdSet.of(dead));
  }

  @Test
  void orphansInsideTheirWindowAreKept() {
    story.order(new Order.SetGrace(600_000));
    story.link(folder[1], folder[0]);
    story.unlink(Story.ROOT, folder[0]);
    Map<Long, String> present = presentOnceSaved();

    assertThat(objects(remains(stop("store-1")))).containsKey(folder[1]).isEqualTo(present);
  }

  @Test
  void whatLeadsToAnObjectThatAPartitionAheadHasReclaimedCountsAsReclaimed() {
    story.order(new Order.Hold("keep", 3_600_000));
    story.unlink(Story.ROOT, folder[0]);
    story.world.runFor(2 * Story.GRACE_MS);
    long upload = story.newId();
    long uploaded = story.commit(draft -> draft.create(upload));
    Map<Long, String> present = presentOnceSaved();
    MemoryDisk early = stop("store-1");
    // The floor passes the detach, and stays before the upload.
    story.order(new Order.Hold("later", 3_600_000, uploaded - 1, false));
    story.order(new Order.ReleaseHold("keep"));
    assertThat(presentOnceSaved()).containsOnlyKeys(Story.ROOT, upload);
    MemoryDisk late = stop("store-2");
    late.delete(partitionOf(folder[0]));

    SalvageReader remains = remains(early, late);

    Map<Long, String> found = objects(remains);
    IdSet reclaimed = new IdSet();
    remains.readReclaimed(reclaimed::addAll);
    assertThat(found).containsKey(upload).doesNotContainKey(folder[0]);
    assertThat(present).containsAllEntriesOf(found);
    for (long id : folder) {
      assertThat(reclaimed.contains(id)).isNotEqualTo(found.containsKey(id));
    }
  }

  @Test
  void damageAmongOrphansAloneCostsOnlyThoseAndIsReported() {
    story.order(new Order.SetGrace(600_000));
    long kept = story.newId();
    story.commit(draft -> draft.create(kept));
    story.unlink(Story.ROOT, folder[0]);
    presentOnceSaved();
    long damaged =
        Arrays.stream(folder)
            .filter(id -> Stream.of(Story.ROOT, kept).noneMatch(it -> sharePartition(it, id)))
            .max()
            .orElseThrow();
    MemoryDisk disk = stop("store-1");
    disk.damageRows(partitionOf(damaged) + "/1/rows", Kinds.HEADERS);
    List<Damaged> reported = new ArrayList<>();

    Map<Long, String> found =
        new SalvageReader(List.of(disk), reported::add).read(SalvageStoriesTest::objects);

    assertThat(found).containsKeys(Story.ROOT, kept).doesNotContainKeys(damaged, folder[0]);
    assertThat(reported).singleElement().asString().contains("orphans");
  }

  private static boolean sharePartition(long one, long other) {
    return partitionOf(one).equals(partitionOf(other));
  }

  @Test
  void aDamagedBodyIsTakenFromAnotherCopyAndNeverPassedOn() {
    Map<Long, String> present = presentOnceSaved();
    MemoryDisk damaged = stop("store-1");
    damaged.files("partitions").forEach(file -> damaged.damage(file, 100));

    SalvageReader alone = remains(damaged);
    Map<Long, String> found = objects(alone);
    assertThat(alone.lost().size()).isPositive();
    Map<Long, String> expected = new TreeMap<>(present);
    alone
        .lost()
        .forEach(id -> expected.put(id, story.oracle.graph().get(id).newest().refs() + "[]"));
    assertThat(found).isEqualTo(expected);

    assertThat(objects(remains(damaged, stop("store-2")))).isEqualTo(present);
  }

  @Test
  void aCopyThatStoppedBeforeTheSnapshotStillSuppliesABody() {
    presentOnceSaved();
    MemoryDisk early = stop("store-2");
    Map<Long, String> present = presentOnceSaved();
    MemoryDisk damaged = stop("store-1");
    damaged.files("partitions").forEach(file -> damaged.damage(file, 100));

    assertThat(objects(remains(damaged, early))).isEqualTo(present);
  }

  @Test
  void anOlderGenerationStillSuppliesABody() {
    Map<Long, String> present = presentOnceSaved();
    String partition = partitionOf(folder[1]);
    MemoryDisk disk = stopWithTwoGenerations("store-1", partition);
    List<String> newer = disk.files(partition + "/2");
    assertThat(newer).isNotEmpty();
    newer.forEach(file -> disk.damage(file, 100));

    assertThat(objects(remains(disk))).isEqualTo(present);
  }

  @Test
  void soDoesOneBesideACopyThatIsPassedOver() {
    Map<Long, String> present = presentOnceSaved();
    String partition = partitionOf(folder[1]);
    MemoryDisk passedOver = stopWithTwoGenerations("store-1", partition);
    passedOver.damageRows(partition + "/2/rows", 'S');
    MemoryDisk damaged = stop("store-2");
    damaged.files(partition).forEach(file -> damaged.damage(file, 100));
    List<Damaged> reported = new ArrayList<>();

    SalvageReader remains = new SalvageReader(List.of(passedOver, damaged), reported::add);

    assertThat(reported).hasSize(1);
    assertThat(objects(remains)).isEqualTo(present);
  }

  @Test
  void ifOnlyADamagedStoreHasAVersionTheOneBeforeIsKeptApart() {
    story.order(new Order.SetGrace(600_000));
    story.commit(3_000, draft -> draft.write(folder[1]));
    Map<Long, String> before = presentOnceSaved();
    MemoryDisk early = stop("store-2");
    story.commit(3_000, draft -> draft.write(folder[1]));
    presentOnceSaved();
    MemoryDisk damaged = stop("store-1");
    for (String file : damaged.files("partitions")) {
      for (long at = 0; at < damaged.size(file); at += 1_000) {
        damaged.damage(file, at);
      }
    }
    SalvageReader remains = remains(damaged, early);

    objects(remains);

    assertThat(remains.lost()).isEqualTo(IdSet.of(folder[1]));
    List<Item> earlier = new ArrayList<>();
    remains.readEarlierBodies(earlier::add);
    assertThat(earlier).map(SalvageStoriesTest::describe).containsExactly(before.get(folder[1]));
  }

  @Test
  void aDamagedTableCostsOnlyWhatNoOtherCopyHadSaved() {
    story.order(new Order.SetGrace(600_000));
    Map<Long, String> before = presentOnceSaved();
    MemoryDisk early = stop("store-2");
    story.child(folder[0]);
    presentOnceSaved();
    MemoryDisk late = stop("store-1");
    List<Damaged> passedOver = new ArrayList<>();
    SalvageReader remains = new SalvageReader(List.of(late, early), passedOver::add);
    late.damageRows("partitions/2/1/rows", Kinds.HEADERS);

    assertThat(remains.read(SalvageStoriesTest::objects)).isEqualTo(before);
    assertThat(passedOver).isNotEmpty();
  }

  @Test
  void aCopyWhoseOpenSetsAreDamagedIsPassedOver() {
    Map<Long, String> present = presentOnceSaved();
    MemoryDisk damaged = stop("store-1");
    damaged.damageRows("partitions/2/1/rows", 'S');
    List<Damaged> passedOver = new ArrayList<>();

    SalvageReader remains = new SalvageReader(List.of(damaged, stop("store-2")), passedOver::add);

    assertThat(objects(remains)).isEqualTo(present);
    assertThat(passedOver).hasSize(1);
  }

  @Test
  void aPartitionThatIsMissingOrAWindowBehindIsRefused() {
    presentOnceSaved();
    MemoryDisk early = stop("store-1");
    story.runUntilFloorPasses(story.link(folder[1], folder[2]));
    story.folder(12, 100);
    presentOnceSaved();
    MemoryDisk late = stop("store-2");
    late.delete("partitions/2");

    assertThatThrownBy(() -> remains(late)).hasMessageContaining("copy of partition 2");

    early.delete("partitions/1");
    assertThatThrownBy(() -> remains(early, late)).hasMessageContaining("no snapshot in common");
  }

  @Test
  void aMissingLastPartitionIsNamed() {
    presentOnceSaved();
    int last = story.fleet.layout().partitions() - 1;
    MemoryDisk store = stop("store-1");
    store.delete("partitions/" + last);

    assertThatThrownBy(() -> remains(store)).hasMessageContaining("copy of partition " + last);
  }

  @Test
  void soIsOneInFoldersOfTheFirstReleaseThatHoldsOnlyOrphans() {
    story.unlink(Story.ROOT, folder[0]);
    story.order(new Order.SetGrace(600_000));
    story.commit(draft -> draft.create(story.newIds(40)));
    presentOnceSaved();
    MemoryDisk store = stop("store-1");
    store.delete("partition-count");
    assertThat(objects(remains(store))).hasSizeGreaterThan(40);

    store.rollBack(store.backUp());
    store.delete("partitions/" + (Story.PARTITIONS - 1));

    assertThatThrownBy(() -> objects(remains(store)))
        .hasMessageContaining("more than 3 partitions");
  }

  private Map<Long, String> presentOnceSaved() {
    story.world.runFor(UNTIL_SAVED_MS);
    Map<Long, String> present = new TreeMap<>();
    for (Life life : story.oracle.graph().present()) {
      present.put(life.id(), life.newest().refs() + Arrays.toString(life.newest().body()));
    }
    return present;
  }

  private static String partitionOf(long id) {
    return "partitions/" + Ids.partition(id, Story.PARTITIONS);
  }

  private MemoryDisk stopWithTwoGenerations(String name, String partition) {
    Node store = story.fleet.node(name);
    store.machine().crash();
    store.machine().disk().openFile(partition + "/1/damaged").close();
    // The old generation stays until the new one has said which bodies it lacks.
    story.world.wires().drop(it -> it.request() instanceof RescueCalls.ListDamaged);
    store.start();
    story.world.runFor(3 * UNTIL_SAVED_MS);
    return stop(name);
  }

  private MemoryDisk stop(String store) {
    story.fleet.node(store).retire();
    return story.fleet.node(store).machine().disk();
  }

  private static SalvageReader remains(MemoryDisk... stores) {
    // Closes whatever an earlier attempt left open.
    Stream.of(stores).forEach(disk -> disk.rollBack(disk.backUp()));
    return new SalvageReader(List.of(stores), damage -> fail(damage));
  }

  private static Map<Long, String> objects(SalvageReader remains) {
    Map<Long, String> found = new TreeMap<>();
    remains.readObjects(items -> items.forEach(item -> found.put(item.id(), describe(item))));
    return found;
  }

  private static String describe(Item item) {
    return Arrays.toString(item.refs()) + Arrays.toString(item.body());
  }
}
