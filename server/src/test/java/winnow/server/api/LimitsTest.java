package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.client.WinnowClient;
import winnow.model.message.Api;
import winnow.server.api.encoding.Encoding;
import winnow.server.api.encoding.JsonWriter;
import winnow.v1.Check;
import winnow.v1.CommitRequest;
import winnow.v1.ReadRequest;
import winnow.v1.ReferrersRequest;
import winnow.v1.StoredObject;
import winnow.v1.Write;

class LimitsTest {
  private static final long LONGEST_ID = Long.MAX_VALUE;

  private final Budget budget = new Budget(4, 192 << 20);
  private final TestGateway gateway = new TestGateway(0, budget);
  private final WinnowClient client = gateway.client();

  @AfterEach
  void stop() {
    client.close();
    gateway.close();
  }

  @Test
  void theLargestCommitsFitBothEncodings() {
    int bytesEach = (int) (Api.MAX_COMMIT_BYTES / Api.MAX_WRITES);
    Write small = write().setData(ByteString.copyFrom(new byte[bytesEach])).build();
    Check check = Check.newBuilder().setId(LONGEST_ID).setVersion(LONGEST_ID).build();
    Write wide = write().addAllRefs(Collections.nCopies(Api.MAX_REFS, LONGEST_ID)).build();
    Write heavy =
        write().setData(ByteString.copyFrom(new byte[(int) Api.MAX_COMMIT_BYTES])).build();

    for (CommitRequest.Builder commit :
        List.of(
            CommitRequest.newBuilder()
                .addAllWrites(Collections.nCopies(Api.MAX_WRITES, small))
                .addAllChecks(Collections.nCopies(Api.MAX_WRITES, check)),
            CommitRequest.newBuilder().addAllWrites(Collections.nCopies(4, wide)),
            CommitRequest.newBuilder().addWrites(heavy))) {
      String json = new String(JsonWriter.write(commit.build()), StandardCharsets.UTF_8);
      assertThat(gateway.post("/v1/commit", json).status()).isEqualTo(200);
      client.commit(commit.build());

      Write last = commit.getWrites(commit.getWritesCount() - 1);
      StoredObject stored = client.read(LONGEST_ID);
      assertThat(stored.getData().size()).isEqualTo(last.getData().size());
      assertThat(stored.getRefsCount()).isEqualTo(last.getRefsCount());
      gateway.database.commits.clear();
    }
  }

  /** Ids of 8 digits are held as text, and longer ones as the message and a piece of text. */
  @ParameterizedTest
  @ValueSource(longs = {10_000_000, LONGEST_ID})
  void aJsonReplyIsChargedForWhatItHolds(long ref) throws IOException {
    Write wide = write().addAllRefs(Collections.nCopies(100_000, ref)).build();
    ReadRequest read =
        ReadRequest.newBuilder().addAllIds(Collections.nCopies(2, LONGEST_ID)).build();
    try (TestGateway small = new TestGateway(0, new Budget(4, 2_160_000));
        WinnowClient grpc = small.client()) {
      grpc.commit(CommitRequest.newBuilder().addWrites(wide).build());

      assertThat(grpc.read(read).getObjects(1).getRefsCount()).isEqualTo(100_000);
      assertThat(small.post("/v1/read", "{'ids': " + read.getIdsList() + "}").status())
          .isEqualTo(413);
    }
  }

  @Test
  void countlessEmptyWritesAreRefusedBeforeTheyAreBuilt() throws IOException {
    int writes = Encoding.MAX_MESSAGES + 1;
    var commit =
        CommitRequest.newBuilder()
            .addAllWrites(Collections.nCopies(writes, Write.getDefaultInstance()));

    assertThatThrownBy(() -> client.commit(commit.build())).hasMessageStartingWith("TOO_LARGE");
    assertThat(gateway.post("/v1/commit", "{'writes': [" + "{},".repeat(writes) + "{}]}").failure())
        .startsWith("413 TOO_LARGE");
    assertThat(gateway.post("/v1/read", "{'ids': [" + "1,".repeat(5_000_000) + "1]}").failure())
        .startsWith("413 TOO_LARGE");
    assertThat(gateway.database.commits).isEmpty();
  }

  @Test
  void anOversizedRequestIsRefusedByItsHeaderAlone() throws IOException {
    try (Socket socket = upload(10L << 30, 0)) {
      assertThat(statusLine(socket)).contains("413");
    }
  }

  @Test
  void aClientThatSendsItAllFirstStillGetsTheRefusal() throws IOException {
    try (Socket socket = upload(130 << 20, 130)) {
      assertThat(statusLine(socket)).contains("413");
    }
    var commit =
        CommitRequest.newBuilder()
            .addWrites(write().setData(ByteString.copyFrom(new byte[49 << 20])));
    assertThatThrownBy(() -> client.commit(commit.build())).hasMessageStartingWith("TOO_LARGE");
  }

  @Test
  void aBodyThatComesOneByteAtATimeIsTaken() throws IOException {
    String json = "{\"ids\": [" + " ".repeat(100_000) + "\"0\"]}";
    try (Socket socket = post("/v1/read", "Transfer-Encoding: chunked")) {
      String chunks = json.replaceAll("(?s).", "1\r\n$0\r\n") + "0\r\n\r\n";
      socket.getOutputStream().write(chunks.getBytes(StandardCharsets.UTF_8));

      assertThat(statusLine(socket)).contains("200");
    }
  }

  @Test
  void idsPastTheSignedRangeAreRefusedOverGrpcToo() {
    assertThatThrownBy(() -> client.referrers(ReferrersRequest.newBuilder().setAfter(-1).build()))
        .hasMessageStartingWith("INVALID")
        .hasMessageContaining("18446744073709551615");
  }

  @Test
  void callsPastTheBoundAreRefusedAndTheRestFinish() throws Exception {
    gateway.database.stall();
    var admitted = IntStream.range(0, 4).mapToObj(_ -> client.allocateAsync(1)).toList();
    gateway.database.stalledCalls.acquire(4);

    assertThat(gateway.post("/v1/read", "{}").failure()).startsWith("503 UNAVAILABLE");

    gateway.database.release();
    admitted.forEach(call -> assertThat(call.join().getCount()).isOne());
  }

  @Test
  void stalledUploadsCannotCrowdOutSmallCallsAndGiveTheirBytesBack() throws Exception {
    try (Socket _ = upload(128 << 20, 100)) {
      awaitBufferedBytes(100 << 20);
      try (Socket second = upload(128 << 20, 100)) {
        assertThat(statusLine(second)).contains("503");
        assertThat(gateway.post("/v1/read", "{}").status()).isEqualTo(200);
      }
    }
    awaitBufferedBytes(0);
  }

  private void awaitBufferedBytes(long bytes) throws InterruptedException {
    Polling.await(bytes + " bytes are buffered", () -> budget.bytes() == bytes);
  }

  private Socket upload(long announcedBytes, int sentMib) throws IOException {
    Socket socket = post("/v1/commit", "Content-Length: " + announcedBytes);
    for (int i = 0; i < sentMib; i++) {
      socket.getOutputStream().write(new byte[1 << 20]);
    }
    return socket;
  }

  private Socket post(String path, String framing) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.server.port());
    String head =
        "POST %s HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n"
            .formatted(path, TestGateway.APPLICATION, framing);
    socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private static String statusLine(Socket socket) throws IOException {
    return new BufferedReader(
            new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
        .readLine();
  }

  private static Write.Builder write() {
    return Write.newBuilder().setId(LONGEST_ID).setVersion(LONGEST_ID);
  }
}
