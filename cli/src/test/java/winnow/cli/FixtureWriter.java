package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.Fixture.EDITED;
import static winnow.cli.Fixture.FAR;
import static winnow.cli.Fixture.HUB;
import static winnow.cli.Fixture.ORPHAN;
import static winnow.cli.Fixture.RECLAIMED;
import static winnow.cli.SharedCluster.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.backup.DirectClient;
import winnow.backup.Export;
import winnow.backup.Import;
import winnow.backup.continuous.Backup;
import winnow.backup.continuous.Follower;
import winnow.backup.continuous.Restore;
import winnow.backup.continuous.Share;
import winnow.backup.folder.BackupFiles;
import winnow.client.Operator;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Api;
import winnow.server.local.LocalCluster;
import winnow.store.BulkCalls;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.KeepRequest;
import winnow.v1.NamedToken;
import winnow.v1.PrepareRequest;
import winnow.v1.StageRequest;
import winnow.v1.StatusReply;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/**
 * Makes a {@link Fixture} with this version, leaving as many kinds of row and record as it can.
 *
 * <p>It leaves none of those that last only while a node is at work: the index's dates and entries
 * of commits that are not yet judged, and a store's note that it is inside a commit. Nor has its
 * one store any rows that came from a peer.
 */
final class FixtureWriter {
  private static final int DOCUMENTS = 3_000;

  /** With fewer dead rows a partition parks no release, and with more it does not wait. */
  private static final int ROWS_THAT_PARK = 16_384;

  private static final CommitRequest REFUSED =
      CommitRequest.newBuilder()
          .setRequestId("a stale edit")
          .addWrites(Write.newBuilder().setId(EDITED).setVersion(1))
          .build();

  private final TestCluster cluster;
  private final WinnowClient client;

  private FixtureWriter(TestCluster cluster) {
    this.cluster = cluster;
    client = cluster.client();
  }

  static void write(Path scratch, Path zip) throws IOException {
    try (TestCluster cluster = TestCluster.throwaway(scratch, options())) {
      Path dir = cluster.local().dir();
      FixtureWriter writer = new FixtureWriter(cluster);
      writer.fill(dir);
      long early = writer.client.read(0).getVersion();
      long last = writer.client.read(writer.client.read(0).getRefsList().getLast()).getVersion();
      cluster.local().down();
      try (TestCluster standby = TestCluster.throwaway(scratch, options())) {
        new FixtureWriter(standby).follow(BackupFiles.in(dir.resolve(Fixture.BACKUP)), early, last);
        standby.local().down();
        Fixture.pack(dir, standby.local().dir(), zip);
      }
    }
  }

  private static LocalCluster.Options options() {
    return TestCluster.smallest().grace(Duration.ofSeconds(1));
  }

  /** A body of this length that tells whose it is, and packs well. */
  private static ByteString body(long id, int length) {
    return ByteString.copyFromUtf8((id + " ").repeat(length).substring(0, length));
  }

  private void fill(Path dir) {
    try (DirectClient visit = cluster.visit()) {
      load(Import.begin(visit, 1, 0));
      client.operator().resume();
      suspendAToken(dir);
      try (Backup backup =
          new Backup(visit, dir.resolve(Fixture.BACKUP), Backup.Retention.STANDARD, _ -> {})) {
        assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
        long folder = leaveHoles();
        buildOnePartitionAgain();
        leaveAQuestion();
        stopTheCollectorWithParkedReleases(client.read(folder).getRefsList());
        giveOrders();
        client.finish(prepareInParts("a commit in parts", FAR));
        prepareInParts(Fixture.PREPARED_IN_PARTS, client.read(folder).getRefs(1));
        leaveWorkPending();
        moveTheFirstEntryToTheEnd(folder, Long.toString(stageAPart()));
        client.declareBodiesHoldIds();
        client.keep(KeepRequest.newBuilder().addIds(ORPHAN).build());
        assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
      }
      Export.write(visit, dir.resolve(Fixture.BINARY), true, (_, _, _) -> {});
      Export.write(visit, dir.resolve(Fixture.JSON_LINES), false, (_, _, _) -> {});
      awaitSavedRows();
    }
  }

  /** Loads the state at one TID, and replays the log from there through another. */
  private void follow(BackupFiles backup, long from, long through) {
    try (DirectClient visit = cluster.visit()) {
      new Restore(backup, OptionalLong.of(from), Share.ALL, (_, _, _) -> {})
          .loadStandby(visit, OptionalLong.empty());
      new Follower(visit, backup, _ -> {}).run(() -> client.status().getStandbyTid() < through);
    }
    awaitSavedRows();
  }

