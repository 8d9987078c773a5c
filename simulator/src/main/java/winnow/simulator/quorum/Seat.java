package winnow.simulator.quorum;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Consensus;
import winnow.runtime.Loop;
import winnow.world.Machine;

/** A ledger member's place in the quorum, and the range of the log that its disk holds. */
public final class Seat {
  private final Quorum quorum;
  private final Machine machine;
  private @Nullable Session session;
  long first;
  long last = -1;
  long deafUntil;
  long stalledUntil;
  long votedIn;
  boolean restored;

  /** The furthest that the member has applied the log, in any of its lives. */
  long applied = -1;

  Seat(Quorum quorum, Machine machine) {
    this.quorum = quorum;
    this.machine = machine;
  }

  /** Forgets the member's last life. Called before each start. */
  public void vacate() {
    session = null;
  }

  /** The consensus of a member that is starting. */
  public Consensus join(Loop loop) {
    return new Session(quorum, this, loop);
  }

  /** Returns an action that puts this member's log back as it is now. */
  public Runnable backUp() {
    long oldFirst = first;
    long oldLast = last;
    return () -> {
      first = oldFirst;
      last = oldLast;
    };
  }

  public void wipe() {
    first = 0;
    last = -1;
    restored = false;
  }

  /** An operator says that all the members' disks are older copies. */
  public void markRestored() {
    restored = true;
  }

  String address() {
    return machine.address();
  }

  void take(Session started) {
    session = started;
  }

  boolean isTakenBy(Session other) {
    return other.equals(session);
  }

  Session session() {
    return Objects.requireNonNull(session);
  }

  boolean listens(long nowMs) {
    return session != null && machine.isRunning() && nowMs >= deafUntil;
  }

  boolean canLead(long end) {
    return last == end && session().canGoOn();
  }

  /** Whether the other member can catch up from this one's log. */
  boolean canFeed(Seat other) {
    return other.last + 1 >= first && other.session().canGoOn();
  }
}
