package winnow.store.repair;

import java.util.Optional;
import java.util.function.Supplier;
import winnow.replica.Replica;
import winnow.runtime.Damaged;
import winnow.runtime.Unavailable;

/**
 * Only damage that is news stops a copy, which is how its replacement begins. Afterwards it leaves
 * the damaged rows to other copies, and goes on answering for the rest.
 */
public final class KnownDamage {
  private KnownDamage() {}

  /** Empty if the reading meets damage in a copy that knows of some. */
  public static <T> Optional<T> avoid(Replica replica, Supplier<T> reading) {
    try {
      return Optional.of(reading.get());
    } catch (Damaged damage) {
      if (!replica.isDamaged()) {
        throw damage;
      }
      return Optional.empty();
    }
  }

  public static Unavailable refusal(Replica replica) {
    return new Unavailable(
        "those rows are damaged in this copy of partition " + replica.partition());
  }
}
