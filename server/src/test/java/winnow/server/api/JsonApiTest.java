package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.gateway.Refusal;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.v1.OperatorGrpc;

class JsonApiTest {
  private final TestGateway gateway = new TestGateway();

  @AfterEach
  void stop() {
    gateway.close();
  }

  @Test
  void whatIsCommittedReadsBackInTheDocumentedForm() {
    assertThat(gateway.post("/v1/ids", "{'count': 100}").text())
        .isEqualTo(json("{'first':'65536','count':100}"));
    gateway.post(
        "/v1/commit",
        "{'requestId': 'a', 'writes': [{'id': '0', 'version': '1', 'refs': ['7', 8], 'data': '+/8='}]}");

    assertThat(gateway.post("/v1/read", "{'ids': ['0', '7']}").text())
        .isEqualTo(
            json(
                "{'tid':'2','objects':[{'id':'0','state':'PRESENT','version':'2','refs':['7','8'],'data':'+/8='},"
                    + "{'id':'7','state':'ABSENT','refs':[],'data':''}],'history':'1-2'}"));
  }

  @Test
  void takesTheOtherSpellingsOfProtobufsMapping() {
    gateway.post("/v1/commit", "{'request_id': 'a', 'checks': null, 'writes': [{'data': '-_8'}]}");

    Api.Put put = gateway.database.commits.getFirst().writes().getFirst();
    assertThat(put.id()).isZero();
    assertThat(put.body()).containsExactly(0xfb, 0xff);
  }

  @Test
  void aBooleanIsReadAndNothingElsePassesForOne() {
    gateway.post("/v1/add-hold", "{'name': 'x', 'lifetimeMs': 9, 'shorten': true}");
    gateway.post("/v1/add-hold", "{'name': 'x', 'lifetimeMs': 9, 'shorten': false}");

    assertThat(gateway.database.orders)
        .containsExactly(new Order.Hold("x", 9, 0, true), new Order.Hold("x", 9, 0, false));
    assertThat(gateway.post("/v1/add-hold", "{'name': 'x', 'shorten': 1}").text())
        .contains("INVALID", "must be true or false");
  }

  @Test
  void afterZeroSkipsTheRootButNoAfterDoesNot() {
    assertThat(gateway.post("/v1/referrers", "{'id': '7'}").text())
        .contains(json("['7','0','1000']"));
    assertThat(gateway.post("/v1/referrers", "{'id': '7', 'after': '0', 'limit': 5}").text())
        .contains(json("['7','1','5']"));
  }

