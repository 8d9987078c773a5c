package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.net.InetAddresses;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;
import winnow.client.Operator;
import winnow.model.Access;
import winnow.model.Token;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.TokenCalls.Entry;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.PipedCall;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

class NamedTokensTest {
  private static final String COMMIT = "{\"requestId\": \"a\", \"writes\": [{\"id\": \"7\"}]}";
  private static final String READ = "{\"ids\": [\"0\"]}";

  private final TestGateway gateway = new TestGateway();
  private final ScriptedDatabase database = gateway.database;
  private final ManagedChannel channel =
      ManagedChannelBuilder.forAddress("127.0.0.1", gateway.server.port()).usePlaintext().build();
  private long tid;

  @AfterEach
  void stop() {
    channel.shutdownNow();
    gateway.close();
  }

  @Test
  void eachRoleOpensItsCallsAndNamesWhatItDoes() throws Exception {
    add("eye", Access.MONITORING, 0);
    add("report", Access.READER, 0);
    add("web", Access.APPLICATION, 0);
    add("ann", Access.OPERATOR, 0);

    assertThat(statuses("status", "{}")).containsExactly(200, 200, 200, 200);
    assertThat(statuses("read", READ)).containsExactly(403, 200, 200, 200);
    assertThat(statuses("ids", "{\"count\": 1}")).containsExactly(403, 403, 200, 200);
    assertThat(statuses("commit", COMMIT)).containsExactly(403, 403, 200, 200);
    assertThat(statuses("pause", "{}")).containsExactly(403, 403, 403, 200);
    assertThat(statuses("list-tokens", "{}")).containsExactly(403, 403, 403, 200);
    assertThat(statuses("declare", "{}")).containsExactly(403, 200, 200, 200);
    assertThat(statuses("declare", "{\"bodiesHoldIds\": true}"))
        .containsExactly(403, 403, 200, 200);
    for (String call : List.of("prepare", "stage", "finish", "abort", "keep")) {
      assertThat(send("report", call, "{}").status()).as(call).isEqualTo(403);
    }
    var pipe = stub("report").pipe();
    pipe.write(pipedCommit());
    assertThat(pipe.read().getFailure().getError()).isEqualTo(Failure.Error.FORBIDDEN);
    gateway.send("POST", "/v1/commit", TestGateway.APPLICATION, COMMIT);

    assertThat(database.commits)
        .map(Api.Transaction::author)
        .containsExactly("web", "ann", "application");
    assertThat(database.authors).containsExactly("ann");
  }

