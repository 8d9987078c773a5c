package winnow.replica.partition;

import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.replica.RefillCalls;
import winnow.replica.partition.LocalReplica.Stop;
import winnow.replica.partition.generation.Generation;
import winnow.replica.rebuild.Shortage;
import winnow.runtime.Disk;
import winnow.runtime.Unavailable;

/**
 * Takes the requests to build a partition anew, and keeps the one {@link RebuildSession} that is
 * wanted.
 */
final class RebuildRequests {
  private final Lane<?> lane;
  private final Disk disk;
  private final int partition;
  private final HeldPartition held;
  private final Supplier<@Nullable LocalReplica<?>> open;
  private final Shortage shortage;
  private @Nullable RebuildSession refill;

  /** {@code open} gives the copy that is running, if one is. */
  RebuildRequests(Lane<?> lane, HeldPartition held, Supplier<@Nullable LocalReplica<?>> open) {
    this.lane = lane;
    this.disk = lane.host().disk();
    this.partition = held.number();
    this.held = held;
    this.open = open;
    this.shortage = new Shortage(disk, lane.host().counters());
  }

  RefillCalls.Room room() {
    return new RefillCalls.Room(shortage.lasts());
  }

  /** Only a copy that has been rebuilt is ever at or past the marker. */
  RefillCalls.Session begin(RefillCalls.Begin request) {
    long reached = Math.max(position(), refill == null ? 0 : refill.marker() - 1);
    if (reached >= request.marker()) {
      throw new Unavailable("this copy of partition " + partition + " is past that marker");
    }
    if (refill == null || refill.marker() < request.marker()) {
      abandon();
      refill = new RebuildSession(lane, request);
    }
    RebuildSession wanted = refill;
    stopOutdatedCopy();
    return wanted.awaitSession();
  }

  /** The answer outlasts the attempt, so a reply that is lost costs no copy its build. */
  RefillCalls.Progress finish(RefillCalls.Finish request) {
    if (refill != null) {
      return new RefillCalls.Progress(refill.finish(request));
    }
    if (position() < request.marker()) {
      throw new Unavailable("this node has lost that rebuild of partition " + partition);
    }
    return new RefillCalls.Progress(true);
  }

  void stopOutdatedCopy() {
    LocalReplica<?> replica = open.get();
    if (refill != null && replica != null) {
      if (replica.position() < refill.marker()) {
        replica.stop(Stop.OUTDATED);
      } else {
        abandon();
      }
    }
  }

  void abandon() {
    if (refill != null) {
      refill.abandon();
      refill = null;
    }
  }

  /** In a fiber: the generation that was asked for. Null if none was, or if its build failed. */
  Generation.@Nullable Opened run(LongConsumer pinLog) {
    RebuildSession running = refill;
    if (running == null) {
      return null;
    }
    pinLog.accept(running.marker());
    long freeBytes = disk.freeBytes();
    Generation.Opened built = running.run(held.placedAt());
    if (running.equals(refill)) {
      refill = null;
    }
    if (running.ranOutOfRoom()) {
      shortage.note(freeBytes);
    }
    if (built != null) {
      held.setDamaged(false);
    }
    return built;
  }

  void endShortage() {
    shortage.end();
  }

  private long position() {
    LocalReplica<?> replica = open.get();
    return replica == null ? held.position() : replica.position();
  }
}
