package winnow.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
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

  /** May give a whole HTTP answer to the start of a call, which the server then never sees. */
  volatile Function<String, Optional<String>> answers = _ -> Optional.empty();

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
              pump(
                  client,
                  server,
                  sent -> !isAnswered(sent, client) && passes(faults.apply(sent), loses));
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

  /** An S3 error. */
  static Optional<String> refusal(int status, String code) {
    String body = "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(code, code);
    return Optional.of(
        "HTTP/1.1 %d No\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(status, body.length(), body));
  }

  private boolean isAnswered(String sent, Socket client) {
    Optional<String> answer = answers.apply(sent);
    if (answer.isPresent()) {
      try {
        client.getOutputStream().write(answer.get().getBytes(StandardCharsets.ISO_8859_1));
        client.shutdownOutput();
        // Closing with bytes unread would reset the connection, and lose the answer.
        client.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException _) {
        // The client has gone.
      }
    }
    return answer.isPresent();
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
