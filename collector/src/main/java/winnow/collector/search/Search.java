package winnow.collector.search;

import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import winnow.collector.index.CollectorTuning;
import winnow.collector.search.spread.DistributedWalk;
import winnow.model.IdSet;
import winnow.runtime.Unavailable;

/**
 * One sweep's search for dead objects. It may be as clever as it likes: nothing is reclaimed on its
 * word alone. Every call waits, and throws {@link Unavailable} where something is unknown.
 */
public final class Search {
  /** Once so many of its candidates have met claims, the rest are likely to. */
  private static final int MOST_PARKED = 3;

  private final SearchContext context;
  private final Findings findings = new Findings();

  /** The candidate that {@link #exhaust} is walking up from, and since when. */
  private OptionalLong climbing = OptionalLong.empty();

  private long climbBeganMs;
  private boolean othersLeft;

  public Search(SearchContext context) {
    this.context = context;
  }

  /** The dead set: nothing outside it refers to a member, and none was used after the horizon. */
  public IdSet members() {
    return findings.members;
  }

  /** No member's window ended before this TID's, or will. */
  public long due() {
    return Math.min(findings.due, context.view().horizon());
  }

  /**
   * Leaves out of some members what hangs from an object of another age than most tops, unless that
   * is all of them. Only those that it returns may be condemned, since {@link #due} is then theirs.
   *
   * @param members no other member refers to any of them
   * @param ageMs for how long a TID has been due
   */
  public IdSet ofOneAge(IdSet members, LongUnaryOperator ageMs) {
    IdSet others = findings.tops.ofOtherAges(members, ageMs, context);
    if (others.isEmpty()) {
      return members;
    }
    IdSet alike = members.without(new Descent(context).within(members, others));
    if (alike.isEmpty()) {
      return members;
    }
    findings.due = findings.tops.earliestDueAmong(alike).orElse(findings.due);
    return alike;
  }

  /** The members that have ever been a commit's candidate. */
  public IdSet queuedMembers() {
    return findings.queued.and(findings.members);
  }

  /** The newest use among a sample of the objects, or 0. */
  public static long lastUse(SearchContext context, IdSet ids) {
    return context.sketch(ids.copy().take(context.limits().sweepCandidates())).stream()
        .mapToLong(SearchCalls.Sketch::used)
        .max()
        .orElse(0);
  }

  /**
   * From now on it does not leave to a later sweep what it could find with more work.
   *
   * @param isShownReachable spares it long climbs. It may wait, and false proves nothing
   */
  public void beginCounting(LongPredicate isShownReachable) {
    findings.counted = true;
    findings.isShownReachable = isShownReachable;
  }

  /** From now on it does not lower the long path of a candidate that is shown to be reachable. */
  public void skipReachable() {
    findings.skipsReachable = true;
  }

  /**
   * From now on it is not decided if it must leave out a referent for an older sweep's claim.
   *
   * @param doubtsClaims whether it first spends a walk on deciding that referent alone
   */
  public void yieldToOlderSweeps(boolean doubtsClaims) {
    findings.doubtsClaims = doubtsClaims;
    findings.yields = true;
  }

  /** The candidates that it has skipped for that. They are not settled. */
  public IdSet skipped() {
    return findings.reachable.without(findings.members);
  }

  /**
   * After a count: the members' referents that are not members, less some that the root refers to.
   * Workers report only so many, so the members of a spread search are read again.
   */
  public IdSet survivors() {
    IdSet referents =
        findings.spread.isEmpty()
            ? findings.notTaken
            : new Descent(context).referentsOf(findings.members);
    return referents.without(findings.members);
  }

  /** Whether a bounded search has left some of the members' referents undecided. */
  public boolean hasLeftOut() {
    return !findings.leftOut.without(findings.members).isEmpty();
  }

  /** Whether a bounded search has stopped at shared referents that lie too deep to decide. */
  public boolean isTangled() {
    return findings.tangled;
  }

  /** The last use that has kept something which may otherwise die with the members, or 0. */
  public long referentUsedAt() {
    return findings.referentUsedAt;
  }

  /** Candidates that were kept because they were used lately. Each must be named in a Suspect. */
  public IdSet suspects() {
    return findings.suspects;
  }

