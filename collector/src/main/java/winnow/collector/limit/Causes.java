package winnow.collector.limit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.collector.index.DueGroups;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.message.LimitCalls.Terms;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * The commits that made some objects into candidates.
 *
 * @param byCommit those of the objects that are due candidates of a commit. One may be of several
 * @param partitions where each of those commits may have candidates, as far as that is known
 * @param lastUse the newest use of any of the objects
 * @param anyReclaimed whether any of the objects has gone
 */
public record Causes(
    NavigableMap<Long, IdSet> byCommit,
    Map<Long, int[]> partitions,
    long lastUse,
    boolean anyReclaimed) {
  @RequestId(0x9e4ab8657f9059e3L)
  record Classify(int partition, Viewpoint view, IdSet ids) implements Request<Classified> {}

  record Classified(List<Cause> causes, long lastUse, boolean anyReclaimed) {}

  /** {@code partitions} is empty if the copy does not know them. */
  record Cause(long commit, IdSet ids, int[] partitions) {}

  @RequestId(0x1f3eadf78d4e39d6L)
  record GetCandidates(int partition, long position, IdSet commits)
      implements Request<Candidates> {}

  record Candidates(List<DueGroups.Group> groups) {}

  public static void serve(Replica replica, Index index, CommitPartitions commits) {
    replica
        .network()
        .serve(
            Classify.class,
            replica.partition(),
            request -> classify(replica, index, commits, request));
    replica
        .network()
        .serve(
            GetCandidates.class,
            replica.partition(),
            request -> {
              replica.awaitPosition(request.position());
              List<DueGroups.Group> groups = new ArrayList<>();
              index
                  .queue()
                  .dueFor(request.commits())
                  .forEach(
                      (commit, ids) ->
                          groups.add(
                              new DueGroups.Group(
                                  commit, ids.without(replica.reclaimed().among(ids)))));
              return new Candidates(groups);
            });
    Neighbours.serve(replica, index);
  }

  /** In a fiber. */
  public static Causes of(IdSet ids, SearchContext context) {
    NavigableMap<Long, IdSet> byCommit = new TreeMap<>();
    Map<Long, int[]> partitions = new TreeMap<>();
    long lastUse = 0;
    boolean anyReclaimed = false;
    for (IdSet rest = ids.copy(); !rest.isEmpty(); ) {
      IdSet chunk = rest.take(context.limits().condemnIds());
      for (Classified reply :
          context
              .copies()
              .askEach(
                  chunk, context.view(), (to, share) -> new Classify(to, context.view(), share))) {
        for (Cause cause : reply.causes()) {
          byCommit.computeIfAbsent(cause.commit(), _ -> new IdSet()).addAll(cause.ids());
          if (cause.partitions().length > 0) {
            partitions.put(cause.commit(), cause.partitions());
          }
        }
        lastUse = Math.max(lastUse, reply.lastUse());
        anyReclaimed |= reply.anyReclaimed();
      }
    }
    return new Causes(byCommit, partitions, lastUse, anyReclaimed);
  }

  /** The causes of the objects of both. */
  Causes and(Causes other) {
    NavigableMap<Long, IdSet> all = new TreeMap<>();
    Map<Long, int[]> touched = new TreeMap<>();
    for (Causes each : List.of(this, other)) {
      each.byCommit.forEach(
          (commit, ids) -> all.computeIfAbsent(commit, _ -> new IdSet()).addAll(ids));
      touched.putAll(each.partitions);
    }
    return new Causes(
        all, touched, Math.max(lastUse, other.lastUse), anyReclaimed || other.anyReclaimed);
  }

  /** In a fiber: the due candidates of some of the commits, wherever they are. */
  NavigableMap<Long, IdSet> candidatesOf(IdSet commits, SearchContext context) {
    Map<Integer, IdSet> questions = new TreeMap<>();
    IdSet unplaced = commits.copy();
    partitions.forEach(
        (commit, touched) -> {
          if (unplaced.remove(commit)) {
            Arrays.stream(touched)
                .forEach(to -> questions.computeIfAbsent(to, _ -> new IdSet()).add(commit));
          }
        });
    if (!unplaced.isEmpty()) {
      context.replica().counters().get("counts_of_all_partitions").increment();
      IntStream.range(0, context.replica().partitions())
          .forEach(to -> questions.computeIfAbsent(to, _ -> new IdSet()).addAll(unplaced));
    }
    List<Promise<Candidates>> replies = new ArrayList<>();
    Viewpoint view = context.view();
    questions.forEach(
        (to, asked) ->
            replies.add(context.copies().ask(new GetCandidates(to, view.position(), asked), view)));
    NavigableMap<Long, IdSet> found = new TreeMap<>();
    for (Candidates reply : Promise.awaitAll(replies)) {
      reply
          .groups()
          .forEach(
              group -> found.computeIfAbsent(group.commit(), _ -> new IdSet()).addAll(group.ids()));
    }
    return found;
  }

  /** The objects in groups: one for each commit, and one for each object that has none. */
  public List<IdSet> divide(IdSet ids) {
    List<IdSet> groups = new ArrayList<>();
    IdSet rest = ids.copy();
    for (IdSet group : byCommit.values()) {
      groups.add(group.and(rest));
      rest.removeAll(group);
    }
    groups.removeIf(IdSet::isEmpty);
    rest.forEach(id -> groups.add(IdSet.of(id)));
    return groups;
  }

  /**
   * Whether one of the commits is asked about or approved, or one of the members is a question's
   * top. Such a sweep must leave no orphan to the release, which passes on no commit.
   */
  public boolean concernTheOperator(Terms terms, IdSet members) {
    return Arrays.stream(terms.approved()).anyMatch(byCommit::containsKey)
        || terms.questions().stream()
            .anyMatch(it -> byCommit.containsKey(it.commit()) || it.tops().intersects(members));
  }

  /** 0 if there is none. */
  public long newest() {
    return byCommit.isEmpty() ? 0 : byCommit.lastKey();
  }

  public IdSet commits() {
    IdSet commits = new IdSet();
    byCommit.keySet().forEach(commits::add);
    return commits;
  }

  /**
   * The commit under which an operator approves the objects: the newest of those with the most
   * candidates among them, or else their last use.
   *
   * @throws Unavailable if another sweep has taken some since they were counted
   */
  public long main() {
    if (anyReclaimed) {
      throw new Unavailable("another sweep has reclaimed objects that this one has counted");
    }
    return byCommit.descendingMap().entrySet().stream()
        .max(Comparator.comparingLong(group -> group.getValue().size()))
        .map(Map.Entry::getKey)
        .orElse(lastUse);
  }

  private static Classified classify(
      Replica replica, Index index, CommitPartitions known, Classify request) {
    Reading reading = new Reading(replica, index, request.view());
    IdSet present = new IdSet();
    long forgottenThrough = 0;
    IdSet commits = new IdSet();
    long lastUse = 0;
    for (long id : request.ids().toArray()) {
      Row row = reading.findIfAnalysed(id);
      if (row != null) {
        present.add(id);
        lastUse = Math.max(lastUse, row.used());
        LongStream.of(row.lost(), row.drop().commit(), row.drop().forgottenThrough())
            .filter(commit -> commit != 0 && commit <= request.view().horizon())
            .forEach(commits::add);
        forgottenThrough = Math.max(forgottenThrough, row.drop().forgottenThrough());
      }
    }
    // A row remembers only its last drops, and may be a candidate of any commit before those.
    commits.addAll(
        index.queue().dueCommitsOf(present, Math.min(forgottenThrough, request.view().horizon())));
    List<Cause> groups = new ArrayList<>();
    index
        .queue()
        .dueFor(commits)
        .forEach(
            (commit, due) -> groups.add(new Cause(commit, due.and(present), known.of(commit))));
    groups.removeIf(group -> group.ids().isEmpty());
    return new Classified(groups, lastUse, present.size() < request.ids().size());
  }
}
