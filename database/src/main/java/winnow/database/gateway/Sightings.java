package winnow.database.gateway;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Head;

/**
 * Objects that this gateway has just seen present, so that the commit that follows a read need not
 * ask a store again. Thread-safe: a node's loops share it.
 *
 * <p>Nothing is ever invalidated. A sighting is the answer of a copy that has fallen behind, and
 * the ledger checks what has changed since its position, as for any other.
 */
public final class Sightings {
  private static final int SLOTS = 1 << 14;
  private static final int MAX_REFS = 1_024;

  /** Well inside the leader's memory. TIDs are near wall time, and only speed depends on it. */
  private static final long MAX_AGE_MICROS = 3_000_000;

  /** An object as it was at {@code position}. */
  record Sighting(long id, long position, Head head, boolean withRefs) {}

  private final AtomicReferenceArray<Sighting> slots = new AtomicReferenceArray<>(SLOTS);

  void note(Sighting sighting) {
    Head head = sighting.head();
    if (head.state() == StoreCalls.State.PRESENT && head.refs().length <= MAX_REFS) {
      slots.setRelease(slot(sighting.id()), sighting);
    }
  }

  /** {@code newest} is the end of the log, as far as the caller knows. */
  @Nullable Sighting find(long id, long newest) {
    Sighting found = slots.getAcquire(slot(id));
    return found != null && found.id() == id && found.position() > newest - MAX_AGE_MICROS
        ? found
        : null;
  }

  private static int slot(long id) {
    return (int) HashCommon.mix(id) & (SLOTS - 1);
  }
}
