package winnow.gateway;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import winnow.model.Position;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Head;

/**
 * Objects that this gateway has just seen present, so that the commit that follows a read need not
 * ask a store again. Thread-safe: a node's loops share it.
 *
 * <p>Nothing is ever invalidated. A sighting is the answer of a copy that has fallen behind, and
 * the ledger checks what has changed since its position, as for any other.
 */
public final class RecentReadCache {
  /** An object as it was at {@code position}, asked for while {@code term} was the newest. */
  public record Sighting(long id, long position, long term, Head head, boolean withRefs) {
    public static Sighting of(StoreCalls.Stored object, Position position) {
      var head = new Head(object.state(), object.version(), object.body().length, object.refs());
      return new Sighting(object.id(), position.tid(), position.term(), head, true);
    }
  }

  private final GatewayTuning.Cache size;
  private final AtomicReferenceArray<Sighting> slots;
  private final AtomicReferenceArray<Sighting> wide;
  private final AtomicInteger wideNoted = new AtomicInteger();

  public RecentReadCache(GatewayTuning.Cache size) {
    this.size = size;
    slots = new AtomicReferenceArray<>(size.slots());
    wide = new AtomicReferenceArray<>(size.wideSlots());
  }

  public void note(Sighting sighting) {
    Head head = sighting.head();
    if (head.state() == StoreCalls.State.PRESENT && head.refs().length <= size.maxRefs()) {
      slots.setRelease(slot(sighting.id()), sighting);
      if (head.refs().length > size.narrowRefs()) {
        Sighting oldest =
            wide.getAndSet(wideNoted.getAndIncrement() & (size.wideSlots() - 1), sighting);
        if (oldest != null) {
          slots.compareAndSet(slot(oldest.id()), oldest, null);
        }
      }
    }
  }

  /**
   * {@code newest} is the end of the log, as far as the caller knows, and {@code term} its term.
   */
  public @Nullable Sighting find(long id, long newest, long term) {
    Sighting found = slots.getAcquire(slot(id));
    return found != null
            && found.id() == id
            && found.term() == term
            && found.position() > newest - size.maxAgeTids()
        ? found
        : null;
  }

  private int slot(long id) {
    return (int) HashCommon.mix(id) & (size.slots() - 1);
  }
}
