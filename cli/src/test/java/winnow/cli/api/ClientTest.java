package winnow.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cli.SharedCluster;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.server.local.ClusterFile;
import winnow.v1.Failure;
import winnow.v1.StoredObject;

@ExtendWith(SharedCluster.Resolver.class)
class ClientTest {
  private final SharedCluster cluster;

  ClientTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  /** Writers race on two counters, so a lost, repeated or failed commit shows in their sum. */
  @Test
  void aRollingRestartOfEveryNodeFailsNoTransaction() throws Exception {
    List<Long> counters = List.of(cluster.publish(), cluster.publish());
    AtomicBoolean restarting = new AtomicBoolean(true);
    long acknowledged = 0;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var client =
            WinnowClient.connect(cluster.file.gateways(), cluster.file.applicationToken())) {
      List<Future<Long>> writers =
          IntStream.range(0, 4)
              .mapToObj(i -> threads.submit(() -> count(client, counters.get(i % 2), restarting)))
              .toList();
      try {
        for (ClusterFile.Node node : cluster.file.nodes()) {
          cluster.nodes.local().kill(node.name());
          cluster.nodes.local().up();
          cluster.nodes.awaitHealthy();
        }
      } finally {
        restarting.set(false);
      }
      for (Future<Long> writer : writers) {
        acknowledged += writer.get();
      }
    }

