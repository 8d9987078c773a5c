package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.replica.partition.CopyCalls;
import winnow.replica.routing.RoutingCalls;
import winnow.replica.stream.StreamCalls;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Exporter;
import winnow.store.BulkCalls;
import winnow.store.Kinds;
import winnow.transfer.CopyReadBack;
import winnow.transfer.Loading;
import winnow.transfer.SalvageReader;
import winnow.transfer.TransferClient;
import winnow.world.MemoryDisk;

/** A forced recovery reads back the copy that it would rely on, while the ledger has no leader. */
class ReadBackStoriesTest {
  private final Story story = Story.beforeAnImport();
  private final Node survivor = story.fleet.node("store-1");
  private final MemoryDisk disk = survivor.machine().disk();
  private int partition;

  @Test
  void aSoundCopyPassesAndStillAnswersNoNodeBeforeItHasSeenTheLog() {
    TransferClient node = Exporter.visitor(story.fleet);
    storeADocument();
    loseTheLedger();

    assertThat(fault()).isEmpty();
    var request = new BulkCalls.GetObjects(partition, 0, 1, BulkCalls.Stripe.ALL, 0, false);
    assertThatThrownBy(
            () ->
                story.world.call(
                    node.loop(),
                    () -> node.network().call(survivor.name(), request, 1_000).await()))
        .hasMessageContaining("has not caught up");
  }

  @Test
  void aDamagedTableIsFound() {
    storeADocument();
    disk.damageRows("partitions/" + partition + "/1/rows", Kinds.HEADERS);
    loseTheLedger();

    assertThat(fault()).get().asString().contains("cannot be read");
  }

  @Test
  void aMissingBodyIsNoFaultIfAStoreThatIsAheadHasIt() {
    storeADocument();
    disk.files("partitions").forEach(disk::lose);
    story.child(Story.ROOT);
    loseTheLedger();

    assertThat(fault()).isEmpty();
  }

  @Test
  void butItIsIfTheyHaveErasedThatVersion() {
    long document = storeADocument();
    disk.files("partitions").forEach(disk::lose);
    story.commit(draft -> draft.write(document));
    story.world.runFor(30_000);
    loseTheLedger();

    assertThat(fault()).get().asString().contains("lacks the body of object " + document);
  }

  @Test
  void aBodyThatNoStoreHasIsAFaultOnlyWhileOneIsSilent() {
    storeADocument();
    List<Node> stores = story.fleet.nodes(Role.STORE);
    for (Node store : stores) {
      store.machine().crash();
      store.machine().disk().files("partitions").forEach(store.machine().disk()::lose);
    }
    loseTheLedger();

    assertThat(fault()).isEmpty();

    stores.getLast().machine().crash();
    assertThat(fault()).get().asString().contains("lacks the body of object");
  }

  @Test
  void aCopyFromTheMiddleOfAnImportIsNotReliedOn() {
    TransferClient importer = Exporter.visitor(story.fleet);
    story.oracle.expectImport(List.of());
    story.world.call(importer.loop(), () -> Loading.begin(importer, 1, 0));
    story.world.runFor(30_000);
    loseTheLedger();

    assertThat(fault()).get().asString().contains("the end of an import");
  }

  @Test
  void storesThatAreAheadGiveWayToOneWholeCopyIfTheyLackRoomForBoth() {
    long[] ids = story.newIds(40);
    long[] large =
        LongStream.of(ids).filter(id -> Ids.partition(id, Story.PARTITIONS) == 1).toArray();
    story.commit(
        1 << 20,
        draft -> {
          draft.create(large);
          LongStream.of(large).forEach(id -> draft.link(Story.ROOT, id));
        });
    story.world.runFor(30_000);
    Rewind rewind = new Rewind(story);
    rewind.copyLedger(survivor.name());
    story.child(Story.ROOT);
    rewind.loseLedger();
    List<Node> ahead = story.fleet.nodes(Role.STORE).subList(1, 3);
    for (Node store : ahead) {
      store.machine().disk().fill(store.machine().disk().reserveBytes() + (3 << 20));
    }

    rewind.forceRecovery();
    story.world.runFor(120_000);

    assertThat(ahead).allMatch(store -> store.counter("replicas_copied") == Story.PARTITIONS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOtherStoresCanBeSalvagedIfTheOneCopyDiesHalfway(boolean theyRestart) {
    long[] folder = recoverAllButOnePartition();
    List<Node> ahead = story.fleet.nodes(Role.STORE).subList(1, 3);
    if (theyRestart) {
      story.restart(ahead);
      story.world.runFor(30_000);
    }
    survivor.wipe();
    ahead.forEach(Node::retire);

    List<Long> salvaged = new ArrayList<>();
    List<Damaged> reported = new ArrayList<>();
    new SalvageReader(ahead.stream().<Disk>map(it -> it.machine().disk()).toList(), reported::add)
        .readObjects(items -> items.forEach(item -> salvaged.add(item.id())));

    assertThat(salvaged).containsAll(Longs.asList(folder));
    assertThat(reported).singleElement().asString().contains("their earlier copies");
  }

  @Test
  void whatWasGivenUpGoesOnceEveryPartitionHasTwoCopies() {
    recoverAllButOnePartition();
    story.world.wires().heal();
    story.world.runFor(60_000);

    assertThat(story.fleet.nodes(Role.STORE))
        .allMatch(it -> it.machine().disk().tables("partitions").size() == Story.PARTITIONS);
  }

  private long[] recoverAllButOnePartition() {
    long[] folder = story.folder(12, 100);
    story.world.runFor(30_000);
    Rewind rewind = new Rewind(story);
    rewind.copyLedger(survivor.name());
    story.child(Story.ROOT);
    story.world.runFor(30_000);
    rewind.loseLedger();
    story
        .world
        .wires()
        .drop(it -> it.request() instanceof CopyCalls.Begin begin && begin.partition() == 3);
    rewind.forceRecovery();
    story.world.runFor(240_000);
    assertThat(story.fleet.nodes(Role.STORE).subList(1, 3))
        .allMatch(store -> store.counter("replicas_copied") == Story.PARTITIONS - 1);
    return folder;
  }

  /** Leaves the survivor stopped. */
  private long storeADocument() {
    long document = story.folder(12, 3_000)[1];
    partition = Ids.partition(document, Story.PARTITIONS);
    story.world.runFor(30_000);
    survivor.machine().crash();
    return document;
  }

  /** The last member tells the survivor the topology, and none of the log. */
  private void loseTheLedger() {
    story.fleet.nodes(Role.LEDGER).subList(1, 3).forEach(member -> member.machine().crash());
    story.world.wires().delay(it -> it.request() instanceof StreamCalls.Pull ? 3_600_000 : 0);
    story.restart(story.fleet.nodes(Role.STORE));
    story.world.runFor(10_000);
  }

  private Optional<String> fault() {
    long tid = story.forge(survivor.name(), new RoutingCalls.Locate(partition)).position().tid();
    Host host = story.world.host("operator");
    Loop loop = host.newLoop("recovery");
    List<String> holders = story.fleet.nodes(Role.STORE).stream().map(Node::name).toList();
    var readBack = new CopyReadBack(loop, host.network(loop), partition, survivor.name(), holders);
    return story.world.call(loop, () -> readBack.findFault(tid));
  }
}
