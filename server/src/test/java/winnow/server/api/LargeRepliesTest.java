package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.client.WinnowClient;
import winnow.ledger.feed.ChangePage;
import winnow.runtime.Heap;
import winnow.v1.CommitRequest;
import winnow.v1.ReferrersRequest;
import winnow.v1.Write;

/** Small requests whose replies are large. */
class LargeRepliesTest {
  private static final int IDS = 100_000;

  @Test
  void aPageOfChangesIsChargedAsItIsInMemoryBeforeItsReplyIsBuilt() throws IOException {
    // There is room for the reply, at a few bytes for each id, but not for the page twice.
    Budget budget = new Budget(10, 2 << 20);
    try (TestGateway gateway = new TestGateway(0, budget)) {
      gateway.database.changes = List.of(new ChangePage.Change(9, new long[IDS]));
      Budget.Share otherPage = budget.admit();
      otherPage.take(Long.BYTES * IDS);

      assertThat(gateway.post("/v1/changes", "{'after': 1}").status()).isEqualTo(503);

      otherPage.close();
      assertThat(gateway.post("/v1/changes", "{'after': 1}").json().at("/commits/0/written"))
          .hasSize(IDS);
    }
  }

  @Test
  void aReadOfLongIdsFitsAsJsonWhereItsEightBytesEachDo() throws Exception {
    // Three quarters of this are for large messages: 8.75 bytes for each reference.
    Budget budget = new Budget(10, 10 * IDS * 35 / 3);
    List<Long> refs = LongStream.range(0, IDS).map(i -> Long.MAX_VALUE - i).boxed().toList();
    ByteString body = ByteString.copyFromUtf8("body");
    try (TestGateway gateway = new TestGateway(0, budget);
        WinnowClient client = gateway.client()) {
      client.commit(
          CommitRequest.newBuilder()
              .setRequestId("a")
              .addWrites(Write.newBuilder().addAllRefs(refs).setData(body))
              .build());

      var reply = gateway.post("/v1/read", "{'ids': " + Collections.nCopies(10, 0) + "}");

      assertThat(reply.status()).isEqualTo(200);
      assertThat(reply.json().at("/objects/9/refs")).map(JsonNode::asLong).isEqualTo(refs);
      assertThat(reply.json().at("/objects/9/data").binaryValue()).isEqualTo(body.toByteArray());
      Polling.await("the reply is no longer charged", () -> budget.bytes() == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20 << 20})
  void relinksReadTheirParentsOnlyWhileThereIsMemoryForThem(int parentBytes) throws Exception {
    long fitting = Math.max(1, Heap.ofThisJvm().part(16) / (4L * (20 << 20)));
    long asked = fitting + 20;
    Budget budget = Budget.forThisHeap();
    try (TestGateway gateway = new TestGateway(0, budget);
        WinnowClient client =
            WinnowClient.builder(List.of(gateway.url()), TestGateway.OPERATOR)
                .attemptTimeout(Duration.ofMinutes(1))
                .connect();
        var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      var root = Write.newBuilder().addRefs(7).setData(ByteString.copyFrom(new byte[parentBytes]));
      var child = Write.newBuilder().setId(7);
      client.commit(
          CommitRequest.newBuilder().setRequestId("a").addWrites(root).addWrites(child).build());
      gateway.database.stallReadBodies();
      var relinks =
          Stream.generate(() -> callers.submit(() -> client.operator().relink(7, 0)))
              .limit(asked)
              .toList();
      Polling.await(
          "all the calls have arrived",
          () ->
              budget.calls() >= asked
                  && gateway.database.stalledCalls.availablePermits()
                      >= (parentBytes == 0 ? asked : 1));
      CompletableFuture.runAsync(() -> {}, gateway.database).join();
      long reading = gateway.database.stalledCalls.availablePermits();
      gateway.database.releaseBodies();

      assertThat(reading).isLessThanOrEqualTo(parentBytes == 0 ? asked : fitting);
      for (var relink : relinks) {
        assertThat(relink.get()).isPositive();
      }
    }
  }

  @Test
  void pagesOfReferrersAreFetchedOnlyWhileThereIsMemoryForThem() throws Exception {
    long fitting = Heap.ofThisJvm().part(32) / (Long.BYTES * IDS);
    int callers = (int) Math.min(fitting + 100, Budget.MAX_CALLS);
    Budget budget = Budget.forThisHeap();
    ReferrersRequest request = ReferrersRequest.newBuilder().setId(7).setLimit(IDS).build();
    try (TestGateway gateway = new TestGateway(0, budget);
        WinnowClient client =
            WinnowClient.builder(List.of(gateway.url()), TestGateway.APPLICATION)
                .attemptTimeout(Duration.ofMinutes(1))
                .connectionsPerGateway(1 + callers / 500)
                .connect()) {
      gateway.database.stall();
      var pages = Stream.generate(() -> client.referrersAsync(request)).limit(callers).toList();
      Polling.await("all the calls have arrived", () -> budget.calls() >= callers);
      CompletableFuture.runAsync(() -> {}, gateway.database).join();

      assertThat((long) gateway.database.stalledCalls.availablePermits()).isLessThan(fitting);

      gateway.database.release();
      assertThat(pages).allMatch(page -> page.join().getReferrers(2) == IDS);
    }
  }
}
