package winnow.server.api;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.Arrays;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.gateway.Refusal;
import winnow.server.api.clients.ClientConnection;
import winnow.v1.Failure;

/** A call's failure on its way to the client. */
public final class Rejection extends RuntimeException {
  private static final Logger LOG = LoggerFactory.getLogger(Rejection.class);
  private static final int MAX_QUOTED_CHARS = 60;

  private final Failure failure;
  private final HttpStatus status;

  public Rejection(Failure.Error error, String message) {
    this(error, message, statusOf(error));
  }

  Rejection(Failure.Error error, String message, HttpStatus status) {
    this(Failure.newBuilder().setError(error).setMessage(message).build(), status);
  }

  private Rejection(Failure failure, HttpStatus status) {
    super(failure.getMessage(), null, false, false);
    this.failure = failure;
    this.status = status;
  }

  public static Rejection invalid(String message) {
    return new Rejection(Failure.Error.INVALID, message);
  }

  public static Rejection tooLarge(String message) {
    return new Rejection(Failure.Error.TOO_LARGE, message);
  }

  public static Rejection unavailable(String cause) {
    return new Rejection(
        Failure.newBuilder()
            .setError(Failure.Error.UNAVAILABLE)
            .setMessage(cause + "; send the request again, with the same requestId")
            .setFact(cause)
            .build(),
        statusOf(Failure.Error.UNAVAILABLE));
  }

  /** Whatever was not foreseen leaves the outcome open. */
  public static Rejection of(Throwable thrown) {
    return switch (thrown) {
      case Rejection rejection -> rejection;
      case CompletionException wrapper when wrapper.getCause() != null -> of(wrapper.getCause());
      case Refusal refusal -> {
        boolean forgotten = refusal.code() == Refusal.Code.FORGOTTEN;
        Failure.Error error =
            forgotten ? Failure.Error.UNAVAILABLE : Failure.Error.valueOf(refusal.code().name());
        Failure.Builder failure =
            Failure.newBuilder().setError(error).setMessage(refusal.getMessage());
        if (!refusal.fact().equals(refusal.getMessage())) {
          failure.setFact(refusal.fact());
        }
        if (forgotten) {
          failure.setForgotten(true);
          refusal.recovery().ifPresent(failure::setRecovery);
        }
        Arrays.stream(refusal.ids()).forEach(failure::addIds);
        yield new Rejection(failure.build(), statusOf(error));
      }
      default -> {
        LOG.error("A call failed unexpectedly", thrown);
        yield unavailable("the gateway failed unexpectedly (see its log)");
      }
    };
  }

  /**
   * The same, for the failure of a call that was admitted. Another gateway may be able to answer
   * what is unavailable here, so that client is sent away.
   */
  public static Rejection ofCall(Throwable thrown, ServiceRequestContext context) {
    Rejection rejection = of(thrown);
    if (rejection.failure.getError() == Failure.Error.UNAVAILABLE
        && !rejection.failure.getForgotten()) {
      ClientConnection.sendAway(context);
    }
    return rejection;
  }

  /** A client's text, cut short enough to show in a message. */
  public static String quote(String text) {
    boolean cut = text.length() > MAX_QUOTED_CHARS;
    return "'" + (cut ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text) + "'";
  }

  public Failure failure() {
    return failure;
  }

  public HttpStatus status() {
    return status;
  }

  private static HttpStatus statusOf(Failure.Error error) {
    return switch (error) {
      case INVALID -> HttpStatus.BAD_REQUEST;
      case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED;
      case FORBIDDEN -> HttpStatus.FORBIDDEN;
      case CONFLICT, DANGLING_REFERENCE, RECLAIMED -> HttpStatus.CONFLICT;
      case SNAPSHOT_TOO_OLD, EXPIRED -> HttpStatus.GONE;
      case TOO_LARGE -> HttpStatus.REQUEST_ENTITY_TOO_LARGE;
      case UNAVAILABLE, ERROR_UNSPECIFIED, UNRECOGNIZED -> HttpStatus.SERVICE_UNAVAILABLE;
    };
  }

  public HttpResponse asHttp(MediaType type, byte[] body) {
    var headers = ResponseHeaders.builder(status()).contentType(type);
    if (failure().getError() == Failure.Error.UNAUTHENTICATED) {
      headers.add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return HttpResponse.of(headers.build(), HttpData.wrap(body));
  }
}
