package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.backup.DirectClient;
import winnow.backup.Export;
import winnow.backup.continuous.Backup;
import winnow.backup.continuous.Restore;
import winnow.client.Subscription;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.v1.AuditReply;
import winnow.v1.ChangesReply;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;
import winnow.v1.ReadRequest;
import winnow.v1.StatusReply;
import winnow.v1.Write;

/**
 * The nodes' calls and jobs meet objects as large as the least memory allows. A node that runs out
 * of heap stops, and nothing here starts it again.
 */
class WideObjectsTest {
  private static final int WIDTH = 500_000;
  private static final int FILES = 1_000;
  private static final int EDITS = 40;
  private static final int LARGE_BODIES = 32;
  private static final int BLOCK = 4_096;

  /** A single store takes all of the calls itself. Three can replace one of their number. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodesWithTheLeastMemoryOutliveEveryCallAndJob(int stores, @TempDir Path dir)
      throws IOException {
    var options = TestCluster.smallest().stores(stores).partitions(16).memoryMib(256);
    try (TestCluster cluster = TestCluster.throwaway(dir, options);
        DirectClient nodes = cluster.visit()) {
      cluster.awaitHealthy();
      WinnowClient client = cluster.client();
      long folder = client.allocate(BLOCK * (1 + LARGE_BODIES));
      List<Long> list = createFiles(client, folder + 1);
      long first = client.commit(commit(write(folder, 0).addAllRefs(list)));
      long version = first;
      Path backups = dir.resolve("backup");
      Backup backup = new Backup(nodes, backups, Backup.Retention.STANDARD, _ -> {});
      List<Long> reordered = new ArrayList<>(list);
      for (int edit = 0; edit < EDITS; edit++) {
        Collections.rotate(reordered.subList(1, WIDTH - 1), 1);
        version = client.commit(commit(write(folder, version).addAllRefs(reordered)));
      }
      createLargeBodies(client, folder + BLOCK);

      ReadRequest old = ReadRequest.newBuilder().addIds(folder).setAt(first).build();
      assertThat(client.versions(old).getObjects(0).getVersion()).isEqualTo(first);
      assertThat(client.read(old).getObjects(0).getRefsList().equals(list)).isTrue();
      assertThat(emptyTogether(client, folder, first)).isZero();
      assertThat(Export.write(nodes, dir.resolve("export"), true, (_, _, _) -> {}).objects())
          .isEqualTo(2L + FILES + LARGE_BODIES);
      assertThat(commitsWriting(client, folder, first, version)).isEqualTo(EDITS);
      assertThat(objectsIn(backup, backups)).isEqualTo(2L + FILES + LARGE_BODIES);
      if (stores > 1) {
        replaceAStore(cluster);
      }
      assertThat(client.operator().audit())
          .returns(0L, AuditReply::getIndexMismatches)
          .returns(0L, AuditReply::getReplicaMismatches);
      Time.await(
          Duration.ofMinutes(2),
          () -> "the judge has not caught up",
          () -> client.operator().preview(PreviewRequest.getDefaultInstance()).getComplete());
      assertThat(client.operator().preview(PreviewRequest.getDefaultInstance()))
          .returns(1L + FILES + LARGE_BODIES, PreviewReply::getTotalObjects)
          .matches(reply -> reply.getSubtreesList().stream().anyMatch(it -> it.getTop() == folder));
      client.operator().rebuild();
      assertThat(client.operator().audit().getIndexMismatches()).isZero();
      client.commit(commit(write(folder + 1 + FILES, 0).addAllRefs(list)));
      assertThat(emptyTogether(client, folder, version)).isEqualTo(1);
      sweep(client, 2L + FILES + LARGE_BODIES);

      cluster.awaitHealthy();
      assertThat(cluster.nodes())
          .allMatch(node -> cluster.local().process(node.name()).isPresent());
    }
  }

  /** Returns a list that names each many times. */
  private static List<Long> createFiles(WinnowClient client, long first) {
    client.commit(
        commit(
            LongStream.range(first, first + FILES)
                .mapToObj(id -> write(id, 0))
                .toArray(Write.Builder[]::new)));
    return LongStream.range(0, WIDTH).mapToObj(i -> first + i % FILES).toList();
  }

  /** They are spread over the partitions, each of which scrubs its own every few seconds. */
  private static void createLargeBodies(WinnowClient client, long first) {
    ByteString body = ByteString.copyFrom(new byte[4 << 20]);
    for (long i = 0; i < LARGE_BODIES; i++) {
      client.commit(commit(write(first + i * BLOCK, 0).setData(body)));
    }
  }

  /** Counts them in the change feed. */
  private static long commitsWriting(WinnowClient client, long id, long after, long through) {
    long commits = 0;
    try (Subscription feed = client.subscribe(after)) {
      for (long tid = after; tid < through; ) {
        ChangesReply page = feed.next();
        commits +=
            page.getCommitsList().stream().filter(it -> it.getWrittenList().contains(id)).count();
        tid = page.getTid();
      }
    }
    return commits;
  }

  /** Stops the backup, and reads its newest state. */
  private static long objectsIn(Backup running, Path folder) {
    try (running) {
      running.finishOneRun();
    }
    Restore restore = new Restore(folder, OptionalLong.empty(), (_, _, _) -> {});
    LongAdder objects = new LongAdder();
    restore.read(items -> objects.add(items.size()));
    return objects.sum();
  }

  private static void replaceAStore(TestCluster cluster) throws IOException {
    cluster.local().kill("store-1");
    MoreFiles.deleteDirectoryContents(cluster.local().folder("store-1"));
    cluster.local().start("store-1");
    cluster.awaitHealthy();
  }

  /** Nothing here is linked from the root. */
  private static void sweep(WinnowClient client, long orphans) {
    client.operator().setGrace(Duration.ofSeconds(1));
    Time.await(
        Time.PROMISE,
        () -> "orphans or their space are left: " + client.status(),
        () -> {
          StatusReply status = client.status();
          return status.getObjectsReclaimed() == orphans && status.getPurgeLagMs() == 0;
        });
  }

  /** Many clients try to empty the folder. Returns how many did. All others must conflict. */
  private static long emptyTogether(WinnowClient client, long folder, long version) {
    List<CompletableFuture<Boolean>> commits =
        IntStream.range(0, 100)
            .mapToObj(_ -> client.commitAsync(commit(write(folder, version))))
            .map(reply -> reply.thenApply(_ -> true).exceptionally(WideObjectsTest::conflict))
            .toList();
    return commits.stream().filter(CompletableFuture::join).count();
  }

  private static boolean conflict(Throwable failure) {
    assertThat(failure.getCause())
        .isInstanceOfSatisfying(
            WinnowException.class, it -> assertThat(it.error()).isEqualTo(Failure.Error.CONFLICT));
    return false;
  }

  private static Write.Builder write(long id, long version) {
    return Write.newBuilder().setId(id).setVersion(version);
  }

  private static CommitRequest commit(Write.Builder... writes) {
    var request = CommitRequest.newBuilder().setRequestId(UUID.randomUUID().toString());
    for (Write.Builder write : writes) {
      request.addWrites(write);
    }
    return request.build();
  }
}
