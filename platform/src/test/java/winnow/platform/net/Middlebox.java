package winnow.platform.net;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;

/** Passes connections on to a node, keeps what it sees, and can go silent without closing them. */
final class Middlebox implements AutoCloseable {
  final ByteArrayOutputStream seen = new ByteArrayOutputStream();
  final Semaphore closedByCaller = new Semaphore(0);
  private final ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile int silencedSockets;

  Middlebox(String node) throws IOException {
    Address target = Address.parse(node);
    background(
        () -> {
          while (true) {
            Socket caller = listener.accept();
            Socket callee = new Socket(target.resolve(), target.port());
            int number = sockets.size();
            sockets.addAll(List.of(caller, callee));
            background(
                () -> {
                  pass(caller, callee, number);
                  closedByCaller.release();
                });
            background(() -> pass(callee, caller, number));
          }
        });
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  int connections() {
    return sockets.size() / 2;
  }

  /** The connections so far lose all that they carry from now on. New ones work. */
  void forgetConnections() {
    silencedSockets = sockets.size();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void pass(Socket from, Socket to, int number) throws IOException {
    byte[] bytes = new byte[8192];
    for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
      seen.write(bytes, 0, count);
      if (number >= silencedSockets) {
        to.getOutputStream().write(bytes, 0, count);
      }
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private static void background(Work work) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                work.run();
              } catch (IOException e) {
                // The test has closed the socket.
              }
            });
  }
}
