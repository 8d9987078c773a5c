package winnow.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;

/** Stands before a gateway, and gets in ahead of everything that a client sends to it. */
final class Interloper implements AutoCloseable {
  private interface Work {
    void run() throws IOException;
  }

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final URI gateway;
  private volatile Runnable first = () -> {};

  Interloper(String gatewayUrl) throws IOException {
    gateway = URI.create(gatewayUrl);
    background(
        () -> {
          while (true) {
            Socket caller = listener.accept();
            background(() -> join(caller));
          }
        });
  }

  String url() {
    return "%s://%s:%d".formatted(gateway.getScheme(), gateway.getHost(), listener.getLocalPort());
  }

  void beforeEachMessage(Runnable action) {
    first = action;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void join(Socket caller) throws IOException {
    try (caller;
        Socket callee = new Socket(gateway.getHost(), gateway.getPort())) {
      background(() -> callee.getInputStream().transferTo(caller.getOutputStream()));
      byte[] bytes = new byte[1 << 16];
      for (int count; (count = caller.getInputStream().read(bytes)) > 0; ) {
        first.run();
        callee.getOutputStream().write(bytes, 0, count);
      }
    }
  }

  private static void background(Work work) {
    Thread.startVirtualThread(
        () -> {
          try {
            work.run();
          } catch (IOException e) {
            // One end has closed.
          }
        });
  }
}
