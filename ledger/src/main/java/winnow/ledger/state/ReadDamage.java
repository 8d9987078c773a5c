package winnow.ledger.state;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.runtime.Damaged;
import winnow.runtime.Unavailable;

/**
 * The damage that requests have met in a member's table. It fails only those requests: {@link
 * LedgerFolder} decides when the table is given up.
 */
public final class ReadDamage {
  private static final Logger LOG = LoggerFactory.getLogger(ReadDamage.class);

  private @Nullable Damaged first;

  public <T> T guard(Supplier<T> read) {
    try {
      return read.get();
    } catch (Damaged e) {
      throw note(e);
    }
  }

  /** Returns what the request fails with. */
  Unavailable note(Damaged damage) {
    if (first == null) {
      first = damage;
      LOG.error("this member's table is damaged; it is replaced once all others are sound", damage);
    }
    return new Unavailable("this ledger member's table is damaged; ask again");
  }

  Optional<Damaged> first() {
    return Optional.ofNullable(first);
  }
}