    assertThat(acknowledged).isPositive();
    assertThat(counters.stream().mapToLong(id -> value(cluster.client.read(id))).sum())
        .isEqualTo(acknowledged);
  }

  @Test
  void aTransactionRunsAgainIfSomethingThatItOnlyReadHasChanged() {
    long source = cluster.publish();
    long copy = cluster.publish();
    AtomicInteger runs = new AtomicInteger();

    cluster.client.update(
        transaction -> {
          transaction.write(copy, List.of(), transaction.read(source).getData());
          if (runs.incrementAndGet() == 1) {
            cluster.client.update(other -> other.write(source, List.of(), body(7)));
          }
        });

    assertThat(runs).hasValue(2);
    assertThat(value(cluster.client.read(copy))).isEqualTo(7);
  }

  @Test
  void aTransactionRunsAgainIfSomethingThatItOnlyReadHasBeenReclaimed() {
    WinnowClient client = cluster.client;
    long source = cluster.publish();
    long copy = cluster.publish();
    cluster.detach(source);
    try {
      client.update(
          transaction -> {
            String state = transaction.read(List.of(source, copy)).getFirst().getState().name();
            transaction.write(copy, List.of(), ByteString.copyFromUtf8(state));
            client.operator().setGrace(Duration.ofSeconds(1));
            SharedCluster.await(
                "it goes", () -> client.read(source).getState() == StoredObject.State.RECLAIMED);
          });
    } finally {
      client.operator().setGrace(Duration.ofMinutes(10));
    }

    assertThat(client.read(copy).getData().toStringUtf8()).isEqualTo("RECLAIMED");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4 << 20, (41 << 20) + 17})
  void anAttachmentReadsBackWhole(int length) throws IOException {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);

    long id = cluster.client.attachments().write(new ByteArrayInputStream(bytes));

    try (InputStream stored = cluster.client.attachments().read(id)) {
      assertThat(Arrays.mismatch(stored.readAllBytes(), bytes)).isEqualTo(-1);
    }
  }

  @Test
  void anAbandonedUploadIsNoAttachmentAndIsReclaimed() throws IOException {
    InputStream broken = InputStream.nullInputStream();
    broken.close();
    var source = new SequenceInputStream(new ByteArrayInputStream(new byte[5 << 20]), broken);
    long manifest = cluster.client.newId() + 1;

    assertThatThrownBy(() -> cluster.client.attachments().write(source))
        .isInstanceOf(IOException.class);
    long chunk = cluster.client.read(manifest).getRefs(3);
    assertThatThrownBy(() -> cluster.client.attachments().read(manifest))
        .hasMessageContaining("not a finished attachment");

    cluster.client.operator().setGrace(Duration.ofSeconds(1));
    SharedCluster.await(
        "its chunks go",
        () -> cluster.client.read(chunk).getState() == StoredObject.State.RECLAIMED);
    cluster.client.operator().setGrace(Duration.ofMinutes(10));
  }

  @Test
  void anUploadOutlastsTheWindowHoweverSlowItsSourceIs() throws IOException {
    for (int round = 1; ; round++) {
      try (var stalls = new StallWatch()) {
        try {
          uploadForTwoWindows();
          return;
        } catch (WinnowException lost) {
          // It is used every quarter of a window, which a process that does not run cannot do.
          if (lost.error() != Failure.Error.RECLAIMED || stalls.longestMs() < 2_250 || round == 3) {
            throw lost;
          }
        }
      }
    }
  }

  private void uploadForTwoWindows() throws IOException {
    WinnowClient client = cluster.client;
    // Ends once an orphan that is younger than the upload's first chunks has been reclaimed.
    InputStream slow =
        new ByteArrayInputStream(new byte[0]) {
          @Override
          public synchronized int read(byte[] into, int offset, int wanted) {
            for (int window = 0; window < 2; window++) {
              long orphan = client.transact(it -> it.create(List.of(), body(1))).value();
              SharedCluster.await(
                  "a window passes",
                  () -> client.read(orphan).getState() == StoredObject.State.RECLAIMED);
            }
            return -1;
          }
        };
    client.operator().setGrace(Duration.ofSeconds(3));
    try {
      long id =
          client
              .attachments()
              .write(new SequenceInputStream(new ByteArrayInputStream(new byte[5 << 20]), slow));
      client.update(transaction -> transaction.link(0, id));

      assertThat(client.attachments().read(id).readAllBytes()).hasSize(5 << 20);
    } finally {
      client.operator().setGrace(Duration.ofMinutes(10));
    }
  }

  @Test
  void aParentThatWasNeverCreatedIsAnError() {
    long parent = cluster.client.newId();
    long child = cluster.publish();

    assertThatThrownBy(() -> cluster.client.update(it -> it.link(parent, child)))
        .hasMessageContaining("INVALID: object " + parent + " was never created");
    assertThatThrownBy(() -> cluster.client.update(it -> it.unlink(parent, child)))
        .hasMessageContaining("never created");
    assertThat(cluster.client.read(parent).getState()).isEqualTo(StoredObject.State.ABSENT);
  }

  @Test
  void linksToAParentThatWasNotReadDoNotConflict() {
    WinnowClient client = cluster.client;
    long folder = cluster.publish();
    long old = cluster.publish();
    client.update(it -> it.write(folder, List.of(old, folder, old), body(7)));
    List<Long> created = new ArrayList<>();

    client.update(
        it -> {
          created.add(it.create(List.of(), body(1)));
          it.link(folder, created.getLast());
          it.unlink(folder, old);
          if (created.size() == 1) {
            client.update(other -> other.link(folder, folder));
          }
        });

    assertThat(created).as("one for each run").hasSize(1);
    assertThat(client.read(folder).getRefsList())
        .containsExactly(folder, folder, created.getFirst());
    assertThat(value(client.read(folder))).isEqualTo(7);
  }

  @Test
  void aTransactionSeesItsOwnLinksInOrder() {
    WinnowClient client = cluster.client;
    long folder = cluster.publish();
    long old = cluster.publish();
    client.update(it -> it.write(folder, List.of(old, folder), body(7)));

    client.update(
        it -> {
          long id = it.create(List.of(), body(1));
          it.unlink(folder, old);
          it.link(folder, id);
          it.link(folder, id);
          it.link(folder, old);
          assertThat(it.read(folder).getRefsList()).containsExactly(folder, id, id, old);
        });

    assertThat(client.read(folder).getRefsList()).hasSize(4);
  }

  private static long count(WinnowClient client, long counter, AtomicBoolean going) {
    long commits = 0;
    for (; going.get(); commits++) {
      client.update(
          transaction ->
              transaction.write(counter, List.of(), body(value(transaction.read(counter)) + 1)));
    }
    return commits;
  }

  private static long value(StoredObject counter) {
    return Long.parseLong("0" + counter.getData().toStringUtf8());
  }

  private static ByteString body(long value) {
    return ByteString.copyFromUtf8(Long.toString(value));
  }
}
