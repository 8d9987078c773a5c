package winnow.client;

import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.WinnowGrpc;

/** Spreads calls over the gateways, and repeats each unchanged until it has a verdict. */
final class Gateways {
  private static final long MAX_PAUSE_MS = 250;

  /** An attempt gets a millisecond more for each so many bytes of its request. */
  private static final int BYTES_PER_MS = 2_000;

  /**
   * Later attempts get a stream of their own. A proxy then picks a gateway for each, and can refuse
   * one by itself instead of breaking the pipe.
   */
  private static final int PIPED_ATTEMPTS = 2;

  private static final int READS_REMEMBERED = 8_191;

  /** Where futures complete by default, so that a callback may block. */
  private static final Executor CALLBACK_THREADS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "winnow-callback");
            thread.setDaemon(true);
            return thread;
          });

  /** How one attempt is sent. */
  private interface Method<Q, R> {
    void send(Gateway gateway, Q request, long timeoutMs, Gateway.Listener<R> listener);
  }

  private final List<Gateway> gateways;
  private final Executor callbacks;
  private final Duration timeout;
  private final Duration attemptTimeout;
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  /**
   * The turn of each id's latest read or first rewrite, or 0. Ids may share a slot: it is only a
   * hint.
   */
  private final AtomicIntegerArray readAt = new AtomicIntegerArray(READS_REMEMBERED);

  private volatile boolean closed;

  Gateways(WinnowClient.Builder settings) {
    this.gateways = settings.gateways.stream().map(url -> new Gateway(url, settings)).toList();
    this.callbacks = settings.directCallbacks ? Runnable::run : CALLBACK_THREADS;
    this.timeout = settings.timeout;
    this.attemptTimeout = settings.attemptTimeout;
  }

  <Q extends Message, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request) {
    return call(alone(method), method, request, turn.getAndIncrement());
  }

  CompletableFuture<ReadReply> read(ReadRequest request) {
    int first = turn.getAndIncrement();
    for (int i = 0; i < request.getIdsCount(); i++) {
      readAt.setOpaque(slot(request.getIds(i)), first);
    }
    return call(Gateway::read, WinnowGrpc.getReadMethod(), request, first);
  }

  /**
   * Tries first where the objects were read or written: that gateway can validate without asking a
   * store. Edits of one object go to one gateway, where they take turns.
   */
  CompletableFuture<CommitReply> commit(CommitRequest request) {
    if (request.getEditsCount() > 0) {
      return call(
          Gateway::commit,
          WinnowGrpc.getCommitMethod(),
          request,
          slot(request.getEdits(0).getId()));
    }
    int first =
        request.getWritesList().stream()
            .filter(write -> write.getVersion() != 0)
            .findFirst()
            .map(
                write ->
                    readAt.updateAndGet(
                        slot(write.getId()), last -> last != 0 ? last : turn.getAndIncrement()))
            .orElseGet(turn::getAndIncrement);
    return call(Gateway::commit, WinnowGrpc.getCommitMethod(), request, first);
  }

  private static <Q, R> Method<Q, R> alone(MethodDescriptor<Q, R> method) {
    return (gateway, request, timeoutMs, listener) ->
        gateway.send(method, request, timeoutMs, listener);
  }

  private static int slot(long id) {
    return Math.floorMod(id, READS_REMEMBERED);
  }

  private <Q extends Message, R> CompletableFuture<R> call(
      Method<Q, R> atFirst, MethodDescriptor<Q, R> method, Q request, int first) {
    long attemptMs = attemptTimeout.toMillis() + request.getSerializedSize() / BYTES_PER_MS;
    return new Call<>(atFirst, alone(method), request, first, attemptMs, Duration.ZERO).start();
  }

  /** For a call that works for up to {@code patience}. Only keepalives notice a frozen gateway. */
  <Q extends Message, R> CompletableFuture<R> callSlow(
      MethodDescriptor<Q, R> method, Q request, Duration patience) {
    Method<Q, R> slow =
        (gateway, it, timeoutMs, listener) -> gateway.sendSlow(method, it, timeoutMs, listener);
    return new Call<>(slow, slow, request, turn.getAndIncrement(), patience.toMillis(), patience)
        .start();
  }

  /** Waits for a call, and throws its failure with the caller's own stack. */
  static <R> R await(CompletableFuture<R> call) {
    return await(call, "");
  }

  /** The same for a request that has an id. */
  static <R> R await(CompletableFuture<R> call, String requestId) {
    try {
      return call.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof WinnowException failed) {
        throw new WinnowException(failed.failure(), requestId);
      }
      throw new CompletionException(e.getCause());
    } catch (InterruptedException e) {
      call.cancel(false);
      Thread.currentThread().interrupt();
      throw new WinnowException(unknown("interrupted; the outcome is unknown"), requestId);
    }
  }

  private static Failure unknown(String reason) {
    return Failure.newBuilder().setError(Failure.Error.UNAVAILABLE).setMessage(reason).build();
  }

  /** Waits, and fails as a call does if the thread is interrupted. */
  static void pause(long millis) {
    await(new CompletableFuture<>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS));
  }

  int nextTurn() {
    return turn.getAndIncrement();
  }

  Gateway inTurn(int number) {
    return gateways.get(pick(number));
  }

  Duration attemptTimeout() {
    return attemptTimeout;
  }

  boolean isClosed() {
    return closed;
  }

  Duration timeout() {
    return timeout;
  }

  void close() {
    closed = true;
    gateways.forEach(Gateway::close);
  }

  /** The first gateway from {@code start} on among those that are least in doubt. */
  private int pick(int start) {
    int best = Math.floorMod(start, gateways.size());
    for (int i = 1; i < gateways.size(); i++) {
      int candidate = Math.floorMod(start + i, gateways.size());
      if (gateways.get(candidate).doubt().compareTo(gateways.get(best).doubt()) < 0) {
        best = candidate;
      }
    }
    return best;
  }

  /** One request's attempts, which run one at a time. */
  private final class Call<Q extends Message, R> implements Gateway.Listener<R> {
    private final Method<Q, R> atFirst;
    private final Method<Q, R> later;
    private final Q request;
    private final long patienceMs;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private long startNanos = System.nanoTime();
    private long attemptMs;
    private int failures;
    private String cause = "";
    private int current;

    Call(
        Method<Q, R> atFirst,
        Method<Q, R> later,
        Q request,
        int first,
        long attemptMs,
        Duration patience) {
      this.current = first;
      this.atFirst = atFirst;
      this.later = later;
      this.request = request;
      this.attemptMs = attemptMs;
      this.patienceMs = patience.toMillis();
    }

    CompletableFuture<R> start() {
      attempt();
      return result;
    }

    private void attempt() {
      if (result.isDone()) {
        return;
      }
      current = pick(current + 1);
      long allowedMs = Math.max(1, Math.min(attemptMs, remainingMs() + patienceMs));
      Method<Q, R> method = failures < PIPED_ATTEMPTS ? atFirst : later;
      // A caller that is itself a gRPC handler must not lend its deadline to our retries.
      Context.ROOT.run(() -> method.send(gateways.get(current), request, allowedMs, this));
    }

    @Override
    public void answered(R reply) {
      callbacks.execute(() -> result.complete(reply));
    }

    @Override
    public void failed(Failure failure, boolean timedOut) {
      if (failure.getError() != Failure.Error.UNAVAILABLE || failure.getForgotten()) {
        fail(verdict(failure));
        return;
      }
      // A slow call's healthy wait must not use up the time for its repeats.
      if (failures == 0 && patienceMs > 0) {
        startNanos = System.nanoTime();
      }
      failures++;
      if (timedOut) {
        attemptMs *= 2;
        // Others may be frozen too, and trying each in turn would use up the time.
        gateways.forEach(other -> other.beginProbing(Runnable::run));
      }
      long ceilingMs = Math.min(MAX_PAUSE_MS, 2L << Math.min(failures, 10));
      long pauseMs = failures == 1 ? 0 : ThreadLocalRandom.current().nextLong(ceilingMs);
      // A last attempt that the deadline cut short says less than an earlier one's reason.
      if (!timedOut || cause.isEmpty()) {
        cause = gateways.get(current).url() + ": " + (timedOut ? "silent" : failure.getMessage());
      }
      CompletableFuture.delayedExecutor(pauseMs, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(this::repeat);
    }

    /** Reads the clock after the pause: a process that was frozen in it must not repeat late. */
    private void repeat() {
      if (closed) {
        giveUp("the client was closed");
      } else if (remainingMs() <= 0) {
        giveUp("no answer in " + timeout.toMillis() + " ms; " + cause);
      } else {
        attempt();
      }
    }

    /** A refusal that is not about a commit's content says nothing of its earlier attempts. */
    private Failure verdict(Failure failure) {
      boolean aboutThisAttempt =
          failure.getError() == Failure.Error.UNAUTHENTICATED
              || failure.getError() == Failure.Error.FORBIDDEN
              || ProxyReplies.isRefusal(failure);
      if (failures > 0 && aboutThisAttempt && changesState()) {
        return unknown(
            "an attempt went unanswered, and its repeat got %s: %s"
                .formatted(failure.getError(), failure.getMessage()));
      }
      return failure;
    }

    /** Such a request has something by which the cluster recognises its repeats. */
    private boolean changesState() {
      var type = request.getDescriptorForType();
      return type.findFieldByName("request_id") != null || type.findFieldByName("ticket") != null;
    }

    private void giveUp(String reason) {
      fail(unknown(reason));
    }

    private void fail(Failure failure) {
      String id = request instanceof CommitRequest commit ? commit.getRequestId() : "";
      callbacks.execute(() -> result.completeExceptionally(new WinnowException(failure, id)));
    }

    @Override
    public long remainingMs() {
      return timeout.toMillis() - (System.nanoTime() - startNanos) / 1_000_000;
    }
  }
}
