package winnow.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;

/** Stands on loopback before a server that a test has started, and breaks chosen HTTP calls. */
final class FaultyProxy implements AutoCloseable {
  enum Fault {
    NONE,
    /** The server gets no more of the connection. */
    CUT,
    /** The server gets the whole call, and the client no answer. */
    LOSE_THE_ANSWER
  }

  /** Is asked about each chunk that a client sends. */
  volatile Function<String, Fault> faults = _ -> Fault.NONE;

  private final ServerSocket listener;

  FaultyProxy(int serverPort) throws IOException {
    listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
              AtomicBoolean loses = new AtomicBoolean();
              pump(client, server, sent -> passes(faults.apply(sent), loses));
              pump(server, client, answer -> !loses.get() || answer.startsWith("HTTP/1.1 100"));
            }
          } catch (IOException _) {
            // It was closed.
          }
        });
  }

  URI endpoint() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private static boolean passes(Fault fault, AtomicBoolean loses) {
    loses.compareAndSet(false, fault == Fault.LOSE_THE_ANSWER);
    return fault != Fault.CUT;
  }

  private static void pump(Socket from, Socket to, Predicate<String> passes) {
    Thread.startVirtualThread(
        () -> {
          try (from;
              to) {
            byte[] chunk = new byte[1 << 16];
            for (int n; (n = from.getInputStream().read(chunk)) > 0; ) {
              if (!passes.test(new String(chunk, 0, n, StandardCharsets.ISO_8859_1))) {
                return;
              }
              to.getOutputStream().write(chunk, 0, n);
            }
          } catch (IOException _) {
            // The other direction has closed both.
          }
        });
  }
}
