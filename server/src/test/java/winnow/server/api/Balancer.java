package winnow.server.api;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;

/** A TCP load balancer. Each connection stays with the gateway that was ready when it opened. */
final class Balancer implements AutoCloseable {
  volatile TestGateway ready;
  private final ServerSocket listener;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  Balancer(String host, int port, TestGateway first) throws IOException {
    ready = first;
    listener = new ServerSocket(port, 50, InetAddress.getByName(host));
    untilClosed(
        () -> {
          while (true) {
            Socket client = listener.accept();
            Socket gateway = new Socket(InetAddress.getLoopbackAddress(), ready.server.port());
            sockets.addAll(List.of(client, gateway));
            untilClosed(() -> pass(client, gateway));
            untilClosed(() -> pass(gateway, client));
          }
        });
  }

  int port() {
    return listener.getLocalPort();
  }

  int connections() {
    return sockets.size() / 2;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private static long pass(Socket from, Socket to) throws IOException {
    try (to) {
      to.setTcpNoDelay(true);
      return from.getInputStream().transferTo(to.getOutputStream());
    }
  }

  private static void untilClosed(Callable<?> work) {
    Thread.startVirtualThread(new FutureTask<>(work));
  }
}
