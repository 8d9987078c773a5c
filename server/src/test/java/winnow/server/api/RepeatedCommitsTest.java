package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A gateway that is too small for a commit cannot know that another did not take it. */
class RepeatedCommitsTest {
  @Test
  void aCommitThatCannotEvenBeReceivedIsLeftOpen() throws IOException {
    try (TestGateway small = new TestGateway(0, new Budget(4, 2 << 20))) {
      String padding = " ".repeat(2 << 20);

      assertThat(small.post("/v1/commit", "{}" + padding).failure())
          .startsWith("503 UNAVAILABLE")
          .contains("memory-mib");
      assertThat(small.post("/v1/read", "{}" + padding).failure()).startsWith("413 TOO_LARGE");
    }
  }
}
