package winnow.replica.partition;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Bounds the memory of one lane's large answers. They start in the order of asking, while they fit
 * together. The first always fits.
 */
final class MemoryTurns {
  static final long MAX_BYTES = 32 << 20;
  static final int MAX_TURNS = 256;

  private record Turn(Object owner, long bytes, Promise<Boolean> granted) {}

  private final ArrayDeque<Turn> turns = new ArrayDeque<>();

  /** In a fiber: waits for room, and runs the work. */
  <T> T inTurn(Object owner, long bytes, Supplier<T> work) {
    if (turns.size() == MAX_TURNS) {
      throw new Unavailable("too many large reads wait at this node; try again later");
    }
    Turn turn = new Turn(owner, bytes, new Promise<>());
    turns.add(turn);
    grant();
    try {
      turn.granted().await();
      return work.get();
    } finally {
      turns.remove(turn);
      grant();
    }
  }

  /** Ends the turns of an owner whose fibers will never run again. */
  void forget(Object owner) {
    turns.removeIf(turn -> turn.owner().equals(owner));
    grant();
  }

  private void grant() {
    long taken = 0;
    for (Turn turn : turns) {
      if (taken > 0 && taken + turn.bytes() > MAX_BYTES) {
        return;
      }
      taken += turn.bytes();
      turn.granted().complete(true);
    }
  }
}
