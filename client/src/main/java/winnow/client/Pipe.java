package winnow.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import winnow.v1.Failure;
import winnow.v1.PipedCall;
import winnow.v1.PipedReply;
import winnow.v1.WinnowGrpc;

/**
 * One stream that carries many small calls. It takes them for half a minute, or until one is late,
 * and is cancelled once none is awaited: so nothing stays queued for a gateway that has frozen.
 *
 * <p>Listeners are called on the network's threads.
 */
final class Pipe extends ClientCall.Listener<PipedReply> {
  /** With the life of a pipe, this stays inside the 2 minutes that a gateway gives a stream. */
  static final long MAX_TIMEOUT_MS = 60_000;

  private static final long LIFE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final Failure SILENCE =
      Failure.newBuilder().setError(Failure.Error.UNAVAILABLE).setMessage("no answer").build();

  private record Awaited(long dueNanos, Gateway.Listener<PipedReply> listener) {}

  private final ClientCall<PipedCall, PipedReply> stream;
  private final Metadata headers;
  private final long leastTimeoutNanos;
  private final long openedNanos = System.nanoTime();
  private final Map<Long, Awaited> awaited = new ConcurrentHashMap<>();
  private volatile boolean retired;
  private long calls;

  /** No call's timeout may be under {@code leastTimeoutMs}. That lets one timer serve them all. */
  Pipe(Channel channel, Metadata headers, long leastTimeoutMs) {
    this.stream =
        channel.newCall(
            WinnowGrpc.getPipeMethod(), CallOptions.DEFAULT.withExecutor(Runnable::run));
    this.headers = headers;
    this.leastTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(leastTimeoutMs);
  }

  /** Returns false if the call needs a new pipe. The first is always taken. */
  synchronized boolean offer(
      PipedCall.Builder call, long timeoutMs, Gateway.Listener<PipedReply> listener) {
    long number = ++calls;
    long due = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    // Registered before the check: whichever of this and the stream's end comes second takes it.
    awaited.put(number, new Awaited(due, listener));
    if (retired) {
      return awaited.remove(number) == null;
    }
    if (number == 1) {
      stream.start(this, headers);
      stream.request(Integer.MAX_VALUE);
      checkIn(leastTimeoutNanos);
    }
    stream.sendMessage(call.setNumber(number).build());
    return true;
  }

  /** It takes no more calls. Those that it has may still be answered. */
  void retire() {
    retired = true;
  }

  @Override
  public void onMessage(PipedReply reply) {
    if (reply.hasFailure()) {
      fail(reply.getNumber(), reply.getFailure(), false);
      return;
    }
    Awaited call = awaited.remove(reply.getNumber());
    if (call != null) {
      call.listener().answered(reply);
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    retired = true;
    Failure ending = WinnowException.failureOf(status, trailers);
    // A proxy refuses the stream as a whole, and may have passed on some of its calls.
    Failure failure =
        ProxyReplies.isRefusal(ending)
            ? ending.toBuilder().setError(Failure.Error.UNAVAILABLE).build()
            : ending;
    awaited.keySet().forEach(number -> fail(number, failure, false));
  }

  private void fail(long number, Failure failure, boolean timedOut) {
    Awaited call = awaited.remove(number);
    if (call != null) {
      call.listener().failed(failure, timedOut);
    }
  }

  private void checkIn(long nanos) {
    CompletableFuture.delayedExecutor(
            Math.min(nanos, LIFE_NANOS / 8), TimeUnit.NANOSECONDS, Runnable::run)
        .execute(this::check);
  }

  private synchronized void check() {
    long now = System.nanoTime();
    long wait = leastTimeoutNanos;
    for (Map.Entry<Long, Awaited> call : awaited.entrySet()) {
      long left = call.getValue().dueNanos() - now;
      if (left > 0) {
        wait = Math.min(wait, left);
      } else {
        retired = true;
        fail(call.getKey(), SILENCE, true);
      }
    }
    if (now - openedNanos > LIFE_NANOS) {
      retired = true;
    }
    if (retired && awaited.isEmpty()) {
      stream.cancel("no call is awaited", null);
    } else {
      checkIn(wait);
    }
  }
}
