package winnow.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.LedgerRecord;
import winnow.model.log.SweepRecord;
import winnow.model.message.Outcome;
import winnow.model.message.Outcome.Reason;
import winnow.model.message.SweepStep;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Admits sweeps' steps to the log, for one leader's term. Open sets share no member. They outlive
 * the leader, and their seals do not.
 *
 * <pre>
 * (none) -Condemn-> growing -Close-> closed -Seal-> sealed -Execute-> (none)
 *                                    closed <-Unseal, or time and a commit- sealed
 * any -End or the lease-> (none)
 * </pre>
 *
 * A set may be condemned inside its window. It is sealed only once the floor has reached its
 * horizon, and that is what keeps every object through its window.
 *
 * <p>No open set holds a top of a question to the operator that stands. Every referrer of a member
 * must be a member, so that also keeps all that those tops reach.
 *
 * <p>In the same way, no sealed set holds an object that a prepared transaction names. Those are
 * spared before each seal, and a transaction waits for seals before it is prepared.
 */
public final class SweepGate {
  /**
   * An open set, for the status.
   *
   * @param bytes as its coordinator last said, or 0
   * @param ageMs how long it has been both open and due
   */
  public record Listed(OpenSet set, long bytes, long ageMs, boolean sealed) {}

  /** A set as it will be once all that is appended has committed. */
  private static final class Sweep {
    final OpenSet set;
    final long startedAt;
    final BitSet partitions = new BitSet();
    long dueSinceMs;
    long heardAtMs;
    long sealUntilMs;
    boolean holdsUpACommit;
    long bodyBytes;

    Sweep(OpenSet set, long startedAt, long nowMs) {
      this.set = set;
      this.startedAt = startedAt;
      dueSinceMs = nowMs;
    }
  }

  private static final Comparator<Sweep> AGE =
      Comparator.<Sweep>comparingLong(sweep -> sweep.startedAt)
          .thenComparingLong(sweep -> sweep.set.sweep());

  private final Loop loop;
  private final GateLog log;
  private final Map<Long, Sweep> open = new LinkedHashMap<>();

  /** Their sets are not merged: one of 50M ids would hold up every commit while it was copied. */
  private final Set<Sweep> sealed = new LinkedHashSet<>();

  /** Questions that are appended, and that the log's terms may not show yet. */
  private final List<LedgerRecord.AskApproval> asking = new ArrayList<>();

  /** When each End came that had no set. A Condemn that it overtook must not open one. */
  private final Map<Long, Long> endedUnopened = new LinkedHashMap<>();

  private Promise<Boolean> sealChange = new Promise<>();

  /** Takes over the committed sets that outlive the term's first record. */
  public SweepGate(Loop loop, GateLog log, Collection<OpenSet> committed) {
    this.loop = loop;
    this.log = log;
    for (OpenSet set : committed) {
      if (set.horizon() != 0) {
        Sweep sweep = new Sweep(set.copy(), 0, loop.millis());
        set.close()
            .ifPresentOrElse(
                close -> Arrays.stream(close.partitions()).forEach(sweep.partitions::set),
                () -> notePartitions(sweep, set.condemned()));
        renew(sweep);
        open.put(set.sweep(), sweep);
      }
    }
  }

  /** In a fiber. An accepted step, even a renewal, is answered with a TID that has committed. */
  public Outcome step(SweepStep request) {
    Outcome outcome = decide(request);
    if (outcome instanceof Outcome.Accepted) {
      log.awaitCommitted();
    }
    return outcome;
  }

  /** In a fiber: ends the sets that hold any of its tops, and commits the question. */
  public void ask(LedgerRecord.AskApproval question) {
    boolean stands = log.needsApproval(question.size());
    if (stands) {
      holdersOf(question.tops()).forEach(this::end);
    }
    if (stands) {
      asking.add(question);
    }
    log.append(question);
    log.awaitCommitted();
    asking.remove(question);
  }

  /**
   * Whether a commit that writes, links or unlinks it must wait for {@link #sealChange}. A seal
   * that is past its time stands only until a commit asks, and is then lifted.
   */
  public boolean isSealed(long id) {
    for (Sweep sweep : sealed) {
      if (sweep.set.hasMember(id)) {
        sweep.holdsUpACommit = true;
        liftIfOverdue(sweep);
        return sealed.contains(sweep);
      }
    }
    return false;
  }

  /** Completes when some object stops being sealed. */
  public Promise<Boolean> sealChange() {
    return sealChange;
  }

