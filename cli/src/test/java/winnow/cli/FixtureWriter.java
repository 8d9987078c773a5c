package winnow.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.Fixture.EDITED;
import static winnow.cli.Fixture.HUB;
import static winnow.cli.Fixture.ORPHAN;
import static winnow.cli.Fixture.RECLAIMED;
import static winnow.cli.SharedCluster.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.backup.DirectClient;
import winnow.backup.Export;
import winnow.backup.Import;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.model.IdSet;
import winnow.model.message.Api;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.v1.CommitRequest;
import winnow.v1.PrepareRequest;
import winnow.v1.StatusReply;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/** Makes a {@link Fixture} with this version, leaving as many kinds of row and record as it can. */
final class FixtureWriter {
  private static final int DOCUMENTS = 3_000;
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
    try (TestCluster cluster =
        TestCluster.throwaway(scratch, TestCluster.smallest().grace(Duration.ofSeconds(1)))) {
      LocalCluster local = cluster.local();
      new FixtureWriter(cluster).fill(local.dir());
      local.down();
      Fixture.pack(local.dir(), zip);
    }
  }

  /** A body of this length that tells whose it is, and packs well. */
  private static ByteString body(long id, int length) {
    return ByteString.copyFromUtf8((id + " ").repeat(length).substring(0, length));
  }

  private void fill(Path dir) {
    try (DirectClient visit = cluster.visit()) {
      load(Import.begin(visit, 1, 0));
      client.operator().resume();
      leaveHoles();
      leaveWorkPending();
      Export.write(visit, dir.resolve(Fixture.BINARY), true, (_, _, _) -> {});
      Export.write(visit, dir.resolve(Fixture.JSON_LINES), false, (_, _, _) -> {});
    }
  }

  private static void load(Import load) {
    long far = 1L << 40;
    Import.Writer writer = load.writer();
    writer.add(0, new long[] {HUB, RECLAIMED, ORPHAN, EDITED, far}, new byte[0]);
    writer.add(HUB, new long[] {HUB, 0, 0}, body(HUB, 100_000).toByteArray());
    writer.add(RECLAIMED, new long[] {HUB}, body(RECLAIMED, 50_000).toByteArray());
    writer.add(ORPHAN, new long[] {11}, new byte[] {0, -1});
    writer.add(11, new long[] {ORPHAN}, new byte[0]);
    writer.add(EDITED, new long[0], body(EDITED, 10).toByteArray());
    writer.add(far, new long[0], body(far, 10).toByteArray());
    writer.flush();
    load.finish(7, far + 1, IdSet.of(20, 21));
  }

  /** Two thirds of a wide folder die, in runs, so that the store moves and frees bytes. */
  private void leaveHoles() {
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
    await(
        "their bytes are back",
        () ->
            client.status().getNodesList().stream()
                .anyMatch(node -> node.getCountersOrDefault("store_returned_bytes", 0) > 500_000));
  }

  private void leaveWorkPending() {
    client.operator().setSweepLimit(1);
    client.update(edit -> edit.unlink(0, ORPHAN));
    await("the sweep limit asks", () -> !questions(client).isEmpty());
    client.operator().addHold(Fixture.HOLD, Duration.ofDays(365));
    client.operator().pause(Fixture.PAUSE);
    client.commit(lastEdit(client.read(EDITED).getVersion()));
    assertThatThrownBy(() -> client.commit(REFUSED)).isInstanceOf(WinnowException.class);
    client.abort(Fixture.ABORTED);
    PrepareRequest.Builder prepared =
        PrepareRequest.newBuilder()
            .setRequestId(Fixture.PREPARED)
            .addWrites(
                Write.newBuilder().setId(EDITED).setVersion(client.read(EDITED).getVersion()));
    client.prepare(prepared.build());
    client.prepare(prepared.setLeaseMs(Api.MAX_LEASE_MS).build());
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
