package winnow.consensus.pace;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.consensus.pace.Rehearsal.Estimate;
import winnow.model.message.Cost;
import winnow.model.message.Dispensable;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Slowness;
import winnow.runtime.Unavailable;

/**
 * Has a leader hand over when it commits nothing, or far more slowly than a follower could. It does
 * not ask why: the cause may be its disk, its link or its cores.
 *
 * <p>A leader whose entries keep waiting has its followers run a {@link Rehearsal}. Where all are
 * slow, they do no better, and the lead stays. But a load can also slow whoever leads, while the
 * followers seem quick. So a successor that has been slow from the start stays, unless it is far
 * slower than its predecessor was. One that proves quick names its predecessor as the slow one.
 */
public final class LeaderPace {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderPace.class);
  private static final long PERIOD_MS = 500;
  private static final long PULSE_MS = 50;
  private static final Slowness.Standard STANDARD = new Slowness.Standard(100, 5, 5);

  /** So rehearsals take little of links that are all too thin. */
  private static final int REST_PER_REHEARSAL = 3;

  /** A term that begins so soon after a complaint is taken for its result. */
  private static final long SUCCESSION_MS = 10_000;

  /** A successor that is never late for so long has shown that the load was not the cause. */
  private static final long PROOF_MS = 10_000;

  /** For so long into its term, a successor goes by what its predecessor said. */
  private static final long MEMORY_MS = 300_000;

  /** This member's part in the log. Its methods may throw Unavailable. */
  public interface Seat {
    /** The term in which it leads, even if it has committed nothing yet; otherwise 0. */
    long leadsInTerm();

    /** Whether it has committed an entry of the term in which it leads. */
    boolean hasCommittedInTerm();

    boolean mayVote();

    /** The entries that it takes as a follower, until each is fsynced. */
    WorkQueue saves();

    /** In a fiber: gives up the lead, if possible to one of these followers. */
    void handOver(Set<String> quick);

    /** Says which member gave up the lead and has proved to be the slow one, if any. */
    void blame(OptionalInt position);
  }

  /**
   * The leader says how long so many bytes wait, and asks how long they would with the callee.
   *
   * @param leader its position among the members
   */
  @Dispensable
  @RequestId(value = 0xa45c07e9d3b1f862L, cost = Cost.PROMPT)
  record Complaint(int leader, long waitMs, long bytes) implements Request<Estimate> {}

  /** What this member knows of a term that it leads. */
  private final class Term {
    final long number;
    final long beganMs = loop.millis();
    final WorkQueue commits = new WorkQueue(loop::millis);
    final Slowness slowness = new Slowness(STANDARD);
    @Nullable Complaint predecessor = beganMs - complaintAtMs < SUCCESSION_MS ? complaint : null;
    long lastLateMs = beganMs;
    long restsUntilMs = beganMs;
    boolean provedQuick;

    Term(long number) {
      this.number = number;
    }
  }

  private final Loop loop;
  private final Network network;
  private final Supplier<List<String>> members;
  private final String self;
  private final Seat seat;
  private final Rehearsal rehearsal;

  /** One for each recent period, so that a stall of every disk is not blamed on the leader's. */
  private final Deque<Long> savingMs = new ArrayDeque<>();

  private final WorkQueue pulses;

  /** How long a request lately waits for this member's loop, before it can become an entry. */
  private long loopWaitMs;

  private @Nullable Term term;
  private @Nullable Complaint complaint;
  private long complaintAtMs;

  public LeaderPace(
      Loop loop, Network network, String self, Supplier<List<String>> members, Seat seat) {
    this.loop = loop;
    this.network = network;
    this.members = members;
    this.self = self;
    this.seat = seat;
    pulses = new WorkQueue(loop::millis);

    rehearsal =
        new Rehearsal(
            loop,
            network,
            () -> members.get().size(),
            seat::mayVote,
            () -> savingMs.stream().reduce(0L, Math::max));
  }

  public void start() {
    rehearsal.serve();
    network.serve(Complaint.class, this::rehearse);
    loop.execute(this::pulse);
    loop.repeat(PERIOD_MS, this::timeSaves);
    loop.repeat(PERIOD_MS, this::judgeTerm);
  }

  /** The leader has appended an entry. */
  public void appended(long inTerm, long bytes) {
    termNumbered(inTerm).commits.begin(bytes);
  }

  /** The oldest waiting entry of that term has committed. */
  public void committed(long inTerm) {
    if (term != null && term.number == inTerm) {
      term.commits.end();
    }
  }

  private Term termNumbered(long number) {
    if (term == null || term.number != number) {
      term = new Term(number);
    }
    return term;
  }

  private void pulse() {
    pulses.end();
    pulses.begin(0);
    loop.after(PULSE_MS, this::pulse);
  }

  private void timeSaves() {
    loopWaitMs = pulses.endPeriod().map(wait -> Math.max(0, wait.millis() - PULSE_MS)).orElse(0L);
    savingMs.addLast(loopWaitMs + seat.saves().endPeriod().map(WorkQueue.Wait::millis).orElse(0L));
    if (savingMs.size() > STANDARD.lateInARow() + 1) {
      savingMs.removeFirst();
    }
  }

  private Estimate rehearse(Complaint heard) {
    List<String> all = members.get();
    if (heard.leader() >= all.size() || !all.contains(self)) {
      throw new Unavailable("the caller has another list of members");
    }
    remember(heard);
    String leader = all.get(heard.leader());
    return rehearsal.run(
        others().stream().filter(member -> !member.equals(leader)).toList(), heard.bytes());
  }

  private List<String> others() {
    return members.get().stream().filter(member -> !member.equals(self)).toList();
  }

  private int ownPosition() {
    return members.get().indexOf(self);
  }

  private void remember(Complaint newest) {
    complaint = newest;
    complaintAtMs = loop.millis();
  }

  /** In a fiber. */
  private void judgeTerm() {
    long number = seat.leadsInTerm();
    if (number == 0) {
      seat.blame(OptionalInt.empty());
      return;
    }
    Term led = termNumbered(number);
    Optional<WorkQueue.Wait> usual =
        seat.hasCommittedInTerm()
            ? led.commits
                .endPeriod()
                .map(wait -> new WorkQueue.Wait(loopWaitMs + wait.millis(), wait.bytes()))
            : Optional.of(new WorkQueue.Wait(loop.millis() - led.beganMs, 0));
    usual.ifPresent(wait -> led.slowness.took(wait.millis()));
    weighPredecessor(led, usual.filter(wait -> STANDARD.isLate(wait.millis())).isPresent());
    if (usual.isPresent()
        && led.slowness.isSuspect()
        && loop.millis() >= led.restsUntilMs
        && mayBeAtFault(led)) {
      compareWithFollowers(led, usual.get().bytes());
    }
  }

  private void weighPredecessor(Term led, boolean late) {
    long nowMs = loop.millis();
    if (late) {
      led.lastLateMs = nowMs;
    }
    led.provedQuick |= nowMs - led.lastLateMs >= PROOF_MS;
    if (nowMs - led.beganMs >= MEMORY_MS) {
      led.predecessor = null;
    }
    seat.blame(
        Stream.ofNullable(led.predecessor)
            .mapToInt(Complaint::leader)
            .filter(position -> led.provedQuick && position != ownPosition())
            .findAny());
  }

  private static boolean mayBeAtFault(Term led) {
    return led.predecessor == null
        || led.provedQuick
        || led.slowness.isFarSlowerThan(led.predecessor.waitMs());
  }

  /** In a fiber. The complaint and its answers are small, so they pass where entries may not. */
  private void compareWithFollowers(Term led, long bytes) {
    Complaint own = new Complaint(ownPosition(), led.slowness.usualMs(), bytes);
    long beganMs = loop.millis();
    Map<String, Estimate> quick =
        Maps.filterValues(
            network.canvass(others(), own, Rehearsal.TIMEOUT_MS + PERIOD_MS),
            estimate -> led.slowness.isFarSlowerThan(estimate.millis()));
    led.restsUntilMs = loop.millis() + REST_PER_REHEARSAL * (loop.millis() - beganMs);
    if (!quick.isEmpty() && seat.leadsInTerm() == led.number) {
      LOG.warn(
          "commits wait {} ms with this member, and would wait {} ms with another, so it gives up the lead; check its disk, network and cores",
          own.waitMs(),
          quick.values().stream().mapToLong(Estimate::millis).min().orElseThrow());
      remember(own);
      seat.handOver(Set.copyOf(quick.keySet()));
    }
  }
}
