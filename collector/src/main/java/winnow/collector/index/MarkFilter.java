package winnow.collector.index;

import java.util.List;
import winnow.collector.index.trash.Detach;
import winnow.collector.index.trash.Trash;
import winnow.model.IdSet;
import winnow.runtime.Loop;

/**
 * Tells that an object has no mark, without reading its row. For that it gathers the ids of the
 * small detaches, and keeps them only while they are needed. Until it has them all, or if they do
 * not fit in memory, any object may be marked.
 */
public final class MarkFilter {
  private static final int DETACHES_A_STEP = 256;

  private enum State {
    OFF,
    GATHERING,
    WHOLE,
    TOO_LARGE
  }

  private final Loop loop;
  private final Trash trash;
  private final SpareMemory.Loan memory;
  private State state = State.OFF;
  private long starts;

  /** Objects that have had a mark in their rows since it was started. */
  private IdSet inRows = new IdSet();

  MarkFilter(Loop loop, Trash trash, SpareMemory spare) {
    this.loop = loop;
    this.trash = trash;
    memory = spare.new Loan();
  }

  public boolean mayBeMarked(long id) {
    return state != State.WHOLE || inRows.contains(id) || !trash.largeMarkOf(id).isNone();
  }

  /** Hears of all objects that get a mark in their rows. */
  void note(IdSet marked) {
    if (state == State.GATHERING || state == State.WHOLE) {
      inRows.addAll(marked);
      if (!memory.tryResize(inRows.bytes())) {
        stop();
        state = State.TOO_LARGE;
      }
    }
  }

  public void start() {
    if (state == State.OFF) {
      state = State.GATHERING;
      long start = ++starts;
      loop.spawn(() -> gather(start));
    }
  }

  private void gather(long start) {
    for (long after = 0; state == State.GATHERING && start == starts; loop.giveWay()) {
      List<Detach> next = trash.after(after, DETACHES_A_STEP);
      if (next.isEmpty()) {
        state = State.WHOLE;
      }
      for (Detach detach : next) {
        after = detach.commit();
        if (!trash.isLarge(after)) {
          note(detach.ids());
        }
      }
    }
  }

  public void stop() {
    if (state != State.OFF) {
      state = State.OFF;
      inRows = new IdSet();
      memory.resize(0);
    }
  }
}
