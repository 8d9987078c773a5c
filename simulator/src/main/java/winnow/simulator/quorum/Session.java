package winnow.simulator.quorum;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Consensus;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** The quorum as one life of one ledger member sees it. */
final class Session implements Consensus {
  private final Quorum quorum;
  private final Seat seat;
  private final Loop loop;
  private @Nullable Listener listener;
  private long delivered;
  private long known = -1;
  private long wonTerm;
  private long ledTerm;
  private boolean copying;
  private boolean proven;

  Session(Quorum quorum, Seat seat, Loop loop) {
    this.quorum = quorum;
    this.seat = seat;
    this.loop = loop;
  }

  @Override
  public void start(Place saved, Listener newListener) {
    listener = newListener;
    resumeAfter(saved);
    seat.take(this);
  }

  @Override
  public void append(long term, byte[] entry) {
    quorum.append(this, term, entry);
  }

  @Override
  public byte @Nullable [] read(long index) {
    if (index < seat.first || index > seat.last) {
      throw new Unavailable(seat.address() + " does not hold entry " + index);
    }
    return quorum.slot(index).bytes();
  }

  @Override
  public void release(Place saved, long cut) {
    if (quorum.dice().chance(0.7)) {
      seat.first = Math.max(seat.first, Math.min(cut, saved.index()) + 1);
    }
  }

  @Override
  public long firstHeld() {
    return seat.first;
  }

  @Override
  public void handOver() {
    quorum.handOver(this);
  }

  @Override
  public void checkMembers(List<String> wanted) {
    throw new Unavailable("the simulated ledger keeps its members");
  }

  @Override
  public void changeMembers(List<String> wanted) {
    checkMembers(wanted);
  }

  @Override
  public boolean proven() {
    return proven;
  }

  @Override
  public long term() {
    if (!proven) {
      throw new Unavailable(seat.address() + " is not proven");
    }
    return seat.votedIn;
  }

  @Override
  public long epochAbove() {
    return quorum.epochAbove();
  }

  @Override
  public boolean isRestored() {
    return seat.restored;
  }

  @Override
  public void forgetRestore() {
    seat.restored = false;
  }

  Seat seat() {
    return seat;
  }

  long known() {
    return known;
  }

  boolean isCurrent() {
    return seat.isTakenBy(this);
  }

  /** Whether the next entry to deliver is in this member's log, or will be. */
  boolean canGoOn() {
    return !copying && delivered + 1 >= seat.first;
  }

  void elected(long term) {
    wonTerm = term;
  }

  void stepDown(long term) {
    loop.execute(
        () -> {
          if (wonTerm == term) {
            wonTerm = 0;
          }
          stopLeading(term);
        });
  }

  /** Tells the member that the log is committed through this index. */
  void learn(long index) {
    if (index > known) {
      known = index;
      loop.execute(this::deliver);
    }
  }

  void copyState(String address) {
    if (!copying) {
      copying = true;
      loop.execute(
          () -> {
            stopLeading(ledTerm);
            Promise<Place> copied = listener().copyState(address);
            copied.whenDone(
                () -> {
                  copying = false;
                  if (copied.succeeded()) {
                    resumeAfter(copied.await());
                  }
                });
          });
    }
  }

  private void resumeAfter(Place place) {
    delivered = place.index();
    known = -1;
    seat.applied = Math.max(seat.applied, delivered);
    if (delivered > seat.last) {
      seat.first = delivered + 1;
      seat.last = delivered;
    }
  }

  private void deliver() {
    while (!copying && delivered < known) {
      Quorum.Slot slot = quorum.slot(++delivered);
      seat.applied = Math.max(seat.applied, delivered);
      if (slot.term() > ledTerm) {
        stopLeading(ledTerm);
      }
      if (slot.bytes() != null) {
        listener().committed(new Place(slot.term(), delivered), slot.bytes());
      } else if (slot.term() == wonTerm) {
        ledTerm = wonTerm;
        listener().leading(ledTerm);
      }
    }
    proven |= !copying;
  }

  private void stopLeading(long term) {
    if (ledTerm != 0 && ledTerm == term) {
      ledTerm = 0;
      listener().following();
    }
  }

  private Listener listener() {
    return Objects.requireNonNull(listener);
  }
}
