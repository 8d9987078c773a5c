package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.past.Dates;
import winnow.collector.search.SearchContext;
import winnow.model.log.JudgeRecord.Pin;

/** Goes through an agenda in order, and keeps what it has decided. */
final class Pass {
  /** What a pass takes the commits outside its agenda to have done. */
  interface Premise {
    Premise NOTHING = (_, _) -> null;

    /** Null if no commit of the batch before this one has changed the object. */
    @Nullable Standing before(long tid, long id);
  }

  private static final int BRIEF_PARTS = 16;

  private final SearchContext context;
  private final BatchRows rows;
  private final Agenda agenda;
  private final Premise premise;
  private final List<Pin> pins;
  private final SearchMemory.Share memory;
  private final Long2ObjectMap<Standing> changed = new Long2ObjectLinkedOpenHashMap<>(4);
  private long changedAgain;

  Pass(
      SearchContext context,
      BatchRows rows,
      Agenda agenda,
      Premise premise,
      List<Pin> pins,
      SearchMemory.Share memory) {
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
    GraphAt graph = new GraphAt(tid, rows, id -> before(tid, id), pins, context.limits(), memory);
    graph.divideShare(parts);
    SmallCommit commit = new SmallCommit(graph, context.replica().loop());
    commit.judge(new LongArrayList(next.getValue()));
    changedAgain += graph.changed().keySet().longStream().filter(changed::containsKey).count();
    changed.putAll(graph.changed());
    graph.changed().forEach((id, standing) -> followUp(graph, id, standing));
    return commit;
  }

  private @Nullable Standing before(long tid, long id) {
    Standing own = changed.get(id);
    return own == null ? premise.before(tid, id) : own;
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