  /** Lifts the seals and ends the sweeps whose time is up. Call it about ten times a second. */
  public void expire() {
    endedUnopened.values().removeIf(atMs -> loop.millis() - atMs >= SweepStep.LEASE_MS);
    for (Sweep sweep : List.copyOf(open.values())) {
      long leaseMs = sweep.set.close().isPresent() ? SweepStep.CLOSED_LEASE_MS : SweepStep.LEASE_MS;
      if (loop.millis() - sweep.heardAtMs >= leaseMs) {
        end(sweep);
      } else {
        liftIfOverdue(sweep);
      }
      if (!isDue(sweep)) {
        sweep.dueSinceMs = loop.millis();
      }
    }
  }

  /** Appends an End for every set. */
  public void endAll() {
    List.copyOf(open.values()).forEach(this::end);
  }

  /** For a notice that ends every set by itself, and for the end of the term. */
  public void forgetAll() {
    List.copyOf(open.values()).forEach(this::forget);
  }

  public List<Listed> list() {
    return open.values().stream()
        .map(
            sweep ->
                new Listed(
                    sweep.set,
                    sweep.bodyBytes,
                    loop.millis() - sweep.dueSinceMs,
                    sealed.contains(sweep)))
        .toList();
  }

  private Outcome decide(SweepStep request) {
    if (!log.mayReclaim()) {
      return refuse(Reason.PAUSED);
    }
    Sweep sweep = open.get(request.sweep());
    if (sweep == null
        && !endedUnopened.containsKey(request.sweep())
        && request.step() instanceof SweepStep.Condemn first) {
      sweep =
          new Sweep(
              new OpenSet(request.sweep(), first.horizon()), first.startedAt(), loop.millis());
    }
    if (sweep == null) {
      if (request.step() instanceof SweepStep.End) {
        endedUnopened.put(request.sweep(), loop.millis());
      }
      return refuse(Reason.ENDED);
    }
    if (isDue(sweep) && log.isFloorInWindow()) {
      return refuse(Reason.PAUSED);
    }
    renew(sweep);
    return switch (request.step()) {
      case SweepStep.Condemn condemn -> condemn(sweep, condemn.ids());
      case SweepStep.Close close -> close(sweep, close);
      case SweepStep.Seal seal -> seal(sweep, seal.after());
      case SweepStep.Unseal _ -> {
        unseal(sweep);
        yield append(sweep, new SweepRecord.Unseal(request.sweep()));
      }
      case SweepStep.Spare spare -> spare(sweep, spare.ids());
      case SweepStep.Execute execute -> execute(sweep, execute);
      case SweepStep.End _ -> end(sweep);
      case SweepStep.Renew(long bytes) -> {
        sweep.bodyBytes = bytes > 0 ? bytes : sweep.bodyBytes;
        yield new Outcome.Accepted(sweep.set.newestRecord());
      }
    };
  }

  private Outcome condemn(Sweep sweep, IdSet asked) {
    OpenSet set = sweep.set;
    if (set.close().isPresent() || set.horizon() <= 0 || set.horizon() > log.newest()) {
      return refuse(Reason.ENDED);
    }
    if (asked.contains(Ids.ROOT)) {
      return refuse(Reason.ROOT);
    }
    if (awaitsApproval(asked)) {
      return refuse(Reason.AWAITS_APPROVAL);
    }
    if (!isDue(sweep) && earlyBytes() + asked.bytes() > log.earlyBytes()) {
      return refuse(Reason.NO_ROOM);
    }
    IdSet ids = asked.without(set.condemned());
    List<Sweep> holders = holdersOf(ids);
    Optional<Sweep> inTheWay = holders.stream().filter(holder -> !yields(holder, sweep)).min(AGE);
    if (inTheWay.isPresent()) {
      return refuse(mayWaitFor(inTheWay.get(), sweep) ? Reason.YOUNGER_HOLDS : Reason.OLDER_HOLDS);
    }
    holders.forEach(holder -> spare(holder, ids));
    open.put(set.sweep(), sweep);
    notePartitions(sweep, ids);
    return append(sweep, new SweepRecord.Condemn(set.sweep(), ids, set.horizon()));
  }

  private boolean awaitsApproval(IdSet ids) {
    return asking.stream().anyMatch(question -> question.tops().intersects(ids))
        || log.awaitsApproval(ids);
  }

  /** Ends those whose coordinator seems to have died before the Close, and returns the others. */
  private List<Sweep> holdersOf(IdSet ids) {
    List<Sweep> holders =
        open.values().stream().filter(other -> !other.set.membersAmong(ids).isEmpty()).toList();
    holders.stream().filter(this::isAbandoned).forEach(this::end);
    return holders.stream().filter(holder -> !isAbandoned(holder)).toList();
  }

  private boolean isAbandoned(Sweep sweep) {
    return sweep.set.close().isEmpty() && loop.millis() - sweep.heardAtMs >= SweepStep.SILENCE_MS;
  }

  /**
   * No orphan waits for a set that falls due after it. That set loses only the ids that they share.
   */
  private boolean yields(Sweep holder, Sweep asker) {
    return !isDue(holder) && holder.set.horizon() > asker.set.horizon();
  }