  private static void load(Import load) {
    Import.Writer writer = load.writer();
    writer.add(0, new long[] {HUB, RECLAIMED, ORPHAN, EDITED, FAR}, new byte[0]);
    writer.add(HUB, new long[] {HUB, 0, 0}, body(HUB, 100_000).toByteArray());
    writer.add(RECLAIMED, new long[] {HUB}, body(RECLAIMED, 50_000).toByteArray());
    writer.add(ORPHAN, new long[] {Fixture.CHILD}, new byte[] {0, -1});
    writer.add(
        new BulkCalls.Item(Fixture.CHILD, new long[] {ORPHAN}, new byte[0], Fixture.CHILD_VERSION));
    writer.add(new BulkCalls.Item(EDITED, new long[0], body(EDITED, 10).toByteArray(), 1_000));
    writer.add(FAR, new long[0], body(FAR, 10).toByteArray());
    writer.flush();
    load.finish(7, FAR + 1, IdSet.of(20, 21));
  }

  private void suspendAToken(Path dir) {
    addToken(Fixture.SUSPENDED_TOKEN);
    cluster.local().down();
    LocalCluster.up(dir, options().restored(true));
    await("the restore pauses reclaiming", () -> client.status().getPausesCount() == 1);
    client.operator().resume();
  }

  /** The other partition begins a new era of ranks, and keeps what it knows of the reclaimed. */
  private void buildOnePartitionAgain() {
    client.operator().rebuild(1 - Ids.partition(RECLAIMED, 2));
    await("the partition is built", () -> client.status().getHealthy());
  }

  /** Two thirds of a wide folder die, in runs, so that the store moves and frees bytes. */
  private long leaveHoles() {
    long folder =
        client
            .transact(
                edit -> {
                  List<Long> documents =
                      LongStream.range(0, DOCUMENTS)
                          .mapToObj(i -> edit.create(List.of(HUB), body(i, 300)))
                          .toList();
                  long made = edit.create(documents, ByteString.EMPTY);
                  edit.link(0, made);
                  return made;
                })
            .value();
    StoredObject wide = client.read(folder);
    List<Long> kept =
        IntStream.range(0, DOCUMENTS).filter(i -> i % 30 < 10).mapToObj(wide::getRefs).toList();
    await("the index is built", () -> client.status().getHealthy());
    client.commit(
        CommitRequest.newBuilder()
            .addWrites(
                Write.newBuilder().setId(folder).setVersion(wide.getVersion()).addAllRefs(kept))
            .build());
    client.update(edit -> edit.unlink(0, RECLAIMED));
    await(
        "the orphans are reclaimed",
        () -> client.status().getObjectsReclaimed() == 3 + DOCUMENTS - kept.size());
    // A store may leave gaps this small for two minutes.
    Time.await(
        Duration.ofMinutes(5),
        () -> "the orphans' bytes are not back",
        () -> counted("store-1", "store_returned_bytes") > 500_000);
    return folder;
  }

  private void leaveAQuestion() {
    client.operator().setSweepLimit(1);
    client.update(edit -> edit.unlink(0, ORPHAN));
    await("the sweep limit asks", () -> !questions(client).isEmpty());
  }

  /** Releases stay parked for only 2 s. If the machine is too slow for that, this fails. */
  private void stopTheCollectorWithParkedReleases(List<Long> survivors) {
    long top = createSetBeside(survivors);
    await("earlier dead rows are gone", () -> counted("collector-1", "index_dead_rows") == 0);
    // The first audit is the slowest, so let it be this one.
    client.operator().audit();
    long detach = client.update(edit -> edit.unlink(FAR, top));
    await("the sweep limit asks again", () -> questions(client).contains(detach));
    client.operator().approveSweep(detach);
    await("releases are parked", () -> counted("collector-1", "index_parked_releases") > 0);
    // An audit makes every copy save.
    client.operator().audit();
    assertThat(counted("collector-1", "index_parked_releases")).as("still parked").isPositive();
    cluster.local().kill("collector-1");
  }

  private long createSetBeside(List<Long> referents) {
    int count = 8 * ROWS_THAT_PARK;
    long first = client.allocate(count);
    int partitions = client.status().getPartitions();
    int partition = Ids.partition(referents.getFirst(), partitions);
    List<Long> ids =
        LongStream.range(first, first + count)
            // The gaps make so many runs that these ids, once reclaimed, are stored as a bitmap.
            .filter(id -> Ids.partition(id, partitions) == partition && id % 23 != 0)
            .limit(ROWS_THAT_PARK)
            .boxed()
            .toList();
    long top = ids.getFirst();
    List<Long> leaves = ids.subList(1, ROWS_THAT_PARK);
    CommitRequest.Builder commit =
        CommitRequest.newBuilder()
            .addEdits(Edit.newBuilder().setId(FAR).addAdd(top))
            .addWrites(Write.newBuilder().setId(top).addAllRefs(leaves).addAllRefs(referents));
    leaves.forEach(id -> commit.addWrites(Write.newBuilder().setId(id)));
    client.commit(commit.build());
    return top;
  }

