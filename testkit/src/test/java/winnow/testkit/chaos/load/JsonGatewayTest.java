package winnow.testkit.chaos.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.v1.CommitReply;
import winnow.v1.Failure;

class JsonGatewayTest {
  @Test
  void repliesThatFollowTheMappingAreRead() {
    assertThat(decode(200, "{\"tid\": \"7\"}"))
        .isEqualTo(CommitReply.newBuilder().setTid(7).build());
    assertThat(decode(409, "{\"error\": \"CONFLICT\", \"ids\": [\"3\"]}"))
        .isEqualTo(Failure.newBuilder().setError(Failure.Error.CONFLICT).addIds(3).build());
  }

  @Test
  void othersBecomeFailuresWithNoName() {
    assertThat(
            List.of(
                decode(200, "{\"tid\": 7}"),
                decode(200, "{\"tid\": \"7\""),
                decode(500, "{\"error\": \"UNAVAILABLE\"}"),
                decode(503, "Service Unavailable")))
        .allMatch(
            reply ->
                reply instanceof Failure failure
                    && failure.getError() == Failure.Error.ERROR_UNSPECIFIED);
  }

  private static Message decode(int status, String body) {
    return JsonGateway.decode(
        status, body.getBytes(StandardCharsets.UTF_8), CommitReply.getDefaultInstance());
  }
}
