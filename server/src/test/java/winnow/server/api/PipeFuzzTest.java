package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.RequestHeaders;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import winnow.server.api.encoding.GrpcEncoding;
import winnow.v1.PipedCall;
import winnow.v1.ReadRequest;

class PipeFuzzTest {
  private final Budget budget = Budget.forThisHeap();
  @AutoClose private final TestGateway gateway = new TestGateway(0, budget);

  @Test
  @Timeout(120)
  void aGarbledStreamCutAnywhereEndsWithAVerdictAndHoldsNothing() throws InterruptedException {
    byte[] call =
        GrpcEncoding.frame(
            PipedCall.newBuilder()
                .setNumber(1)
                .setRead(ReadRequest.newBuilder().addIds(0))
                .build());
    WebClient client = WebClient.of(gateway.url().replace("http:", "h2c:"));
    RequestHeaders headers =
        RequestHeaders.of(
            HttpMethod.POST,
            Pipes.PATH,
            "authorization",
            "Bearer " + TestGateway.APPLICATION,
            "content-type",
            GrpcEncoding.CONTENT_TYPE);
    SplittableRandom random = new SplittableRandom(1);
    Set<String> verdicts = new TreeSet<>();

    for (int round = 0; round < 1_000; round++) {
      byte[] bytes = Bytes.concat(call, call, call);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      int cut = random.nextInt(1, bytes.length);
      HttpRequest request =
          HttpRequest.of(
              headers,
              HttpData.wrap(Arrays.copyOf(bytes, cut)),
              HttpData.wrap(Arrays.copyOfRange(bytes, cut, bytes.length)));
      verdicts.add(client.blocking().execute(request).trailers().get("grpc-status", "none"));
    }

    assertThat(verdicts)
        .as("OK, INVALID_ARGUMENT, RESOURCE_EXHAUSTED")
        .containsExactly("0", "3", "8");
    Polling.await("the budget is given back", () -> budget.calls() + budget.bytes() == 0);
  }
}
