package winnow.platform.net;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import winnow.model.message.Request;
import winnow.platform.Hosts;
import winnow.runtime.Promise;

/** The fixture of the network's tests: hosts that echo. */
abstract class Calls {
  static final long PATIENT_MS = 100_000;

  record Echo(int partition, byte[] bytes) implements Request<Echoed> {}

  record Echoed(byte[] bytes) {}

  Hosts hosts;
  Path folder;

  @BeforeEach
  void makeCluster(@TempDir Path temporary) {
    folder = temporary;
    hosts = new Hosts(folder);
  }

  @AfterEach
  void stopAll() {
    hosts.close();
  }

  static Hosts.Node echoing(Hosts.Node node) {
    node.run(() -> node.network().serve(Echo.class, echo -> new Echoed(echo.bytes())));
    return node;
  }

  static Promise<Echoed> send(Hosts.Node from, String to, byte[] bytes) {
    return from.network().call(to, new Echo(Request.NODE, bytes), PATIENT_MS);
  }

  static String echo(Hosts.Node from, String to, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return new String(
        from.call(() -> send(from, to, bytes).await()).bytes(), StandardCharsets.UTF_8);
  }

  /** Calls fail at once for a moment after a connection has ended. */
  static void waitToReconnect(Hosts.Node from, String to) {
    from.run(
        () -> {
          Promise<Echoed> attempt;
          do {
            from.loop().sleep(10);
            attempt = send(from, to, new byte[0]);
          } while (attempt.doneWithin(PATIENT_MS) && !attempt.succeeded());
        });
  }
}
