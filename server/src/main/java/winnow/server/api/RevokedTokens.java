package winnow.server.api;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.message.Order;
import winnow.model.message.TokenCalls.Entry;

/**
 * The tokens that this gateway has seen revoked since it started. A ledger that goes back to older
 * disks has some of them as valid. The gateway goes on refusing those, and revokes them again.
 *
 * <p>Any thread may call {@link #find}. The rest is for the fiber that polls.
 */
final class RevokedTokens {
  private static final Logger LOG = LoggerFactory.getLogger(RevokedTokens.class);
  private static final int MOST = 20_000;

  private final Cache<HashCode, Entry> seen = CacheBuilder.newBuilder().maximumSize(MOST).build();
  private final SequencedSet<HashCode> revived = new LinkedHashSet<>();

  static HashCode digestOf(Entry entry) {
    return HashCode.fromString(entry.token().sha256());
  }

  @Nullable Entry find(HashCode digest) {
    return seen.getIfPresent(digest);
  }

  /** The ledger has this entry now. */
  void note(Entry entry) {
    HashCode digest = digestOf(entry);
    if (entry.isRevoked()) {
      seen.put(digest, entry);
      revived.remove(digest);
    } else if (find(digest) != null) {
      revived.add(digest);
    }
  }

  /**
   * In a fiber, before the ledger is asked for changes. An order names a token by its name, and
   * this ticket is outdated if the name has passed to another token since that answer.
   */
  Optional<Order.Ticket> ticketIfNeeded(Database database) {
    return revived.isEmpty() ? Optional.empty() : Optional.of(database.newTicket());
  }

  /** In a fiber. {@code current} is all that the ledger has, as of a time after the ticket. */
  void revokeOneAgain(Database database, Order.Ticket ticket, Map<HashCode, Entry> current) {
    revived.retainAll(current.keySet());
    Entry entry = revived.isEmpty() ? null : current.get(revived.getFirst());
    if (entry == null) {
      return;
    }
    String name = entry.token().name();
    try {
      database.order(Optional.of(ticket), new Order.RevokeToken(name));
      LOG.warn("The ledger had lost the revocation of the token '{}', and has it again", name);
    } catch (Refusal e) {
      LOG.warn("The token '{}' could not be revoked again yet: {}", name, e.getMessage());
    }
  }
}
