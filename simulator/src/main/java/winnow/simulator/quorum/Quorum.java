package winnow.simulator.quorum;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.simulator.Dice;
import winnow.simulator.Trace;
import winnow.world.Machine;
import winnow.world.World;

/**
 * Stands in for Raft. It keeps one true log, and takes every liberty that {@link Consensus} allows:
 * it drops tails, leaves followers behind, and lets a deposed leader believe that it still leads.
 *
 * <p>It sends no messages, but it respects crashes, pauses and cut links.
 */
public final class Quorum {
  private static final long TEND_MS = 50;

  /** A log entry. Those without bytes are the protocol's own, and begin a term. */
  record Slot(long term, byte @Nullable [] bytes) {}

  private final World world;
  private final Dice dice;
  private final Trace trace;
  private final Consumer<byte[]> witness;
  private final List<Seat> seats = new ArrayList<>();
  private final List<Slot> log = new ArrayList<>();
  private final ArrayDeque<Slot> tail = new ArrayDeque<>();
  private @Nullable Session leader;
  private long term;
  private long epochAbove;
  private long timeoutAt;
  private long slowestCommitMs = 2;
  private long slowestFollowerMs = 2;
  private boolean committing;

  /** The witness sees each entry at the instant when it commits. */
  public Quorum(World world, Dice dice, Trace trace, Consumer<byte[]> witness) {
    this.world = world;
    this.dice = dice;
    this.trace = trace;
    this.witness = witness;
    world.after(TEND_MS, this::tend);
  }

  public Seat addSeat(Machine machine) {
    Seat seat = new Seat(this, machine);
    seats.add(seat);
    return seat;
  }

  public Optional<String> leader() {
    return Optional.ofNullable(leader).map(session -> session.seat().address());
  }

  /** How many of the entries that the witness saw have been applied by every member. */
  public int appliedByAll() {
    long slowest = seats.stream().mapToLong(seat -> seat.applied).min().orElseThrow();
    return (int) log.stream().limit(slowest + 1).filter(slot -> slot.bytes() != null).count();
  }

  public void setDelays(long slowestCommitMs, long slowestFollowerMs) {
    this.slowestCommitMs = slowestCommitMs;
    this.slowestFollowerMs = slowestFollowerMs;
  }

  /** Holds an election at once. The old leader hears nothing from its peers for so long. */
  public void depose(long unawareMs) {
    if (leader != null) {
      leader.seat().deafUntil = world.millis() + unawareMs;
      endTerm(leader, unawareMs);
      elect();
    }
  }

  /** Has the next leader start a new epoch, as a forced recovery does. */
  public void force(long aboveTid) {
    epochAbove = Math.max(epochAbove + 1, aboveTid);
    depose(0);
  }

  /** Forgets the entries that no member's disk holds any more. The oracle does not forget them. */
  public void loseWhatNoMemberHolds() {
    long last = seats.stream().mapToLong(seat -> seat.last).max().orElseThrow();
    log.subList((int) last + 1, log.size()).clear();
    tail.clear();
    leader = null;
  }

  /** Returns what puts the log back as it is now, for disks that are put back likewise. */
  public Runnable backUp() {
    List<Slot> copy = List.copyOf(log);
    return () -> {
      log.clear();
      log.addAll(copy);
    };
  }

  /** The old leader may win again. */
  void handOver(Session from) {
    if (from.equals(leader)) {
      depose(0);
    }
  }

  long epochAbove() {
    return epochAbove;
  }

  /** The leader applies nothing for so long. It still leads, and its followers go on applying. */
  public void stallLeader(long millis) {
    Objects.requireNonNull(leader).seat().stalledUntil = world.millis() + millis;
  }

  Slot slot(long index) {
    return log.get((int) index);
  }

  Dice dice() {
    return dice;
  }

  void append(Session from, long inTerm, byte[] entry) {
    if (from.equals(leader) && inTerm == term) {
      tail.add(new Slot(term, entry));
      commitSoon();
    }
  }

  private void tend() {
    if (leader != null && leader.isCurrent() && isMajority(inTouchWith(leader.seat()))) {
      timeoutAt = world.millis() + 200 + dice.below(800);
      commitSoon();
      inTouchWith(leader.seat()).forEach(this::update);
    } else if (world.millis() >= timeoutAt) {
      if (leader != null) {
        endTerm(leader, dice.spread(3_000));
      }
      elect();
    }
    world.after(TEND_MS, this::tend);
  }

  private void endTerm(Session old, long unawareMs) {
    long ended = term;
    leader = null;
    world.after(unawareMs, () -> old.stepDown(ended));
  }

  private void elect() {
    List<Seat> candidates =
        seats.stream()
            .filter(seat -> isMajority(inTouchWith(seat)) && seat.canLead(end()))
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    Session winner = dice.among(candidates).session();
    int lost = dice.below(tail.size() + 1);
    for (int i = 0; i < lost; i++) {
      tail.removeLast();
    }
    leader = winner;
    winner.elected(++term);
    inTouchWith(winner.seat()).forEach(voter -> voter.votedIn = term);
    tail.add(new Slot(term, null));
    timeoutAt = world.millis() + 200;
    trace.note(
        () -> winner.seat().address() + " wins term " + term + "; " + lost + " entries are lost");
    commitSoon();
  }

  private void commitSoon() {
    if (!committing && !tail.isEmpty()) {
      committing = true;
      world.after(dice.spread(slowestCommitMs), this::commit);
    }
  }

  private void commit() {
    committing = false;
    if (leader == null || !leader.isCurrent() || tail.isEmpty()) {
      return;
    }
    Seat source = leader.seat();
    List<Seat> holders = inTouchWith(source).stream().filter(source::canFeed).toList();
    if (isMajority(holders)) {
      for (int count = 1 + dice.below(tail.size()); count > 0; count--) {
        Slot slot = tail.remove();
        log.add(slot);
        if (slot.bytes() != null) {
          witness.accept(slot.bytes());
        }
      }
      holders.forEach(this::update);
      commitSoon();
    }
  }

  private void update(Seat seat) {
    Seat source = Objects.requireNonNull(leader).seat();
    Session session = seat.session();
    if (!source.canFeed(seat)) {
      session.copyState(source.address());
    } else if (session.known() < end()) {
      long end = end();
      seat.last = end;
      // Even the leader may apply an entry after its followers have.
      boolean prompt = seat.equals(source) && dice.chance(0.7);
      world.after(
          dice.spread(prompt ? 1 : slowestFollowerMs),
          () -> {
            if (world.millis() >= seat.stalledUntil) {
              session.learn(end);
            }
          });
    }
  }

  private List<Seat> inTouchWith(Seat centre) {
    List<Seat> reached = new ArrayList<>(seats.size());
    for (Seat seat : seats) {
      if (centre.listens(world.millis())
          && seat.listens(world.millis())
          && !world.wires().isCut(centre.address(), seat.address())
          && !world.wires().isCut(seat.address(), centre.address())) {
        reached.add(seat);
      }
    }
    return reached;
  }

  private boolean isMajority(List<Seat> some) {
    return 2 * some.size() > seats.size();
  }

  private long end() {
    return log.size() - 1L;
  }
}