  private void giveOrders() {
    addToken(Fixture.TOKEN);
    addToken(Fixture.REVOKED_TOKEN);
    client.operator().revokeToken(Fixture.REVOKED_TOKEN);
    client.operator().setRepairAfter(Fixture.REPAIR_AFTER);
  }

  private void addToken(String name) {
    String sha256 = Operator.sha256Of(Operator.newToken());
    client
        .operator()
        .addToken(
            NamedToken.newBuilder().setName(name).setRole("reader").setSha256(sha256).build());
  }

  /** One part creates an object, and the next links it. Returns the request id. */
  private String prepareInParts(String requestId, long parent) {
    StoredObject before = client.read(parent);
    long child = client.newId();
    PrepareRequest.Builder prepare =
        PrepareRequest.newBuilder().setRequestId(requestId).setLeaseMs(Api.MAX_LEASE_MS);
    for (Write.Builder write :
        List.of(
            Write.newBuilder().setId(child).setData(body(child, 10)),
            Write.newBuilder()
                .setId(parent)
                .setVersion(before.getVersion())
                .setData(before.getData())
                .addAllRefs(before.getRefsList())
                .addRefs(child))) {
      prepare.addParts(stage(requestId, write));
    }
    client.prepare(prepare.build());
    return requestId;
  }

  private void leaveWorkPending() {
    client.operator().addHold(Fixture.HOLD, Duration.ofDays(365));
    client.operator().pause(Fixture.PAUSE);
    client.commit(lastEdit(client.read(EDITED).getVersion()));
    assertThatThrownBy(() -> client.commit(REFUSED)).isInstanceOf(WinnowException.class);
    // After an import, the outcome of an undated id that the ledger has never seen is not known.
    client.prepare(
        PrepareRequest.newBuilder()
            .setRequestId(Fixture.ABORTED)
            .addWrites(Write.newBuilder().setId(HUB).setVersion(client.read(HUB).getVersion()))
            .build());
    client.abort(Fixture.ABORTED);
    PrepareRequest.Builder prepared =
        PrepareRequest.newBuilder()
            .setRequestId(Fixture.PREPARED)
            .addWrites(
                Write.newBuilder().setId(EDITED).setVersion(client.read(EDITED).getVersion()));
    client.prepare(prepared.build());
    client.prepare(prepared.setLeaseMs(Api.MAX_LEASE_MS).build());
  }

  private long stageAPart() {
    return stage(
        Fixture.STAGED, Write.newBuilder().setId(FAR).setVersion(client.read(FAR).getVersion()));
  }

  private long stage(String requestId, Write.Builder write) {
    return client
        .stage(
            StageRequest.newBuilder()
                .setRequestId(requestId)
                .setLeaseMs(Api.MAX_LEASE_MS)
                .addWrites(write)
                .build())
        .getPart();
  }

  private void moveTheFirstEntryToTheEnd(long folder, String metadata) {
    long entry = client.read(folder).getRefs(0);
    client.commit(
        CommitRequest.newBuilder()
            .setMetadata(ByteString.copyFromUtf8(metadata))
            .addEdits(Edit.newBuilder().setId(folder).addDrop(entry))
            .build());
    client.update(edit -> edit.link(folder, entry));
  }

  /** Otherwise the last commits would be only in the log. An idle copy saves every 5 s. */
  private void awaitSavedRows() {
    long enough = counted("store-1", "replica_saves") + 3L * client.status().getPartitions();
    await("the store has saved", () -> counted("store-1", "replica_saves") >= enough);
  }

  private long counted(String nodeName, String name) {
    return client.status().getNodesList().stream()
        .filter(node -> node.getName().equals(nodeName))
        .mapToLong(node -> node.getCountersOrDefault(name, 0))
        .sum();
  }

  static List<Long> questions(WinnowClient client) {
    return client.status().getSweepsList().stream()
        .filter(StatusReply.Sweep::getAwaitsApproval)
        .map(StatusReply.Sweep::getId)
        .toList();
  }

  static CommitRequest lastEdit(long version) {
    return CommitRequest.newBuilder()
        .setRequestId(Fixture.REQUEST)
        .addWrites(Write.newBuilder().setId(EDITED).setVersion(version).addRefs(HUB))
        .build();
  }
}
