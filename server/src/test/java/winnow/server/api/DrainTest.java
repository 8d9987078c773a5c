package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class DrainTest {
  @Test
  void aGatewayThatLeavesClosesItsPortAndAnswersTheCallsUnderWay() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        TestGateway gateway = new TestGateway()) {
      int port = gateway.server.port();
      gateway.database.stall();
      Future<TestGateway.Reply> commit =
          threads.submit(
              () -> gateway.post("/v1/commit", "{'requestId': 'a', 'writes': [{'id': '70000'}]}"));
      gateway.database.stalledCalls.acquire();

      Future<?> drained = threads.submit(() -> gateway.server.drain(Duration.ofMinutes(2)));
      Polling.await("the port is closed", () -> refuses(port));
      assertThat(commit).isNotDone();
      gateway.database.release();

      assertThat(commit.get().status()).isEqualTo(200);
      drained.get();
    }
  }

  private static boolean refuses(int port) {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return false;
    } catch (IOException e) {
      return true;
    }
  }
}
