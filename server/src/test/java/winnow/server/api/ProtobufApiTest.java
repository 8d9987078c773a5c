package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import winnow.v1.Failure;
import winnow.v1.IdsReply;
import winnow.v1.IdsRequest;

class ProtobufApiTest {
  private final TestGateway gateway = new TestGateway();

  @AfterEach
  void stop() {
    gateway.close();
  }

  @Test
  void aBinaryRequestGetsABinaryReply() throws Exception {
    var response = post("/v1/ids", IdsRequest.newBuilder().setCount(3).build().toByteArray());

    assertThat(response.headers().firstValue("Content-Type"))
        .contains("application/vnd.winnow.protobuf");
    assertThat(IdsReply.parseFrom(response.body()).getCount()).isEqualTo(3);
  }

  @Test
  void aFailureIsBinaryTooAndKeepsItsStatus() throws Exception {
    var response = post("/v1/ids", new byte[] {-1});

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(Failure.parseFrom(response.body()).getError()).isEqualTo(Failure.Error.INVALID);
  }

  private HttpResponse<byte[]> post(String path, byte[] body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(gateway.url() + path))
            .header("Authorization", "Bearer " + TestGateway.OPERATOR)
            .header("Content-Type", "application/vnd.winnow.protobuf")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request, HttpResponse.BodyHandlers.ofByteArray());
    }
  }
}
