package winnow.client;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The token to send, which a rotation may change while the client runs. */
final class TokenSource {
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Supplier<String> source;
  private volatile String last;
  private volatile long askedNanos = System.nanoTime();

  TokenSource(Supplier<String> source) {
    this.source = source;
    last = checked(source.get());
  }

  String current() {
    long now = System.nanoTime();
    if (now - askedNanos > KEPT_NANOS) {
      try {
        last = checked(source.get());
      } catch (RuntimeException e) {
        // Its file may be half written, and tokens overlap, so the last one will do.
      }
      askedNanos = now;
    }
    return last;
  }

  private static String checked(String token) {
    if (!token.matches("[!-~]+")) {
      throw new IllegalArgumentException(
          "a token is printable ASCII without spaces, and not empty");
    }
    return token;
  }
}
