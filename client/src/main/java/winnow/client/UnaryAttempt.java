package winnow.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One attempt on a stream of its own. It is given up once the gateway has been silent for too long.
 * A gRPC deadline would also end a large reply that is still arriving.
 */
final class UnaryAttempt<Q, R> extends ClientCall.Listener<R> {
  private final ClientCall<Q, R> call;
  private final Gateway.Listener<R> listener;
  private final long silenceMs;
  private volatile long heardNanos = System.nanoTime();
  private volatile boolean timedOut;
  private volatile boolean closed;

  /** Cancelled at the end, so that it does not keep the reply in memory. */
  private volatile CompletableFuture<Boolean> timer = new CompletableFuture<>();

  private @Nullable R reply;

  UnaryAttempt(
      Channel channel,
      MethodDescriptor<Q, R> method,
      long silenceMs,
      Gateway.Listener<R> listener) {
    this.listener = listener;
    this.silenceMs = silenceMs;
    call = channel.newCall(method, CallOptions.DEFAULT.withStreamTracerFactory(new Arrivals()));
  }

  void start(Q request, Metadata headers) {
    call.start(this, headers);
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
    checkIn(silenceMs);
  }

  synchronized void cancel(String reason) {
    call.cancel(reason, null);
  }

  @Override
  public void onMessage(R message) {
    reply = message;
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    closed = true;
    timer.cancel(false);
    if (status.isOk() && reply != null) {
      listener.answered(reply);
    } else {
      listener.failed(WinnowException.failureOf(status, trailers), timedOut);
    }
  }

  private void checkIn(long millis) {
    timer = new CompletableFuture<Boolean>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS);
    var unused = timer.thenRun(this::check);
    if (closed) {
      timer.cancel(false);
    }
  }

  private void check() {
    long silentMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos);
    long leftMs = Math.min(silenceMs - silentMs, listener.remainingMs());
    if (leftMs > 0) {
      checkIn(leftMs);
    } else {
      timedOut = true;
      cancel("no answer");
    }
  }

  private final class Arrivals extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void inboundWireSize(long bytes) {
          if (bytes > 0) {
            heardNanos = System.nanoTime();
          }
        }
      };
    }
  }
}
