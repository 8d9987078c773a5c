package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.past.Dates;
import winnow.collector.search.SearchContext;
import winnow.model.Ids;
import winnow.model.log.JudgeRecord.Pin;

/** Goes through an agenda in order, and keeps what it has decided. */
final class Pass {
  /** What a pass takes the commits outside its agenda to have done. */
  interface Premise {
    Premise NOTHING = (_, _) -> null;

    /** Null if no commit of the batch before this one has changed the object. */
    @Nullable Standing before(long tid, long id);
  }

  /** Of the commits that link an object later in the batch, so many are tried as its paste. */
  private static final int PASTES_TRIED = 4;

  private static final int BRIEF_PARTS = 16;

  private final SearchContext context;
  private final BatchRows rows;
  private final Agenda agenda;
  private final Premise premise;
  private final SearchMemory.Share memory;
  private final boolean mayPin;
  private final Long2ObjectMap<Standing> changed = new Long2ObjectLinkedOpenHashMap<>(4);
  private List<Pin> pins;
  private long changedAgain;

  Pass(
      SearchContext context,
      BatchRows rows,
      Agenda agenda,
      Premise premise,
      List<Pin> pins,
      SearchMemory.Share memory,
      boolean mayPin) {
    this.mayPin = mayPin;
    this.context = context;
    this.rows = rows;
    this.agenda = agenda;
    this.premise = premise;
    this.pins = pins;
    this.memory = memory;
  }

  Long2ObjectMap<Standing> changed() {
    return changed;
  }

  /** How often a commit has changed an object that an earlier one of this pass had changed. */
  long changedAgain() {
    return changedAgain;
  }

  List<Pin> pins() {
    return pins;
  }

  /** The next commit, if it is at or before a TID; otherwise 0. */
  long next(long through) {
    var commits = agenda.commitsThrough(through);
    return commits.isEmpty() ? 0 : commits.firstKey();
  }

  /** In a fiber. If it throws {@link TooLarge}, nothing of the commit has been decided. */
  SmallCommit judgeNext() {
    return judgeNext(1);
  }

  /** The same, for a commit whose rehearsal has used up its share of rows and round trips. */
  SmallCommit judgeNextBriefly() {
    return judgeNext(BRIEF_PARTS);
  }

  private SmallCommit judgeNext(int parts) {
    Map.Entry<Long, LongSet> next = agenda.commitsThrough(Long.MAX_VALUE).pollFirstEntry();
    long tid = next.getKey();
    LongList touched = new LongArrayList(next.getValue());
    Optional<SmallCommit> move = mayPin ? asAMove(tid, touched, parts) : Optional.empty();
    SmallCommit commit = move.orElseGet(() -> judge(tid, touched, pins, parts));
    GraphAt graph = commit.graph();
    changedAgain += graph.changed().keySet().longStream().filter(changed::containsKey).count();
    changed.putAll(graph.changed());
    graph.changed().forEach((id, standing) -> followUp(graph, id, standing));
    return commit;
  }

  private SmallCommit judge(long tid, LongList touched, List<Pin> holding, int parts) {
    SmallCommit commit = new SmallCommit(graphAt(tid, holding), context.replica().loop());
    commit.graph().divideShare(parts);
    commit.judge(touched);
    return commit;
  }

  private GraphAt graphAt(long tid, List<Pin> holding) {
    return new GraphAt(tid, rows, id -> before(tid, id), holding, context.limits(), memory);
  }

  private @Nullable Standing before(long tid, long id) {
    Standing own = changed.get(id);
    return own == null ? premise.before(tid, id) : own;
  }

  /**
   * Pins the folders that a later commit pastes, so that they are not walked twice. That stands
   * only if the commit then orphans nothing: otherwise the sweep limit must count all that it cut
   * off.
   */
  private Optional<SmallCommit> asAMove(long tid, LongList touched, int parts) {
    try {
      GraphAt graph = graphAt(tid, pins);
      graph.fetch(touched);
      List<Pin> pasted = new ArrayList<>();
      for (long id : touched.toLongArray()) {
        if (id != Ids.ROOT && !graph.isMarked(id) && hasReferents(graph.row(id))) {
          pasteOf(graph, id).ifPresent(paste -> pasted.add(new Pin(id, tid, paste)));
        }
      }
      if (pasted.isEmpty()) {
        return Optional.empty();
      }
      List<Pin> all = new ArrayList<>(pins);
      all.addAll(pasted);
      SmallCommit commit = judge(tid, touched, all, parts);
      if (commit.orphans() > 0) {
        return Optional.empty();
      }
      pins = all;
      pasted.forEach(pin -> agenda.lookAt(pin.paste(), pin.id()));
      return Optional.of(commit);
    } catch (TooLarge e) {
      return Optional.empty();
    }
  }

  private static boolean hasReferents(JudgeCalls.DatedRow row) {
    return !row.allReferents() || row.referents().length > 0;
  }

  /** The root must reach the object after that commit, or it may have been linked into itself. */
  private Optional<Long> pasteOf(GraphAt graph, long id) {
    List<Long> links =
        graph.row(id).changes().stream()
            .filter(change -> change.tid() > graph.tid() && change.referrers().added().length > 0)
            .map(Dates.Change::tid)
            .limit(PASTES_TRIED)
            .toList();
    if (links.isEmpty() || graph.isHeld(id) || graph.newReferrers(graph.row(id)).length > 0) {
      return Optional.empty();
    }
    for (long tid : links) {
      var then =
          new GraphAt(tid, rows, Long2ObjectMaps.emptyMap(), List.of(), context.limits(), memory);
      if (then.rootReaches(id)) {
        return Optional.of(tid);
      }
    }
    return Optional.empty();
  }

  /** The partitions listed the later commits' objects by what they knew before the batch. */
  private void followUp(GraphAt graph, long id, Standing standing) {
    for (Dates.Change change : graph.row(id).changes()) {
      if (change.tid() <= graph.tid()) {
        continue;
      }
      if (standing.isMarked()) {
        change.forEachLinked(other -> agenda.lookAt(change.tid(), other));
      } else if (change.dropsSupport(standing.support())) {
        agenda.lookAt(change.tid(), id);
      }
    }
  }
}
