package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import winnow.client.WinnowClient;
import winnow.server.api.clients.ClientConnection.Patience;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.PipedCall;
import winnow.v1.PipedReply;
import winnow.v1.ReadRequest;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

class PipeTest {
  private static final int MAX_CALLS = 3_000;

  private Budget budget = new Budget(MAX_CALLS, 192 << 20);
  private TestGateway gateway = new TestGateway(0, budget);
  private ManagedChannel channel = connect();

  @AfterEach
  void stop() {
    channel.shutdownNow();
    gateway.close();
  }

  @Test
  void moreCallsThanMayBeOpenAreAllAnsweredBeforeThePipeEnds() throws Exception {
    var pipe = open(TestGateway.APPLICATION);
    int calls = 2 * MAX_CALLS;
    gateway.database.stall();
    for (int number = 0; number < calls; number++) {
      pipe.write(commit(number, 50));
    }
    pipe.halfClose();
    gateway.database.stalledCalls.acquire(1_024);
    gateway.database.release();

    List<PipedReply> replies = new ArrayList<>();
    while (pipe.hasNext()) {
      replies.add(pipe.read());
    }
    assertThat(replies).allMatch(PipedReply::hasCommit);
    assertThat(replies.stream().map(PipedReply::getNumber).sorted())
        .isEqualTo(LongStream.range(0, calls).boxed().toList());
    assertThat(budget.calls()).isZero();
    assertThat(budget.bytes()).isZero();
  }

  @Test
  void aRefusedCallLeavesThePipeOpen() throws Exception {
    var pipe = open(TestGateway.APPLICATION);
    pipe.write(PipedCall.newBuilder().setNumber(1).build());
    assertThat(pipe.read().getFailure().getError()).isEqualTo(Failure.Error.INVALID);

    pipe.write(commit(2, 60_000));
    assertThat(pipe.read().getCommit().getTid()).isPositive();
  }

  @Test
  void aLongCallEndsThePipe() throws Exception {
    var pipe = open(TestGateway.APPLICATION);
    pipe.write(commit(1, 70_000));

    assertThatThrownBy(pipe::read).hasMessageContaining("TOO_LARGE: a piped call may have 64 KiB");
    assertThat(gateway.database.commits).isEmpty();
  }

  @Test
  @Timeout(60)
  void aPipeWhoseTimeIsUpAnswersItsCallsAndEndsAsUnavailable() throws Exception {
    stop();
    budget =
        new Budget(
            MAX_CALLS, 192 << 20, new Patience(Duration.ofMinutes(1), 0, Duration.ofSeconds(3)));
    gateway = new TestGateway(0, budget);
    channel = connect();
    var open = open(TestGateway.APPLICATION);
    gateway.database.stall();
    open.write(commit(1, 10));
    gateway.database.stalledCalls.acquire();

    // This one is younger, so the first one's time is up too when it ends.
    var idle = open(TestGateway.APPLICATION);
    assertThatThrownBy(idle::read).hasMessageStartingWith("UNAVAILABLE");
    gateway.database.release();

    assertThat(open.read().getCommit().getTid()).isPositive();
    assertThatThrownBy(open::read).hasMessageStartingWith("UNAVAILABLE");
  }

  @Test
  void aPipeNeedsTheToken() throws Exception {
    var pipe = open("wrong");

    // The refusal may arrive before the call is written.
    assertThatThrownBy(
            () -> {
              pipe.write(commit(1, 10));
              pipe.read();
            })
        .hasMessageContaining("UNAUTHENTICATED");
    assertThat(gateway.database.commits).isEmpty();
  }

  @Test
  void aLongReplyIsFetchedAlone() throws Exception {
    try (WinnowClient client = gateway.client()) {
      client.commit(commit(1, 2 << 20).getCommit());
      var pipe = open(TestGateway.APPLICATION);
      pipe.write(PipedCall.newBuilder().setRead(ReadRequest.newBuilder().addIds(7)).build());

      assertThat(pipe.read().getAskAlone()).isTrue();
      assertThat(client.read(7).getData().size()).isEqualTo(2 << 20);
    }
  }

  @Test
  void theCallsOfAClientThatLeavesGiveTheirSharesBack() throws Exception {
    gateway.database.stall();
    try (WinnowClient client = gateway.client()) {
      var calls =
          IntStream.range(0, 10)
              .mapToObj(_ -> client.commitAsync(commit(0, 9).getCommit()))
              .toList();
      gateway.database.stalledCalls.acquire(calls.size());
    }
    gateway.database.release();

    Polling.await("no call is open", () -> budget.calls() == 0);
  }

  @Test
  void aCallbackMayWaitForAnotherCallOnTheSamePipe() {
    try (WinnowClient client = gateway.client()) {
      gateway.database.stall();
      var read = client.commitAsync(commit(1, 10).getCommit()).thenApply(_ -> client.read(7));
      gateway.database.release();

      assertThat(read.join().getData().size()).isEqualTo(10);
    }
  }

  private ManagedChannel connect() {
    return ManagedChannelBuilder.forAddress("127.0.0.1", gateway.server.port())
        .usePlaintext()
        .build();
  }

  private BlockingClientCall<PipedCall, PipedReply> open(String token) {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    return WinnowGrpc.newBlockingV2Stub(channel)
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
        .pipe();
  }

  private static PipedCall commit(long number, int bytes) {
    Write.Builder write = Write.newBuilder().setId(7).setData(ByteString.copyFrom(new byte[bytes]));
    return PipedCall.newBuilder()
        .setNumber(number)
        .setCommit(CommitRequest.newBuilder().setRequestId("named").addWrites(write))
        .build();
  }
}