  @Test
  void aRevokedTokenIsRefusedOnTheStreamsThatItOpened() throws Exception {
    add("web", Access.APPLICATION, 0);
    var pipe = stub("web").pipe();
    pipe.write(pipedCommit());
    assertThat(pipe.read().hasCommit()).isTrue();
    database.changesTakeMs = 20;
    var feed = stub("web").followChanges(ChangesRequest.getDefaultInstance());
    feed.read();

    publish(List.of(new Entry(database.tokens.getFirst().token(), 1, ++tid)));

    pipe.write(pipedCommit());
    assertThat(pipe.read().getFailure().getMessage()).isEqualTo("the token 'web' has been revoked");
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 1_000; i++) {
                feed.read();
              }
            })
        .hasMessageContaining("has been revoked");
    assertThat(send("web", "read", READ).failure()).startsWith("401 UNAUTHENTICATED");
    assertThat(gateway.send("GET", "/metrics", text("web"), "").status()).isEqualTo(401);
    assertThat(database.commits).hasSize(1);
  }

  @Test
  void aSuspendedTokenIsRefused() throws Exception {
    add("web", Access.APPLICATION, 0);
    database.tokensSuspendedBelow = tid + 1;
    add("ann", Access.OPERATOR, 0);

    assertThat(send("web", "read", READ).failure()).startsWith("401").contains("is suspended");
    assertThat(send("ann", "read", READ).status()).isEqualTo(200);
  }

  @Test
  void aGatewayThatIsCutOffVouchesForNoNamedToken() throws Exception {
    add("web", Access.APPLICATION, 0);
    var pipe = stub("web").pipe();
    loseTouch();

    pipe.write(pipedCommit());
    assertThat(send("web", "read", READ).failure()).startsWith("503 UNAVAILABLE");
    assertThat(pipe.read().getFailure().getError()).isEqualTo(Failure.Error.UNAVAILABLE);
    assertThat(send("newer", "read", READ).status()).as("one that may be new").isEqualTo(503);
    assertThat(gateway.send("POST", "/v1/read", "wrong", READ).status()).isEqualTo(401);
    assertThat(gateway.post("/v1/read", READ).status()).as("a shared token").isEqualTo(200);
    assertThat(database.commits).isEmpty();
  }

  @Test
  void aCallWaitsOutAnElectionThatOutlastsTheLease() throws Exception {
    add("web", Access.APPLICATION, 0);
    var pipe = stub("web").pipe();
    pipe.write(pipedCommit());
    pipe.read();
    loseTouch();

    pipe.write(pipedCommit());
    awaitQuestions(1);
    assertThat(database.commits).hasSize(1);
    database.cutOff = false;
    assertThat(pipe.read().hasCommit()).isTrue();
  }

  @Test
  void aTokenExpiresByTheLeadersClock() throws Exception {
    add("web", Access.APPLICATION, 3_600_000);
    assertThat(send("web", "read", READ).status()).isEqualTo(200);
    database.wallMs = 3_600_000;
    awaitQuestions(2);
    assertThat(send("web", "read", READ).failure()).endsWith("the token 'web' has expired");
  }

  @Test
  void noTokenIsRefusedAsExpiredBeforeTheLedgerHasSaidSo() throws Exception {
    add("web", Access.APPLICATION, 1_000);
    database.cutOff = true;
    awaitQuestions(1);
    gateway.skippedNanos.addAndGet(1_000_000_000);

    assertThat(send("web", "read", READ).failure()).startsWith("503 UNAVAILABLE");
  }

  @Test
  void aRevocationThatTheLedgerHasLostHoldsAndIsOrderedAgain() throws Exception {
    add("web", Access.APPLICATION, 0);
    List<Entry> before = database.tokens;
    publish(List.of(new Entry(before.getFirst().token(), 1, ++tid)));

    publish(before);

    assertThat(send("web", "read", READ).failure()).endsWith("the token 'web' has been revoked");
    Polling.await("the order", () -> database.orders.contains(new Order.RevokeToken("web")));
  }

  @Test
  void aTokenThatTheLedgerHasLostIsDropped() throws Exception {
    add("web", Access.APPLICATION, 0);
    List<Entry> before = database.tokens;
    add("lost", Access.APPLICATION, 0);
    assertThat(send("lost", "read", READ).status()).isEqualTo(200);

    publish(before);
    assertThat(send("lost", "read", READ).status()).isEqualTo(401);
    assertThat(send("web", "read", READ).status()).isEqualTo(200);
  }

  @Test
  void refusalsAreLoggedOnceASecond() {
    Logger log = (Logger) LoggerFactory.getLogger(RefusalLog.class);
    ListAppender<ILoggingEvent> lines = new ListAppender<>();
    lines.start();
    log.setLevel(Level.INFO);
    log.addAppender(lines);
    AtomicLong nanos = new AtomicLong();
    RefusalLog refusals = new RefusalLog(nanos::get);
    var context =
        ServiceRequestContext.builder(HttpRequest.of(HttpMethod.POST, "/v1/read"))
            .remoteAddress(new InetSocketAddress(InetAddresses.forString("127.0.0.1"), 1))
            .build();
    try {
      for (int i = 0; i <= 1_000; i++, nanos.addAndGet(1_000_000)) {
        refusals.note(context, "why");
      }
    } finally {
      log.detachAppender(lines);
      log.setLevel(null);
    }
    assertThat(lines.list)
        .map(ILoggingEvent::getFormattedMessage)
        .containsExactly(
            "Refused '/v1/read' from 127.0.0.1: why",
            "Refused '/v1/read' from 127.0.0.1: why (and 999 more calls since the last such line)");
  }

  private void loseTouch() throws InterruptedException {
    database.cutOff = true;
    awaitQuestions(1);
    gateway.skippedNanos.addAndGet(NamedTokens.LEASE.toNanos());
  }

  private void add(String name, Access access, long expiresAtMs) throws InterruptedException {
    var token = new Token(name, Operator.sha256Of(text(name)), access, expiresAtMs);
    publish(
        Stream.concat(database.tokens.stream(), Stream.of(new Entry(token, ++tid, 0))).toList());
  }

  private void publish(List<Entry> entries) throws InterruptedException {
    database.tokens = entries;
    awaitQuestions(3);
  }

  private void awaitQuestions(int more) throws InterruptedException {
    int wanted = database.tokenQuestions.get() + more;
    Polling.await(
        "the gateway has asked for tokens", () -> database.tokenQuestions.get() >= wanted);
  }

  private List<Integer> statuses(String call, String body) {
    return Stream.of("eye", "report", "web", "ann")
        .map(it -> send(it, call, body).status())
        .toList();
  }

  private TestGateway.Reply send(String name, String call, String body) {
    return gateway.send("POST", "/v1/" + call, text(name), body);
  }

  private WinnowGrpc.WinnowBlockingV2Stub stub(String name) {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + text(name));
    return WinnowGrpc.newBlockingV2Stub(channel)
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private static PipedCall pipedCommit() {
    return PipedCall.newBuilder()
        .setCommit(
            CommitRequest.newBuilder().setRequestId("p").addWrites(Write.newBuilder().setId(8)))
        .build();
  }

  private static String text(String name) {
    return Token.PREFIX + name;
  }
}
