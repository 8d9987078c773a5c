package winnow.client;

import com.google.protobuf.MessageLite;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.v1.Failure;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.WinnowGrpc;

/**
 * One attempt on a stream of its own. It is given up once the gateway has been silent for too long.
 * A gRPC deadline would also end a large reply that is still arriving.
 *
 * <p>gRPC does not tell how much of a request has left, only whether all has. Until then, the
 * answer to a small call on the same connection counts as a sign of life.
 */
final class UnaryAttempt<Q, R> extends ClientCall.Listener<R> {
  /** A smaller request goes into the socket's buffer at once. */
  private static final int LARGE_BYTES = 256 << 10;

  private final Channel channel;
  private final ClientCall<Q, R> call;
  private final Supplier<Metadata> headers;
  private final Q request;
  private final boolean large;
  private final Gateway.Listener<R> listener;
  private final long silenceMs;
  private final long startNanos = System.nanoTime();
  private volatile long heardNanos = startNanos;
  private volatile boolean timedOut;
  private volatile boolean closed;

  /** Whether a large request has been handed to gRPC, and has not all left. */
  private volatile boolean sending;

  /** Cancelled at the end, so that it does not keep the reply in memory. */
  private volatile CompletableFuture<Boolean> timer = new CompletableFuture<>();

  private @Nullable R reply;

  UnaryAttempt(
      Channel channel,
      Supplier<Metadata> headers,
      MethodDescriptor<Q, R> method,
      Q request,
      long silenceMs,
      Gateway.Listener<R> listener) {
    this.listener = listener;
    this.silenceMs = silenceMs;
    this.channel = channel;
    this.headers = headers;
    this.request = request;
    large = request instanceof MessageLite message && message.getSerializedSize() > LARGE_BYTES;
    // It is the same on the wire, but only a stream is told when its messages have left.
    var sent = large ? method.toBuilder().setType(MethodType.CLIENT_STREAMING).build() : method;
    call = channel.newCall(sent, CallOptions.DEFAULT.withStreamTracerFactory(new Arrivals()));
  }

  void start() {
    call.start(this, headers.get());
    call.request(1);
    call.sendMessage(request);
    if (large) {
      sending = true;
      onReady();
    } else {
      call.halfClose();
    }
    checkIn(large ? silenceMs / 2 : silenceMs);
  }

  synchronized void cancel(String reason) {
    sending = false;
    call.cancel(reason, null);
  }

  @Override
  public synchronized void onReady() {
    if (sending && call.isReady()) {
      sending = false;
      heardNanos = System.nanoTime();
      call.halfClose();
    }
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
    // A slow call's first wait may be longer than its timeout.
    long allowedMs = Math.max(silenceMs - millisSince(startNanos), listener.remainingMs());
    long leftMs = Math.min(silenceMs - millisSince(heardNanos), allowedMs);
    if (leftMs > 0 && sending) {
      askForSignOfLife();
      checkIn(Math.min(leftMs, silenceMs / 2 + 1));
    } else if (leftMs > 0) {
      checkIn(leftMs);
    } else {
      giveUp();
    }
  }

  private void giveUp() {
    timedOut = true;
    cancel("no answer");
  }

  private static long millisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  private void askForSignOfLife() {
    var signOfLife =
        new Gateway.Listener<ReadReply>() {
          @Override
          public void answered(ReadReply unused) {
            heardNanos = System.nanoTime();
          }

          @Override
          public void failed(Failure failure, boolean unanswered) {
            // Behind a proxy, the earlier answers may have come from other gateways.
            if (sending && failure.getError() == Failure.Error.UNAVAILABLE) {
              giveUp();
            }
          }
        };
    var probe = ReadRequest.getDefaultInstance();
    new UnaryAttempt<>(
            channel, headers, WinnowGrpc.getVersionsMethod(), probe, silenceMs, signOfLife)
        .start();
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
