package winnow.client;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private static final int PATIENCE_MS = 45_000;

  @Test
  void oneThatIsAcceptedAndNeverAnsweredIsDialledAgain() throws IOException {
    try (ServerSocket mute = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        WinnowClient client =
            WinnowClient.connect(List.of("http://localhost:" + mute.getLocalPort()), "token")) {
      mute.setSoTimeout(PATIENCE_MS);
      var unused = client.statusAsync();

      try (Socket first = mute.accept()) {
        first.getInputStream().read();
        assertThatCode(() -> mute.accept().close()).doesNotThrowAnyException();
      }
    }
  }
}