  /** Confirms candidates with bounded work, and returns those that need more. */
  public IdSet confirm(IdSet candidates) {
    return Confirm.candidates(context, findings, candidates);
  }

  /**
   * Confirms and extends with any amount of work, and returns the candidates that must wait, for an
   * older sweep or a missing row. Each is extended before the next is tried, which may well be
   * among what it adds.
   */
  public IdSet exhaust(IdSet candidates) {
    IdSet waiting = new IdSet();
    int parked = 0;
    for (long candidate : candidates.toArray()) {
      UnboundedConfirm.Verdict verdict =
          parked < MOST_PARKED && !othersLeft ? climb(candidate) : UnboundedConfirm.Verdict.PARKED;
      parked += verdict == UnboundedConfirm.Verdict.PARKED ? 1 : 0;
      if (verdict == UnboundedConfirm.Verdict.PARKED
          || verdict == UnboundedConfirm.Verdict.UNKNOWN) {
        waiting.add(candidate);
      } else if (verdict == UnboundedConfirm.Verdict.REACHABLE) {
        findings.reachable.add(candidate);
      } else if (!extend(Extend.UNBOUNDED)) {
        throw new Unavailable("an older sweep is extending the same set");
      }
    }
    return waiting.without(findings.members);
  }

  /**
   * Finds all that is dead at and below the candidates. Returns false if some remain undecided: in
   * a quick sweep for want of rows or rounds, and in a thorough one because they must wait.
   */
  public boolean decide(IdSet candidates) {
    CollectorTuning limits = context.limits();
    if (!context.view().background()) {
      return candidates.size() <= limits.quickRows()
          && confirmInBatches(candidates).isEmpty()
          && extend(limits.quickRows())
          && !hasLeftOut();
    }
    IdSet undecided = confirmInBatches(candidates);
    return extend(Extend.UNBOUNDED) && exhaust(undecided).isEmpty();
  }

  /**
   * Adds what dies with the members. Returns false if that takes more than {@code mostRows}, or
   * meets a claim.
   */
  public boolean extend(long mostRows) {
    return Extend.run(context, findings, mostRows);
  }

  /**
   * The view under which the members must be condemned. Marks that were taken over from an earlier
   * sweep know nothing of later commits, so whatever those used must count as in use.
   */
  public SearchContext scoutForMembers() {
    long horizon = context.view().horizon();
    for (DistributedWalk flood : findings.spread) {
      horizon = Math.min(horizon, flood.since());
    }
    return context.with(context.view().withHorizon(horizon));
  }

  /**
   * Lets younger sweeps walk where this one did. Claims that this misses run out by themselves.
   *
   * @param interrupted whether the next attempt should go on from this one's marks
   */
  public void end(boolean interrupted) {
    boolean keepMarks = interrupted && context.wanted().getAsBoolean();
    findings.spread.forEach(flood -> flood.dismiss(keepMarks));
    for (int partition : findings.claimedIn) {
      context.copies().tellAll(new SearchCalls.Forget(partition, context.sweep()));
    }
  }

  /**
   * The candidate whose long walk the others are waiting for, if there is one. Those that are
   * counted together for the sweep limit have to wait. It may be called at any time.
   */
  public OptionalLong longClimb() {
    long climbedMs = context.replica().loop().millis() - climbBeganMs;
    boolean isLong = climbedMs > context.limits().sweeping().quickTimeoutMs() / 2;
    return isLong && !findings.counted ? climbing : OptionalLong.empty();
  }

  /**
   * Has {@link #exhaust} end after its present candidate. Returns false if it was told so before.
   */
  public boolean leaveOthers() {
    boolean first = !othersLeft;
    othersLeft = true;
    return first;
  }

  private UnboundedConfirm.Verdict climb(long candidate) {
    climbing = OptionalLong.of(candidate);
    climbBeganMs = context.replica().loop().millis();
    UnboundedConfirm.Verdict verdict = UnboundedConfirm.candidate(context, findings, candidate);
    climbing = OptionalLong.empty();
    return verdict;
  }

  private IdSet confirmInBatches(IdSet candidates) {
    IdSet undecided = new IdSet();
    for (IdSet rest = candidates.copy(); !rest.isEmpty(); ) {
      context.checkStillWanted();
      undecided.addAll(confirm(rest.take(context.limits().sweepCandidates())));
    }
    return undecided.without(findings.members);
  }
}
