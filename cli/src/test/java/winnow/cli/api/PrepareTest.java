package winnow.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static winnow.cli.SharedCluster.await;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import winnow.cli.SharedCluster;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.model.Role;
import winnow.server.local.ClusterFile;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.PrepareReply;
import winnow.v1.PrepareRequest;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/** Commits in two steps, through the Java client, JSON and the command line. */
@ExtendWith(SharedCluster.Resolver.class)
class PrepareTest {
  private static final Duration LEASE = Duration.ofMinutes(2);
  private static final Duration LOCK_WAIT = Duration.ofSeconds(4);

  private final SharedCluster cluster;
  private final WinnowClient client;

  PrepareTest(SharedCluster cluster) {
    this.cluster = cluster;
    client = cluster.client;
  }

  @Test
  void aPreparedTransactionOutlivesTheLeaderAndShowsOnlyOnceItIsFinished() {
    long folder = cluster.publish();
    try (var prepared =
        client.prepare(
            LEASE,
            it -> {
              long id = it.create(List.of(), ByteString.copyFromUtf8("draft"));
              it.link(folder, id);
              return id;
            })) {
      cluster.nodes.local().kill(client.status().getLeader());
      assertThat(client.read(prepared.value()).getState()).isEqualTo(StoredObject.State.ABSENT);
      CommitRequest other =
          CommitRequest.newBuilder().addWrites(rewriting(client.read(folder), "other")).build();
      assertThatExceptionOfType(WinnowException.class)
          .isThrownBy(() -> client.commit(other))
          .withMessageContaining("CONFLICT: object " + folder + " stayed locked");
      assertThat(prepared.renew()).isGreaterThan(LEASE.minusSeconds(4));

      long tid = prepared.finish();

      assertThat(client.read(prepared.value()).getVersion()).isEqualTo(tid);
      assertThat(prepared.finish()).isEqualTo(tid);
      assertThat(prepared.abort()).hasValue(tid);
    } finally {
      cluster.nodes.local().up();
      cluster.nodes.awaitHealthy();
    }
  }

  @Test
  void jsonPreparesFinishesAndAborts() {
    long id = cluster.publish();
    String writes =
        "\"writes\":[{\"id\":\"%d\",\"version\":\"%d\"}]"
            .formatted(id, client.read(id).getVersion());

    assertThat(cluster.post("prepare", "{\"requestId\":\"j1\",%s}".formatted(writes)))
        .containsPattern("\"leaseMs\":(2\\d{4}|30000)");
    assertThat(cluster.post("abort", "{\"requestId\":\"j1\"}")).isEqualTo("{\"tid\":\"0\"}");
    assertThat(cluster.post("finish", "{\"requestId\":\"j1\"}")).contains("EXPIRED");
    assertThat(cluster.post("prepare", "{\"requestId\":\"j1\",%s}".formatted(writes)))
        .contains("EXPIRED");
    assertThat(cluster.post("prepare", "{\"requestId\":\"j2\",\"leaseMs\":300001}"))
        .contains("TOO_LARGE");
    assertThat(cluster.post("finish", "{}")).contains("INVALID", "requestId is missing");

    cluster.post("prepare", "{\"requestId\":\"j3\",\"leaseMs\":\"60000\",%s}".formatted(writes));
    assertThat(cluster.post("finish", "{\"requestId\":\"j3\"}"))
        .contains("\"" + client.read(id).getVersion() + "\"");
    assertThat(cluster.post("prepare", "{\"requestId\":\"j4\",%s}".formatted(writes)))
        .contains("CONFLICT", Long.toString(id));
  }

  @Test
  void jsonStagesAPartThatRefersToWhatThePrepareCreates() {
    long id = client.allocate(2);
    String start = "{\"requestId\":\"j5\",\"leaseMs\":300000,";
    String part =
        cluster
            .post("stage", start + "\"writes\":[{\"id\":%d,\"refs\":[%d]}]}".formatted(id, id + 1))
            .replaceAll(".*\"part\":(\"\\d+\").*", "$1");

    cluster.post(
        "prepare", start + "\"parts\":[%s],\"writes\":[{\"id\":%d}]}".formatted(part, id + 1));

    assertThat(client.finish("j5")).isEqualTo(client.read(id).getVersion());
    assertThat(client.read(id).getRefsList()).containsExactly(id + 1);
  }