  @Test
  void statusAndAuditKeepTheirZeros() {
    assertThat(gateway.get("/v1/status").text())
        .contains(json("'objectsReclaimed':'0'"), json("'counters':{'rows':'9'}"));
    assertThat(gateway.post("/v1/audit", "").text()).contains(json("'missedOrphans':'0'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          commit | ``                                  | the body is empty
          commit | {'requestId': 'a'                   | malformed JSON at line 1
          commit | {'requestId': 'a'} {}               | more follows
          commit | []                                  | the body must be a JSON object
          commit | null                                | the body must be a JSON object
          commit | {'wrties': []}                      | unknown field 'wrties'; expected requestId,
          commit | {'writes': [{}, {'ref': []}]}       | unknown field 'writes/1/ref'
          commit | {'writes': [], 'writes': []}        | 'writes' is given twice
          commit | {'requestId': 'a', 'request_id': 1} | 'request_id' is given twice
          commit | {'writes': {}}                      | 'writes' must be a list
          commit | {'writes': [null]}                  | 'writes/0' must be a JSON object
          commit | {'writes': [{'data': 'a b'}]}       | 'writes/0/data' must be base64
          commit | {'requestId': 5}                    | 'requestId' must be a string
          commit | {'requestId': '\\ud800'}            | must be valid Unicode
          read   | {'ids': ['1', 'seven']}             | 'ids/1' must be a decimal number
          read   | {'ids': ['']}                       | must be a decimal number
          read   | {'ids': ['-1']}                     | not '-1'
          read   | {'ids': [1.5]}                      | not '1.5'
          read   | {'ids': [[1]]}                      | must be a decimal number
          read   | {'ids': ['9223372036854775808']}    | from 0 to 9223372036854775807
          ids    | {'count': 4294967297}               | from 0 to 4294967295
          """)
  void badInputIsRefusedWithItsCause(String call, String body, String cause) throws IOException {
    assertThat(gateway.post("/v1/" + call, body).failure())
        .startsWith("400 INVALID")
        .contains(cause);
    assertThat(gateway.database.commits).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "INVALID,400",
    "CONFLICT,409",
    "DANGLING_REFERENCE,409",
    "RECLAIMED,409",
    "SNAPSHOT_TOO_OLD,410",
    "TOO_LARGE,413",
    "UNAVAILABLE,503"
  })
  void refusalsKeepTheirNameAndIds(Refusal.Code code, int status) {
    gateway.database.refusal = new Refusal(code, "why", 0, 7);

    assertThat(gateway.post("/v1/read", "{}"))
        .isEqualTo(
            new TestGateway.Reply(
                status, json("{'error':'" + code + "','message':'why','ids':['0','7']}")));
  }

  @Test
  void everyCallNeedsAToken() throws IOException {
    for (String token : Arrays.asList(null, "", "wrong", TestGateway.OPERATOR + "x")) {
      assertThat(gateway.send("GET", "/v1/status", token, "").failure())
          .startsWith("401 UNAUTHENTICATED");
    }
  }

  @Test
  void anApplicationCannotGiveOrders() throws IOException {
    for (var method : OperatorGrpc.getServiceDescriptor().getMethods()) {
      String path = "/" + method.getFullMethodName();
      assertThat(gateway.send("POST", path, TestGateway.APPLICATION, "{}").failure())
          .startsWith("403 FORBIDDEN");
    }
    assertThat(gateway.database.orders).isEmpty();
    assertThat(gateway.send("POST", "/v1/read", TestGateway.APPLICATION, "{}").status())
        .isEqualTo(200);
  }

  @Test
  void aWrongPathOrMethodGetsTheSameJson() throws IOException {
    assertThat(gateway.post("/v1/comit", "{}").failure())
        .startsWith("404 INVALID")
        .contains("comit");
    assertThat(gateway.get("/v1/commit").failure()).startsWith("405 INVALID").contains("POST");
  }

  @Test
  void soDoesBrokenHttp() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.server.port())) {
      socket
          .getOutputStream()
          .write(
              "POST /v1/read HTTP/1.1\r\nContent-Length: many\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .startsWith("HTTP/1.1 400")
          .contains(json("{'error':'INVALID'"));
    }
  }

  @Test
  void aTakenPortIsNamed() {
    int port = gateway.server.port();

    assertThatThrownBy(() -> new TestGateway(port, Budget.forThisHeap()))
        .hasMessageContaining("127.0.0.1:" + port)
        .hasMessageContaining("in use");
  }

  private static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }

  @Test
  void anAuditShowsProgressOnlyToACallerWhoCanAskAgain() throws IOException {
    assertThat(gateway.post("/v1/audit", "{}").json().has("progress")).isFalse();
    gateway.database.auditsTakeMs = 60_000;

    assertThat(gateway.post("/v1/audit", "{'requestId': 'a', 'waitMs': 1}").text())
        .contains("\"stage\":\"marking from the root\"");
    assertThat(gateway.post("/v1/audit", "{'waitMs': 1}").failure()).startsWith("400 INVALID");
    assertThat(gateway.post("/v1/audit", "{'requestId': 'a', 'waitMs': 60001}").failure())
        .startsWith("413 TOO_LARGE");
  }
}
