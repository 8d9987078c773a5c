package winnow.client;

import io.grpc.Status;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.v1.Failure;

/** What it means when a proxy answers a call itself, with an HTTP error and a web page. */
final class ProxyReplies {
  /** gRPC gives the HTTP status only in its description. */
  private static final Pattern HTTP_STATUS = Pattern.compile("HTTP status code (\\d{3})");

  /** The proxy has not passed the whole request on, and would refuse a repeat too. */
  private static final Map<String, Failure> REFUSALS =
      Map.of(
          "401", failure(Failure.Error.UNAUTHENTICATED, "401, so it wants credentials of its own"),
          "403", failure(Failure.Error.FORBIDDEN, "403, so it does not let this client through"),
          "413", failure(Failure.Error.TOO_LARGE, "413; raise its limit on a request's body"));

  private ProxyReplies() {}

  static Optional<Failure> failureOf(Status status) {
    Matcher http = HTTP_STATUS.matcher(Objects.requireNonNullElse(status.getDescription(), ""));
    if (!http.lookingAt()) {
      return Optional.empty();
    }
    String code = http.group(1);
    return Optional.of(REFUSALS.getOrDefault(code, failure(Failure.Error.UNAVAILABLE, code)));
  }

  /** Unlike a gateway's verdict, it says nothing of the request's other attempts. */
  static boolean isRefusal(Failure failure) {
    return REFUSALS.containsValue(failure);
  }

  private static Failure failure(Failure.Error error, String answer) {
    return Failure.newBuilder()
        .setError(error)
        .setMessage("a proxy answered with HTTP status " + answer)
        .build();
  }
}
