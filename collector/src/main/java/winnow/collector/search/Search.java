package winnow.collector.search;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import winnow.collector.index.CollectorTuning;
import winnow.collector.search.spread.DistributedWalk;
import winnow.model.IdSet;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * A search for dead objects: a sweep's in the trash, or the judge's among the living. It may be as
 * clever as it likes: nothing is reclaimed on its word alone. Every call waits, and throws {@link
 * Unavailable} where something is unknown.
 */
public final class Search {
  /** Once so many of its candidates have met claims, the rest are likely to. */
  private static final int MOST_PARKED = 3;

  /** A random choice among millions is made among about so many. */
  private static final int LEAST_CHOICE = 4_096;

  /** Climbs from up to so many times a sample's objects cost less than floods on the workers. */
  private static final int CLIMBS_A_SAMPLE = 4;

  /**
   * What {@link #decideSome} has left.
   *
   * @param deadEach how many dead objects it found for each of the sample, on average
   */
  public record Sample(IdSet undecided, long deadEach) {}

  private final SearchContext context;
  private final Findings findings = new Findings();

  /** The candidate that {@link #exhaust} is walking up from, and since when. */
  private OptionalLong climbing = OptionalLong.empty();

  private long climbBeganMs;
  private boolean othersLeft;

  public Search(SearchContext context) {
    this.context = context;
  }

  /**
   * For the judge.
   *
   * @param dead the members of earlier searches, whose referents have been seen to
   * @param pieces stands for the pieces that its lens shows. It adopts only walks made with the
   *     same
   */
  public Search(SearchContext context, IdSet dead, long pieces) {
    this(context);
    findings.pieces = pieces;
    findings.members.addAll(dead);
  }

  /** The dead set: nothing outside it refers to a member, and none was used after the horizon. */
  public IdSet members() {
    return findings.members;
  }

  /** No member's window ended before this TID's, or will. */
  public long due() {
    return Math.min(findings.due, context.view().horizon());
  }

  /** The objects, lowest first. */
  public static List<Long> byRank(SearchContext context, IdSet ids) {
    return context.sketch(ids).stream()
        .sorted(Comparator.comparing(SearchCalls.Sketch::rank))
        .map(SearchCalls.Sketch::id)
        .toList();
  }

  /** The newest use among a sample of the objects, or 0. */
  public static long lastUse(SearchContext context, IdSet ids) {
    return context.sketch(ids.copy().take(context.limits().sweepCandidates())).stream()
        .mapToLong(SearchCalls.Sketch::used)
        .max()
        .orElse(0);
  }

  /**
   * For the judge: includes every object that it sees, that is no member, and that may rest on one.
   */
  public IdSet border() {
    return findings.border.without(findings.members);
  }

  /**
   * For the judge: more of the border, which is so likely to be unseated that it needs no check.
   */
  public IdSet unseated() {
    return findings.unseated.without(findings.members);
  }

  /** About how many objects it has found, or is looking at. It may be called at any time. */
  public long progress() {
    return Math.max(findings.members.size(), findings.walked);
  }

  /** These objects and all that they reach, as far as the lens shows them. */
  public IdSet reach(IdSet from) {
    PartitionedWalk flood = new PartitionedWalk(context, SearchCalls.Along.REACHED, findings);
    flood.run(from, SearchCalls.Followed::next);
    return flood.visited();
  }

  /**
   * Takes the orphans that hang from a top for its members, without reading them. Older orphans may
   * refer to those.
   */
  public void takeGroup(long commit, long top) {
    List<Promise<Boolean>> shares = new ArrayList<>();
    for (int partition = 0; partition < context.replica().partitions(); partition++) {
      int to = partition;
      shares.add(context.replica().loop().fork(() -> takeGroup(to, commit, top)));
    }
    Promise.awaitAll(shares);
    findings.due = commit;
  }

  private boolean takeGroup(int partition, long commit, long top) {
    for (long from = 0; from >= 0; ) {
      var request = new SearchCalls.GetGroup(partition, context.view(), commit, top, from);
      SearchCalls.Group page = context.copies().ask(request, context.view()).await();
      findings.members.addAll(page.ids());
      page.searched().forEach(copy -> context.copies().noteAsked(partition, copy));
      from = page.next();
    }
    return true;
  }