  /**
   * Waits cannot form a ring: a due sweep waits only for a younger one, and none for an early one.
   */
  private boolean mayWaitFor(Sweep holder, Sweep asker) {
    return isDue(holder) && (!isDue(asker) || AGE.compare(asker, holder) < 0);
  }

  private Outcome close(Sweep sweep, SweepStep.Close close) {
    OpenSet set = sweep.set;
    if (set.condemned().size() != close.objects()) {
      return refuse(Reason.ENDED);
    }
    if (set.close().isPresent()) {
      return new Outcome.Accepted(set.closedAt());
    }
    if (close.limitSetAt() < log.limitSetAt()) {
      return refuse(Reason.AWAITS_APPROVAL);
    }
    sweep.partitions.set(close.handover().owner());
    return append(
        sweep,
        new SweepRecord.Close(
            set.sweep(),
            set.horizon(),
            close.objects(),
            log.dueMs(set.horizon()),
            partitions(sweep),
            close.handover()));
  }

  private Outcome seal(Sweep sweep, long after) {
    Optional<SweepRecord.Close> close = sweep.set.close();
    if (close.isEmpty()) {
      return refuse(Reason.ENDED);
    }
    if (after != sweep.set.newestRecord()) {
      return refuse(Reason.STALE);
    }
    if (sweep.set.horizon() > log.floor()) {
      return refuse(Reason.HORIZON_ABOVE_FLOOR);
    }

    IdSet prepared = log.preparedAmong(sweep.set);
    if (!prepared.isEmpty()) {
      spare(sweep, prepared);
    }
    sweep.sealUntilMs = loop.millis() + SweepStep.SEAL_MS;
    sweep.holdsUpACommit &= sealed.contains(sweep);
    sealed.add(sweep);
    return append(sweep, new SweepRecord.Seal(sweep.set.sweep()));
  }

  private Outcome spare(Sweep sweep, IdSet ids) {
    Outcome spared =
        append(sweep, new SweepRecord.Spare(sweep.set.sweep(), sweep.set.membersAmong(ids)));
    wakeCommits();
    return spared;
  }

  /** The safety rule vouches only for the set that it saw, and only under the seal that it saw. */
  private Outcome execute(Sweep sweep, SweepStep.Execute execute) {
    OpenSet set = sweep.set;
    if (!sealed.contains(sweep)) {
      return refuse(Reason.NOT_SEALED);
    }
    if (execute.evidenceAt() != set.newestRecord()) {
      return refuse(Reason.STALE);
    }
    if (execute.objects() != set.members()) {
      log.raiseAlarm(
          "the ledger stopped a sweep, which deleted nothing: it checked %d objects, and holds %d"
              .formatted(execute.objects(), set.members()));
      return refuse(Reason.PAUSED);
    }
    Outcome executed =
        append(
            sweep,
            new SweepRecord.Execute(
                set.sweep(), set.members(), execute.bytes(), partitions(sweep), true));
    log.reclaimed(set.condemned());
    forget(sweep);
    return executed;
  }

  private Outcome end(Sweep sweep) {
    forget(sweep);
    return append(sweep, new SweepRecord.End(sweep.set.sweep(), partitions(sweep)));
  }

  private void forget(Sweep sweep) {
    unseal(sweep);
    open.remove(sweep.set.sweep());
  }

  /** A seal that holds up nobody stays, for witnesses that are behind the log. */
  private void liftIfOverdue(Sweep sweep) {
    if (sweep.holdsUpACommit && loop.millis() >= sweep.sealUntilMs) {
      unseal(sweep);
    }
  }

  private void unseal(Sweep sweep) {
    if (sealed.remove(sweep)) {
      wakeCommits();
    }
  }

  private void wakeCommits() {
    sealChange.complete(true);
    sealChange = new Promise<>();
  }

  private void renew(Sweep sweep) {
    sweep.heardAtMs = loop.millis();
  }

  private boolean isDue(Sweep sweep) {
    return sweep.set.horizon() <= log.floor();
  }

  private long earlyBytes() {
    return open.values().stream()
        .filter(sweep -> !isDue(sweep))
        .mapToLong(sweep -> sweep.set.condemned().bytes())
        .sum();
  }

  private void notePartitions(Sweep sweep, IdSet ids) {
    int partitions = log.partitions();
    ids.forEachBlock(id -> sweep.partitions.set(Ids.partition(id, partitions)));
  }

  private static int[] partitions(Sweep sweep) {
    return sweep.partitions.stream().toArray();
  }

  private Outcome append(Sweep sweep, SweepRecord record) {
    long tid = log.append(record);
    sweep.set.apply(tid, record);
    return new Outcome.Accepted(tid);
  }

  private static Outcome refuse(Reason reason) {
    return new Outcome.Refused(reason);
  }
}