  @Test
  void aLeaseEnds() {
    long id = cluster.publish();
    PrepareRequest request = preparing(client.read(id), "lapsed").setLeaseMs(200).build();
    try {
      client.prepare(request);
    } catch (WinnowException repeatedTooLate) {
      assertThat(repeatedTooLate.error()).isEqualTo(Failure.Error.EXPIRED);
    }

    await("the lease ends", () -> client.status().getPreparedCount() == 0);

    assertFails(Failure.Error.EXPIRED, () -> client.finish(request.getRequestId()));
    assertThat(client.read(id).getData()).isEmpty();
  }

  @Test
  void anOperatorFindsAStuckTransactionAndAbortsIt() {
    long id = cluster.publish();
    String name = "stuck\u001b[2J";
    client.prepare(preparing(client.read(id), "stuck").setRequestId(name).build());

    assertThat(cluster.winnow("status").out())
        .containsPattern("stuck\\\\u001b\\[2J +1 .* prepared");
    assertThat(cluster.winnow("abort", name).exitCode()).isZero();

    assertFails(Failure.Error.EXPIRED, () -> client.finish(name));
    CommitRequest next =
        CommitRequest.newBuilder()
            .setRequestId("not stuck")
            .addWrites(rewriting(client.read(id), "next"))
            .build();
    long tid = client.commit(next);
    assertThat(cluster.winnow("abort", "not stuck"))
        .matches(it -> it.exitCode() == 1 && it.out().contains("committed at TID " + tid));
  }

  /** Each writer starts from a version that is long out of date. */
  @Test
  void withKeptLocksEveryConflictIsResolvedInOneRound() throws Exception {
    long id = cluster.publish();
    StoredObject stale = client.read(id);
    client.update(it -> it.write(id, List.of(), ByteString.EMPTY));
    long electionsBefore = elections();
    int rounds = 0;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> writers =
          IntStream.range(0, 24).mapToObj(_ -> threads.submit(() -> appendTo(stale))).toList();
      for (Future<Integer> writer : writers) {
        rounds += writer.get();
      }
    }

    assertThat(client.read(id).getData().toStringUtf8()).isEqualTo("+".repeat(24));
    assertThat(rounds - 24L)
        .as("further rounds, since an election drops the one lock that is kept")
        .isBetween(0L, elections() - electionsBefore);
  }

  /** Returns how many conflicts it had to resolve. */
  private int appendTo(StoredObject stale) {
    PrepareRequest.Builder request = preparing(stale, "+").setKeepLocks(true);
    for (int rounds = 0; ; rounds++) {
      PrepareReply reply = queueUntilServed(request);
      if (reply.getConflictsCount() == 0) {
        client.finish(request.getRequestId());
        return rounds;
      }
      StoredObject current = reply.getConflicts(0);
      request.setWrites(0, rewriting(current, current.getData().toStringUtf8() + "+"));
    }
  }

  private PrepareReply queueUntilServed(PrepareRequest.Builder request) {
    Stopwatch queueing = Stopwatch.createStarted();
    while (true) {
      Stopwatch waiting = Stopwatch.createStarted();
      try {
        return client.prepare(request.build());
      } catch (WinnowException refusal) {
        assertThat(refusal).hasMessageContaining("stayed locked");
        assertThat(waiting.elapsed()).isGreaterThan(LOCK_WAIT.minusMillis(10));
        assertThat(queueing.elapsed())
            .as("no lock is left to lapse")
            .isLessThan(LEASE.minusSeconds(10));
        request.setRequestId(client.newRequestId());
      }
    }
  }

  private long elections() throws IOException {
    long count = 0;
    for (ClusterFile.Node member : cluster.file.nodes(Role.LEDGER)) {
      count +=
          Files.readAllLines(Path.of(member.log())).stream()
              .filter(line -> line.contains("leading the ledger in term"))
              .count();
    }
    return count;
  }

  private PrepareRequest.Builder preparing(StoredObject object, String body) {
    return PrepareRequest.newBuilder()
        .setRequestId(client.newRequestId())
        .setLeaseMs((int) LEASE.toMillis())
        .addWrites(rewriting(object, body));
  }

  private static Write rewriting(StoredObject object, String body) {
    return Write.newBuilder()
        .setId(object.getId())
        .setVersion(object.getVersion())
        .setData(ByteString.copyFromUtf8(body))
        .build();
  }

  private static void assertFails(Failure.Error error, ThrowingCallable call) {
    assertThatExceptionOfType(WinnowException.class)
        .isThrownBy(call)
        .extracting(WinnowException::error)
        .isEqualTo(error);
  }
}
