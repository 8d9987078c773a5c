package winnow.client;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.Failure;

/**
 * Every commit after some TID, in order and once, whichever gateways fail. One thread takes the
 * replies; any thread may close it.
 */
public final class Subscription implements AutoCloseable {
  /** A gateway sends a reply this often, even if it has no news. */
  private static final int HEARTBEAT_MS = 1_000;

  private static final long SILENCE_MS = 3 * HEARTBEAT_MS;
  private static final long RETRY_PAUSE_MS = 100;

  private final Gateways gateways;
  private Gateway.@Nullable Feed feed;
  private boolean closed;
  private int gateway;
  private long tid;
  private String history;

  /** It doubles whenever it runs out, since a long reply on a slow link looks like silence. */
  private long patienceMs = SILENCE_MS;

  Subscription(Gateways gateways, long after, String history) {
    this.history = history;
    this.gateways = gateways;
    gateway = gateways.nextTurn();
    tid = after;
  }

  /**
   * Waits for the next commits. After a second without any, it returns a reply that has none.
   *
   * <p>It fails with {@code SNAPSHOT_TOO_OLD} once the caller is both a grace window and a minute
   * behind, or has seen a commit that a recovery has undone or that another database made. After
   * {@code UNAVAILABLE} it may be called again, and loses nothing.
   */
  public ChangesReply next() {
    long start = System.nanoTime();
    while (true) {
      Failure failure;
      try {
        long askedNanos = System.nanoTime();
        ChangesReply reply = open().read(patienceMs);
        long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - askedNanos);
        patienceMs = Math.max(SILENCE_MS, Math.min(2 * tookMs, patienceMs));
        tid = reply.getTid();
        history = reply.getHistory();
        return reply;
      } catch (StatusException e) {
        Metadata trailers = Objects.requireNonNullElseGet(e.getTrailers(), Metadata::new);
        failure = WinnowException.failureOf(e.getStatus(), trailers);
      } catch (TimeoutException e) {
        patienceMs = Math.max(SILENCE_MS, Math.min(2 * patienceMs, gateways.timeout().toMillis()));
        failure = WinnowException.failureOf(Status.DEADLINE_EXCEEDED, new Metadata());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new WinnowException(Failure.Error.UNAVAILABLE, "interrupted");
      }
      hangUp().ifPresent(failed -> failed.onUnavailable().run());
      if (failure.getError() != Failure.Error.UNAVAILABLE
          || System.nanoTime() - start > gateways.timeout().toNanos()) {
        throw new WinnowException(failure);
      }
      gateway++;
      Gateways.pause(RETRY_PAUSE_MS);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    hangUp();
  }

  private synchronized ChangeStream open() {
    if (closed || gateways.isClosed()) {
      throw new WinnowException(Failure.Error.UNAVAILABLE, "the subscription was closed");
    }
    Gateway.Feed current = feed;
    if (current == null) {
      var request =
          ChangesRequest.newBuilder()
              .setAfter(tid)
              .setHistory(history)
              .setWaitMs(HEARTBEAT_MS)
              .build();
      // A caller that is itself a gRPC handler must not lend its deadline to the stream.
      Context callers = Context.ROOT.attach();
      try {
        current = gateways.inTurn(gateway).follow(request);
      } finally {
        Context.ROOT.detach(callers);
      }
      feed = current;
    }
    return current.stream();
  }

  /** Returns the stream that was open. */
  private synchronized Optional<Gateway.Feed> hangUp() {
    Gateway.Feed current = feed;
    if (current != null) {
      current.stream().cancel("the subscriber has left");
      current.line().leave();
      feed = null;
    }
    return Optional.ofNullable(current);
  }
}
