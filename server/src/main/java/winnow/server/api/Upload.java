package winnow.server.api;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;
import winnow.model.message.Api;
import winnow.v1.Failure;

/**
 * Collects a request's body. Once that is refused, the rest is still read and dropped: many clients
 * do not look for an answer until they have sent everything.
 */
final class Upload implements Subscriber<HttpObject> {
  private static final byte[] NOTHING = {};

  private final CompletableFuture<Long> arrival = new CompletableFuture<>();

  private final long announced;
  private final int maxBytes;
  private final boolean mayCommit;
  private final Budget.Share share;

  /** One array: a sender may cut its body into pieces that take far more memory than they hold. */
  private byte[] body = NOTHING;

  private int length;

  private Upload(long announced, int maxBytes, boolean mayCommit, Budget.Share share) {
    this.announced = announced;
    this.maxBytes = maxBytes;
    this.mayCommit = mayCommit;
    this.share = share;
  }

  static Upload start(
      ServiceRequestContext context,
      HttpRequest request,
      int maxBytes,
      boolean mayCommit,
      Budget.Share share) {
    Upload upload = new Upload(request.headers().contentLength(), maxBytes, mayCommit, share);
    request.subscribe(upload, context.eventLoop().withoutContext());
    return upload;
  }

  /** Completes with the body's length once it has all arrived. */
  CompletableFuture<Long> whenReceived() {
    return arrival;
  }

  /** Hands the body over, once. */
  byte[] take() {
    byte[] whole = body.length == length ? body : Arrays.copyOf(body, length);
    body = NOTHING;
    return whole;
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    if (announced > maxBytes) {
      refuse(tooLarge());
    }
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(HttpObject object) {
    if (arrival.isDone() || !(object instanceof HttpData part)) {
      return;
    }
    try {
      if (part.length() > maxBytes - length) {
        throw tooLarge();
      }
      charge(part.length());
      append(part.array());
    } catch (Rejection rejection) {
      refuse(rejection);
    }
  }

  @Override
  public void onError(Throwable cause) {
    refuse(Rejection.unavailable("the request's body did not all arrive"));
  }

  @Override
  public void onComplete() {
    arrival.complete((long) length);
  }

  /**
   * A request that this gateway can never hold may be the repeat of a commit that a larger gateway
   * took. Its request id is not known here, so the refusal must leave the outcome open.
   */
  private void charge(int bytes) {
    try {
      share.take(bytes);
    } catch (Rejection rejection) {
      throw mayCommit && rejection.failure().getError() == Failure.Error.TOO_LARGE
          ? Rejection.unavailable(rejection.failure().getMessage())
          : rejection;
    }
  }

  private void append(byte[] part) {
    int end = length + part.length;
    if (end > body.length) {
      long doubled = Math.min(2L * body.length, announced < 0 ? maxBytes : announced);
      body = Arrays.copyOf(body, (int) Math.max(end, doubled));
    }
    System.arraycopy(part, 0, body, length, part.length);
    length = end;
  }

  private void refuse(Rejection rejection) {
    if (!arrival.isDone()) {
      body = NOTHING;
      share.giveBack();
      arrival.completeExceptionally(rejection);
    }
  }

  private Rejection tooLarge() {
    return Rejection.tooLarge(
        "the request is longer than %d MiB; a commit may hold %d MiB of bodies and references"
            .formatted(maxBytes >> 20, Api.MAX_COMMIT_BYTES >> 20));
  }
}
