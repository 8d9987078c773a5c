package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.v1.StoredObject;

/** Callers without a token open HTTP/2 streams on a small gateway, and take no answer. */
class UnfinishedStreamsTest {
  private static final int CONNECTIONS = 120;
  private static final int STREAMS = 1_000;
  private static final int HEADERS = 1;
  private static final int SETTINGS = 4;
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;

  @Test
  void theGatewayGoesOnServing(@TempDir Path folder) throws IOException {
    try (TestCluster cluster =
        TestCluster.throwaway(folder, TestCluster.smallest().memoryMib(256))) {
      URI gateway = URI.create(cluster.access().gateways().getFirst());
      // The server itself refuses the last path, before any route is chosen.
      for (byte[] greeting :
          new byte[][] {
            streams("/healthz", 0), streams("/v1/read", 0), streams("/..", END_STREAM)
          }) {
        try (Closer sockets = Closer.create()) {
          for (int i = 0; i < CONNECTIONS; i++) {
            send(sockets.register(new Socket(gateway.getHost(), gateway.getPort())), greeting);
          }
          assertThat(cluster.client().read(0).getState()).isEqualTo(StoredObject.State.PRESENT);
        }
      }
      assertThat(cluster.local().process("gateway-1")).isPresent();
    }
  }

  /** Returns once the gateway has read some of it. */
  private static void send(Socket socket, byte[] bytes) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
      socket.getInputStream().read();
    } catch (SocketException e) {
      // It was cut off.
    }
  }

  private static byte[] streams(String path, int flags) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    // A window of 0 bytes keeps every answer's body in the gateway.
    bytes.writeBytes(frame(SETTINGS, 0, 0, new byte[] {0, 4, 0, 0, 0, 0}));
    // In HPACK: POST, http, the authority "x" and the path.
    byte[] headers =
        Bytes.concat(
            new byte[] {(byte) 0x83, (byte) 0x86, 1, 1, 'x', 4, (byte) path.length()},
            path.getBytes(StandardCharsets.US_ASCII));
    for (int i = 0; i < STREAMS; i++) {
      bytes.writeBytes(frame(HEADERS, END_HEADERS | flags, 1 + 2 * i, headers));
    }
    return bytes.toByteArray();
  }

  private static byte[] frame(int type, int flags, int stream, byte[] payload) {
    return ByteBuffer.allocate(9 + payload.length)
        .putInt(payload.length << 8 | type)
        .put((byte) flags)
        .putInt(stream)
        .put(payload)
        .array();
  }
}
