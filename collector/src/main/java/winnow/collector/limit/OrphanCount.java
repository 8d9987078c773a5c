package winnow.collector.limit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import winnow.collector.index.LastDrop;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.LedgerRecord.AskApproval;
import winnow.model.message.LimitCalls.Question;
import winnow.model.message.LimitCalls.Terms;

/**
 * Counts the orphans of every commit that a sweep is about to take any of, or to settle a detached
 * candidate of. Every call waits, and throws {@link Unfinished} if a quick sweep would take too
 * long or a thorough one must wait.
 *
 * <p>The candidates of one commit lie in many partitions and jobs, so the search is widened to all
 * of them. What the search must keep, for a use or for another commit's orphan, counts too.
 */
public final class OrphanCount {
  /** The count was given up. */
  public static final class Unfinished extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unfinished() {
      super(null, null, false, false);
    }
  }

  /** What the operator has been told of one commit, or is about to be. */
  private record Asked(long objects, IdSet tops) {}

  private final SearchContext context;
  private final Search search;
  private final Terms terms;
  private final Neighbours neighbours;
  private final LongPaths longPaths;

  /** All the candidates of each commit that is counted. An approved commit is not. */
  private final NavigableMap<Long, IdSet> candidatesByCommit = new TreeMap<>();

  private final IdSet commitsMet = new IdSet();

  /** The search's members, and what is detached beside and below them. */
  private IdSet orphans = new IdSet();

  private final Reattached reattached;
  private IdSet undecided = new IdSet();
  private long rowsRead;
  private long roundTrips;

  public OrphanCount(SearchContext context, Search search, Terms terms, LongPaths longPaths) {
    this.longPaths = longPaths;
    this.context = context;
    this.search = search;
    this.terms = terms;
    neighbours = new Neighbours(context, this::spend);
    reattached = new Reattached(neighbours);
  }

  /**
   * Searches from the candidates, then from all others of the commits whose candidates are
   * detached, and so on. Returns how many orphans these commits have together, with those that were
   * linked again before anyone was asked. If {@link EverydayCount} shows after the first search
   * that they are within the limit, it returns that bound, and there are no questions.
   *
   * @param causes of the candidates
   */
  public long run(IdSet candidates, Causes causes) {
    long newestCommit = causes.newest();
    long pathsSince = Math.min(newestCommit, neighbours.position());
    search.beginCounting(id -> longPaths.findSoon(id, pathsSince, neighbours, search.members()));
    searchFrom(candidates);
    OptionalLong bound =
        EverydayCount.bound(context, search, terms, candidates, causes, longPaths.climbed());
    return bound.isPresent() ? bound.getAsLong() : countExactly(candidates, newestCommit);
  }

  /** A quick search may leave some undecided, as it does with no limit. */
  private void searchFrom(IdSet candidates) {
    if (context.view().background()) {
      decide(candidates);
      return;
    }
    undecided = search.confirm(candidates);
    // A thorough sweep takes all of one candidate's set, and spares the rest another count.
    if (!search.extend(context.limits().quickRows())
        || (search.hasLeftOut() && candidates.size() == 1)) {
      throw new Unfinished();
    }
    undecided.removeAll(search.members());
  }

  private long countExactly(IdSet candidates, long newestCommit) {
    if (!context.view().background() && (!undecided.isEmpty() || search.hasLeftOut())) {
      throw new Unfinished();
    }
    search.skipReachable(); // The candidates that it goes on to are other jobs' to settle.
    Reachability first = asOf(context.view().horizon());
    first.countOnlyThrough(newestCommit);
    first.assumeDetached(search.members());
    IdSet detached = first.detachedAmong(candidates);
    // The commit's other candidates may be counted only after these have left the queue.
    detached.addAll(reattached.entriesAmong(candidates.without(detached), search.members()));
    IdSet searched = candidates.copy();
    for (IdSet next = widen(detached, searched);
        !next.isEmpty();
        next = widen(detached, searched)) {
      decide(next);
      searched.addAll(next);
    }
    IdSet members = search.members();
    if (candidatesByCommit.isEmpty()) {
      return members.size(); // There is no commit to ask about.
    }
    long newestMet = candidatesByCommit.lastKey();
    Reachability graph = newestMet <= newestCommit ? first : asOf(context.view().horizon());
    graph.countOnlyThrough(Math.max(newestMet, newestCommit));
    graph.assumeDetached(members);
    searched.addAll(search.survivors());
    IdSet met = new IdSet();
    orphans =
        neighbours.descend(
            searched,
            ids -> {
              met.addAll(ids);
              return graph.detachedAmong(ids.without(members));
            });
    orphans.addAll(members);
    return orphans.size() + countReattached(met.without(orphans));
  }

  /** The candidates that a quick search has left to a thorough one. */
  public IdSet undecided() {
    return undecided;
  }

  /** What the log lacks about the commits that are past the limit, or have been asked about. */
  public List<AskApproval> questions() {
    List<AskApproval> asks = new ArrayList<>();
    NavigableMap<Long, Asked> asked = new TreeMap<>();
    terms
        .questions()
        .forEach(
            question ->
                asked.put(question.commit(), new Asked(question.objects(), question.tops())));
    for (Map.Entry<Long, IdSet> entry : candidatesByCommit.entrySet()) {
      long commit = entry.getKey();
      Optional<Question> standing = terms.standing(commit);
      if (orphans.size() + reattached.size() <= terms.limit() && standing.isEmpty()) {
        continue;
      }
      IdSet own = orphansOf(commit, entry.getValue().and(orphans), asked);
      IdSet tops = entry.getValue().and(own);
      IdSet newTops = tops.without(standing.map(Question::tops).orElseGet(IdSet::new));
      long objects = own.size() + (own.isEmpty() ? 0 : reattached.of(commit));
      boolean isNews =
          standing
              .map(old -> !own.isEmpty() && (!newTops.isEmpty() || old.objects() != own.size()))
              .orElse(objects > terms.limit());
      if (isNews) {
        asks.add(new AskApproval(commit, objects, newTops));
        asked.merge(
            commit,
            new Asked(own.size(), tops),
            (old, now) -> new Asked(now.objects(), old.tops()));
      }
    }
    return asks;
  }

  /** The search's members that these of them reach. */
  public IdSet membersBelow(IdSet tops) {
    return neighbours.descend(tops, ids -> ids.and(search.members()));
  }

  /**
   * The commit under which an operator approves a set that is past the limit, though no commit in
   * it waits: one that is approved already, if there is any. What the sweeps of an approved commit
   * have left to the release has that commit's TID as its due TID.
   */
  public long commitFor(IdSet members) {
    IdSet commits = commitsMet.copy();
    terms.questions().stream()
        .filter(question -> question.tops().intersects(members))
        .forEach(question -> commits.add(question.commit()));
    for (long commit : commits.toArray()) {
      if (terms.approves(commit)) {
        return commit;
      }
    }
    Causes queued = Causes.of(search.queuedMembers().and(members), context);
    if (queued.byCommit().isEmpty() && terms.approves(search.due())) {
      return search.due();
    }
    return (queued.byCommit().isEmpty() ? Causes.of(members, context) : queued).main();
  }

  /** It matters only to a commit that has an orphan left, and no question yet. */
  private long countReattached(IdSet alive) {
    IdSet edge = alive.copy();
    Map<Long, IdSet> unasked = new TreeMap<>();
    for (Map.Entry<Long, IdSet> entry : candidatesByCommit.entrySet()) {
      edge.removeAll(entry.getValue());
      if (entry.getValue().intersects(orphans) && terms.standing(entry.getKey()).isEmpty()) {
        unasked.put(entry.getKey(), entry.getValue());
      }
    }
    if (unasked.isEmpty()) {
      return 0;
    }
    unasked.values().forEach(candidates -> edge.addAll(candidates.and(alive)));
    reattached.count(edge, unasked, orphans);
    return reattached.size();
  }

  /** Returns the candidates that are still to be searched, of the commits that are newly met. */
  private IdSet widen(IdSet detachedCandidates, IdSet searched) {
    IdSet queued = search.queuedMembers();
    queued.addAll(detachedCandidates);
    Causes causes = Causes.of(queued, context);
    IdSet fresh = causes.commits().without(commitsMet);
    commitsMet.addAll(fresh);
    IdSet next = new IdSet();
    causes
        .candidatesOf(fresh.without(IdSet.of(terms.approved())), context)
        .forEach(
            (commit, ids) -> {
              candidatesByCommit.put(commit, ids);
              next.addAll(ids);
            });
    return next.without(search.members()).without(searched);
  }

  /**
   * Leaves out what a later commit has cut off. A commit that has only edited inside a detached set
   * is not asked about what an earlier question covers, unless that has outgrown its count. A new
   * index takes every commit for such an edit.
   */
  private IdSet orphansOf(long commit, IdSet tops, NavigableMap<Long, Asked> asked) {
    boolean isAlone =
        commitsMet.size() == 1
            && orphans.size() == search.members().size()
            && asked.entrySet().stream()
                .allMatch(
                    other ->
                        other.getKey() == commit || !other.getValue().tops().intersects(orphans));
    if (isAlone) {
      return orphans;
    }
    List<Asked> earlier = List.copyOf(asked.headMap(commit).values());
    if (earlier.isEmpty() || mayHaveCutOff(commit, tops)) {
      return orphansBelow(tops, asOf(commit));
    }
    long told =
        earlier.stream()
            .filter(it -> it.tops().intersects(orphans))
            .mapToLong(Asked::objects)
            .sum();
    if (told > 0 && orphans.size() - told > terms.limit()) {
      IdSet all = orphansBelow(tops, asOf(commit));
      if (all.size() - told > terms.limit()) {
        return all;
      }
    }
    Reachability graph = asOf(commit);
    earlier.forEach(it -> graph.assumeReachable(it.tops()));
    return orphansBelow(tops, graph);
  }

  private IdSet orphansBelow(IdSet tops, Reachability graph) {
    return neighbours.descend(tops, ids -> graph.detachedAmong(ids.and(orphans)));
  }

  /** Whether the commit dropped a top from a parent that was reachable, or that is not known. */
  private boolean mayHaveCutOff(long commit, IdSet tops) {
    Reachability before = asOf(commit - 1);
    for (IdSet rest = tops.copy(); !rest.isEmpty(); ) {
      IdSet parents = new IdSet();
      for (Neighbours.Above top : neighbours.above(rest.take(neighbours.batchSize()))) {
        LastDrop drop = top.drop();
        if (drop.commit() >= commit && drop.forgottenThrough() >= commit) {
          return true;
        }
        if (drop.commit() == commit && drop.parent() != LastDrop.NO_PARENT) {
          parents.add(drop.parent());
        }
      }
      if (before.mayHaveReachedAny(parents)) {
        return true;
      }
    }
    return false;
  }

  private Reachability asOf(long commit) {
    return new Reachability(neighbours, commit, longPaths);
  }

  private void decide(IdSet candidates) {
    if (!search.decide(candidates)) {
      throw new Unfinished();
    }
  }

  private void spend(long rows) {
    context.checkStillWanted();
    rowsRead += rows;
    // A job of many commits that is given up is split, and each part costs nearly as much again.
    long mostRoundTrips =
        2 * Reachability.HINT_STEPS
            + context.limits().searching().quickRoundTrips()
            + commitsMet.size();
    if (!context.view().background()
        && (rowsRead > context.limits().quickRows() || ++roundTrips > mostRoundTrips)) {
      throw new Unfinished();
    }
  }
}
