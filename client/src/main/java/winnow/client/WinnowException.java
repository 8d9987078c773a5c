package winnow.client;

import io.grpc.Metadata;
import io.grpc.protobuf.ProtoUtils;
import java.util.List;
import java.util.Objects;
import winnow.v1.Failure;

/**
 * A call that failed. Only {@code UNAVAILABLE} leaves a commit's outcome open; after any other
 * error, nothing was stored, and for 10 minutes no attempt with the same request id and content is.
 */
public final class WinnowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  static final Metadata.Key<Failure> TRAILER =
      Metadata.Key.of(
          "winnow-failure-bin", ProtoUtils.metadataMarshaller(Failure.getDefaultInstance()));

  private final Failure failure;

  WinnowException(Failure failure) {
    super(failure.getError() + ": " + failure.getMessage());
    this.failure = failure;
  }

  WinnowException(Failure.Error error, String message) {
    this(Failure.newBuilder().setError(error).setMessage(message).build());
  }

  /** Anything but a gateway's verdict or a proxy's refusal leaves the outcome open. */
  static Failure failureOf(io.grpc.Status status, Metadata trailers) {
    Failure verdict = trailers.get(TRAILER);
    if (verdict != null) {
      return verdict;
    }
    Throwable cause = status.getCause();
    String reason = cause == null ? status.getDescription() : cause.getMessage();
    return ProxyReplies.failureOf(status)
        .orElseGet(
            () ->
                Failure.newBuilder()
                    .setError(Failure.Error.UNAVAILABLE)
                    .setMessage(Objects.requireNonNullElse(reason, status.getCode().name()))
                    .build());
  }

  public Failure.Error error() {
    return failure.getError();
  }

  /** The objects at fault; at most 256 of them. */
  public List<Long> ids() {
    return failure.getIdsList();
  }

  public Failure failure() {
    return failure;
  }
}
