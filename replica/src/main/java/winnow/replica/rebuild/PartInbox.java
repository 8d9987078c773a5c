package winnow.replica.rebuild;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.replica.RefillCalls;
import winnow.replica.ReplicaTuning;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * The parts that wait for a copy's builder. It holds one slice of steps, and then makes senders
 * wait. A sender that has waited long is told to send again, so a slow copy slows the build and is
 * never mistaken for a lost one.
 */
public final class PartInbox {
  /** The builder is to take what the bytes say of the source's ids above {@code takenThrough}. */
  public record Part(byte[] bytes, long takenThrough) {}

  private final Loop loop;
  private final ReplicaTuning.Scans tuning;
  private final Map<Integer, Long> takenThrough = new HashMap<>();
  private final ArrayDeque<Part> parts = new ArrayDeque<>();
  private Promise<Boolean> arrival = new Promise<>();
  private Promise<Boolean> room = new Promise<>();
  private long bytes;
  private boolean closed;

  public PartInbox(Loop loop, ReplicaTuning.Scans tuning) {
    this.loop = loop;
    this.tuning = tuning;
  }

  /** In a fiber: whether the part is taken, now or before. */
  public boolean offer(RefillCalls.Add add) {
    long deadline = loop.millis() + tuning.sliceMs();
    while (!closed && add.through() > takenThrough(add)) {
      if (bytes < (long) tuning.sliceSteps() * tuning.pacedBytes()) {
        parts.add(new Part(add.part(), takenThrough(add)));
        takenThrough.put(add.source(), add.through());
        bytes += add.part().length;
        arrival.complete(true);
      } else if (loop.millis() >= deadline || !room.doneWithin(deadline - loop.millis())) {
        return false;
      }
    }
    return true;
  }

  /** Every part has come. Any other is a late repeat. */
  public void close() {
    closed = true;
    arrival.complete(true);
  }

  /** In a fiber: waits for a part, or returns false once there will be no more. */
  public boolean awaitPart() {
    while (parts.isEmpty() && !closed) {
      arrival = new Promise<>();
      arrival.await();
    }
    return !parts.isEmpty();
  }

  /** Removes one step's worth. Every source may send a few references, so small parts share one. */
  public List<Part> take() {
    List<Part> taken = new ArrayList<>();
    for (long before = bytes; !parts.isEmpty() && before - bytes < tuning.pacedBytes(); ) {
      taken.add(parts.remove());
      bytes -= taken.getLast().bytes().length;
    }
    Promise<Boolean> made = room;
    room = new Promise<>();
    made.complete(true);
    return taken;
  }

  private long takenThrough(RefillCalls.Add add) {
    return takenThrough.getOrDefault(add.source(), -1L);
  }
}
