package winnow.client;

import io.grpc.Metadata;
import io.grpc.protobuf.ProtoUtils;
import java.util.List;
import java.util.Objects;
import winnow.v1.Failure;

/**
 * A call that failed. Only {@code UNAVAILABLE} leaves a commit's outcome open; after any other
 * error, this call has stored nothing and never will. If you repeat a call yourself, {@code
 * UNAUTHENTICATED}, {@code FORBIDDEN} and a proxy's refusal say nothing about the earlier one.
 */
public final class WinnowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  static final Metadata.Key<Failure> TRAILER =
      Metadata.Key.of(
          "winnow-failure-bin", ProtoUtils.metadataMarshaller(Failure.getDefaultInstance()));

  private final Failure failure;
  private final String requestId;

  WinnowException(Failure failure, String requestId) {
    super(
        failure.getError()
            + ": "
            + failure.getMessage()
            + (failure.getError() != Failure.Error.UNAVAILABLE || requestId.isEmpty()
                ? ""
                : " (request id " + requestId + ")"));
    this.failure = failure;
    this.requestId = requestId;
  }

  WinnowException(Failure failure) {
    this(failure, "");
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

  /**
   * The id of the request that failed, or empty if none with an id was sent. After {@code
   * UNAVAILABLE}, {@link WinnowClient#abort} of it gives the commit's TID or makes sure that there
   * is none.
   */
  public String requestId() {
    return requestId;
  }

  /** Whether the cluster itself cannot know the outcome. Only reading the objects then tells. */
  public boolean isForgotten() {
    return failure.getForgotten();
  }

  /** The forced recovery that may have lost the abort of a transaction that is prepared, or 0. */
  public long recovery() {
    return failure().getRecovery();
  }

  public Failure failure() {
    return failure;
  }
}