  /** Whether a bounded search has left some of the members' referents undecided. */
  public boolean hasLeftOut() {
    return !findings.leftOut.without(findings.members).isEmpty();
  }

  /** Whether a bounded search has stopped at shared referents that lie too deep to decide. */
  public boolean isTangled() {
    return findings.tangled;
  }

  /** Candidates that were kept because they were used lately. Each must be named in a Suspect. */
  public IdSet suspects() {
    return findings.suspects;
  }

  /** Candidates that wait for an operator. They are not settled. */
  public IdSet waiting() {
    return findings.waiting;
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
    for (IdSet rest = candidates.copy(); !rest.isEmpty(); ) {
      if (!climbFrom(confirmInBatches(rest.take(limits.sweepCandidates())))) {
        return false;
      }
    }
    return extend(Extend.UNBOUNDED);
  }

  /**
   * For the judge: like {@link #decide}, but with a bounded number of climbs. If the objects need
   * many more, it decides only a sample of them.
   */
  public Sample decideSome(IdSet unseated, int climbs) {
    findings.mostClimbs = (long) CLIMBS_A_SAMPLE * climbs;
    IdSet rest = unseated.copy();
    if (rest.size() > findings.mostClimbs && rest.size() <= context.limits().sweepCandidates()) {
      rest = confirmInBatches(rest);
    }
    IdSet sample =
        rest.size() > findings.mostClimbs
            ? takeAtRandom(rest, climbs)
            : rest.take(Integer.MAX_VALUE);
    long before = findings.members.size();
    if (!decide(sample)) {
      throw new Unavailable("the judge's search met an object with no index row");
    }
    long found = sample.intersects(findings.members) ? findings.members.size() - before : 0;
    return new Sample(rest.without(findings.members), Math.ceilDiv(found, climbs));
  }

  /** For the judge: adds the dead that a {@link Fall} finds within about so many rows. */
  public void fall(IdSet unseated, long mostRows) {
    Fall.run(context, findings, SearchCalls.Along.RESTING, unseated, mostRows);
  }

  /**
   * Deep candidates mostly hang from the same long path. Once a climb has lowered that, the others
   * lie just below it, and can be confirmed together. So it climbs from one, then from two of those
   * that are left, and so on.
   */
  private boolean climbFrom(IdSet candidates) {
    IdSet undecided = candidates;
    for (int climbs = 1; !undecided.isEmpty(); climbs *= 2) {
      if (!extend(Extend.UNBOUNDED) || !exhaust(takeAtRandom(undecided, climbs)).isEmpty()) {
        return false;
      }
      undecided = confirmInBatches(undecided);
    }
    return true;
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
    endButForWalks().forEach(flood -> flood.dismiss(keepMarks));
  }

  /** Like {@link #end}, but the workers keep their marks until the caller dismisses each walk. */
  public List<DistributedWalk> endButForWalks() {
    for (int partition : findings.claimedIn) {
      context.copies().tellAll(new SearchCalls.Forget(partition, context.sweep()));
    }
    return findings.spread;
  }

  /**
   * The candidate whose long walk the others are waiting for, if there is one. It may be called at
   * any time.
   */
  public OptionalLong longClimb() {
    long climbedMs = context.replica().loop().millis() - climbBeganMs;
    boolean isLong = climbedMs > context.limits().sweeping().quickTimeoutMs() / 2;
    return isLong ? climbing : OptionalLong.empty();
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

  /** Ids often ascend along a path, and climbs in that order would all be too short to jump. */
  private static IdSet takeAtRandom(IdSet ids, int count) {
    long[] all = evenlySpaced(ids, Math.max(LEAST_CHOICE, 2L * count)).toArray();
    LongArrays.unstableSort(
        all, (a, b) -> Long.compare(HashCommon.murmurHash3(a), HashCommon.murmurHash3(b)));
    IdSet taken = IdSet.of(Arrays.copyOf(all, Math.min(count, all.length)));
    ids.removeAll(taken);
    return taken;
  }

  /** At least so many of them, or all. */
  private static IdSet evenlySpaced(IdSet ids, long count) {
    long stride = Math.max(1, ids.size() / count);
    IdSet some = new IdSet();
    long[] seen = {0};
    ids.forEach(
        id -> {
          if (seen[0]++ % stride == 0) {
            some.add(id);
          }
        });
    return some;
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
