package winnow.server.api;

import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Database;
import winnow.model.Token;
import winnow.model.message.Order;
import winnow.model.message.TokenCalls;
import winnow.model.message.TokenCalls.Entry;

/**
 * This gateway's copy of the ledger's named tokens. It asks for changes twice a second, so a call
 * asks nobody. Each whole answer is a lease, which runs from the question: a gateway that is cut
 * off or frozen cannot vouch for a token that was revoked more than a lease ago.
 */
final class NamedTokens implements AutoCloseable {
  static final Duration LEASE = Duration.ofSeconds(5);

  private static final long POLL_NANOS = Duration.ofMillis(500).toNanos();

  /** Only the fiber that polls changes it. */
  private static final class Copy {
    final Map<HashCode, Entry> byDigest = new ConcurrentHashMap<>();
    final Map<String, Entry> byName = new HashMap<>();
    long through;
    long checksum;

    void put(Entry entry) {
      Entry old = byName.put(entry.token().name(), entry);
      byDigest.put(RevokedTokens.digestOf(entry), entry);
      if (old != null) {
        byDigest.remove(RevokedTokens.digestOf(old), old);
        checksum -= old.checksum();
      }
      checksum += entry.checksum();
      through = entry.changedAt();
    }

    /** Returns the last answer, and when it was asked for. */
    Lease catchUp(Database database, LongSupplier nanos, RevokedTokens revoked) {
      while (true) {
        long askedNanos = nanos.getAsLong();
        TokenCalls.Changes changes = database.tokenChanges(through);
        changes.entries().forEach(this::put);
        changes.entries().forEach(revoked::note);
        if (!changes.more()) {
          return new Lease(
              this,
              changes.checksum() == checksum,
              askedNanos,
              changes.wallMs(),
              changes.suspendedBelow());
        }
      }
    }
  }

  private record Lease(
      Copy copy, boolean isWhole, long sinceNanos, long wallMs, long suspendedBelow) {}

  private final RevokedTokens revoked = new RevokedTokens();
  private final Lanes lanes;
  private final ScheduledExecutorService timer;
  private final LongSupplier nanos;
  private volatile Lease lease;
  private volatile CompletableFuture<Boolean> round = new CompletableFuture<>();
  private volatile boolean closed;

  NamedTokens(Lanes lanes, ScheduledExecutorService timer, LongSupplier nanos) {
    this.lanes = lanes;
    this.timer = timer;
    this.nanos = nanos;
    lease = new Lease(new Copy(), false, 0, 0, 0);
    poll();
  }

  /** Ask this first. What {@link #find} then gives is at most a lease old. */
  boolean isCurrent() {
    Lease now = lease;
    return now.isWhole() && nanos.getAsLong() - now.sinceNanos() < LEASE.toNanos();
  }

  /** The same, but false if the token's time has run out since the ledger's last answer. */
  boolean isCurrentFor(Token token) {
    Lease now = lease;
    long passedMs = (nanos.getAsLong() - now.sinceNanos()) / 1_000_000;
    return isCurrent()
        && token.hasExpiredAt(now.wallMs() + passedMs) == token.hasExpiredAt(now.wallMs());
  }

  @Nullable Entry find(HashCode digest) {
    Entry dead = revoked.find(digest);
    return dead != null ? dead : lease.copy().byDigest.get(digest);
  }

  boolean isSuspended(Entry entry) {
    return entry.isSuspendedBy(lease.suspendedBelow());
  }

  /** By the ledger's last word, so that no gateway refuses a token whose expiry is not logged. */
  boolean hasExpired(Entry entry) {
    return entry.hasExpiredAt(lease.wallMs());
  }

  /** Completes when the next question has been answered or has failed. */
  CompletableFuture<Boolean> nextRound() {
    return round;
  }

  @Override
  public void close() {
    closed = true;
  }

  @SuppressWarnings(
      "FutureReturnValueIgnored") // A question that fails only lets the lease run out.
  private void poll() {
    long began = System.nanoTime();
    lanes
        .run(this::renew)
        .whenComplete(
            (renewed, _) -> {
              if (renewed != null) {
                lease = renewed;
              }
              CompletableFuture<Boolean> ended = round;
              round = new CompletableFuture<>();
              ended.complete(true);
              if (!closed) {
                timer.schedule(
                    this::poll, began + POLL_NANOS - System.nanoTime(), TimeUnit.NANOSECONDS);
              }
            });
  }

  private Lease renew(Database database) {
    Optional<Order.Ticket> ticket = revoked.ticketIfNeeded(database);
    Lease next = lease.copy().catchUp(database, nanos, revoked);
    Lease whole = next.isWhole() ? next : new Copy().catchUp(database, nanos, revoked);
    ticket.ifPresent(it -> revoked.revokeOneAgain(database, it, whole.copy().byDigest));
    return whole;
  }
}
