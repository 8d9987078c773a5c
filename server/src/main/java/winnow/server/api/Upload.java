package winnow.server.api;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;
import winnow.database.gateway.Api;

/**
 * Collects a request's body. Once that is refused, the rest is still read and dropped: many clients
 * do not look for an answer until they have sent everything.
 */
final class Upload implements Subscriber<HttpObject> {
  private final CompletableFuture<Long> arrival = new CompletableFuture<>();
  private final List<HttpData> received = new ArrayList<>(2);
  private final long announced;
  private final int maxBytes;
  private final Budget.Share share;
  private long length;

  private Upload(long announced, int maxBytes, Budget.Share share) {
    this.announced = announced;
    this.maxBytes = maxBytes;
    this.share = share;
  }

  static Upload start(
      ServiceRequestContext context, HttpRequest request, int maxBytes, Budget.Share share) {
    Upload upload = new Upload(request.headers().contentLength(), maxBytes, share);
    request.subscribe(upload, context.eventLoop().withoutContext());
    return upload;
  }

  /** Completes with the body's length once it has all arrived. */
  CompletableFuture<Long> whenReceived() {
    return arrival;
  }

  /** Hands the body over, once. */
  byte[] take() {
    ByteBuffer body = ByteBuffer.allocate((int) length);
    received.forEach(part -> body.put(part.array()));
    received.clear();
    return body.array();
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
    length += part.length();
    try {
      if (length > maxBytes) {
        throw tooLarge();
      }
      share.take(part.length());
      received.add(part);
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
    arrival.complete(length);
  }

  private void refuse(Rejection rejection) {
    if (!arrival.isDone()) {
      received.clear();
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
