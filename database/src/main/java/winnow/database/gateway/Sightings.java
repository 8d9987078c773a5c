package winnow.database.gateway;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicInteger;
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

  /** Only the latest few sightings with more references are kept: in all slots they are 128 MiB. */
  private static final int NARROW_REFS = 128;

  private static final int WIDE_SIGHTINGS = 1 << 11;

  /** Well inside the leader's memory. TIDs are near wall time, and only speed depends on it. */
  private static final long MAX_AGE_MICROS = 3_000_000;

  /** An object as it was at {@code position}. */
  record Sighting(long id, long position, Head head, boolean withRefs) {}

  private final AtomicReferenceArray<Sighting> slots = new AtomicReferenceArray<>(SLOTS);
  private final AtomicReferenceArray<Sighting> wide = new AtomicReferenceArray<>(WIDE_SIGHTINGS);
  private final AtomicInteger wideNoted = new AtomicInteger();

  void note(Sighting sighting) {
    Head head = sighting.head();
    if (head.state() == StoreCalls.State.PRESENT && head.refs().length <= MAX_REFS) {
      slots.setRelease(slot(sighting.id()), sighting);
      if (head.refs().length > NARROW_REFS) {
        Sighting oldest =
            wide.getAndSet(wideNoted.getAndIncrement() & (WIDE_SIGHTINGS - 1), sighting);
        if (oldest != null) {
          slots.compareAndSet(slot(oldest.id()), oldest, null);
        }
      }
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
