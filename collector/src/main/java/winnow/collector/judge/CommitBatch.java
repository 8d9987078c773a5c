package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.collector.index.Dates;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Judges the next small commits, for one verdict.
 *
 * <p>They must be judged in order, but hardly ever depend on each other. So each is first rehearsed
 * by itself, all side by side, which fetches their rows in a few shared round trips. The real pass
 * then seldom has to wait.
 */
final class CommitBatch {
  private static final int COMMITS_A_TURN = 64;

  /** Commits in order, and what has been decided of them. */
  private final class Pass {
    /** By commit, the objects to look at. */
    final NavigableMap<Long, LongList> agenda = new TreeMap<>();

    final Long2ObjectMap<Standing> changed = new Long2ObjectLinkedOpenHashMap<>(4);

    void lookAt(long tid, long id) {
      agenda.computeIfAbsent(tid, _ -> new LongArrayList(2)).add(id);
    }

    boolean hasNext() {
      return !agenda.isEmpty() && agenda.firstKey() <= through;
    }

    /** In a fiber. A commit that is too large ends the batch before it. */
    void judgeNext(Consumer<SmallCommit> onJudged) {
      Map.Entry<Long, LongList> next = agenda.pollFirstEntry();
      GraphAt graph = new GraphAt(next.getKey(), rows, changed, before.pins(), context.limits());
      SmallCommit commit = new SmallCommit(graph, loop);
      try {
        if (!commit.judge(next.getValue()) && this == real) {
          throw Judge.inconsistent(context, graph.tid());
        }
      } catch (TooLarge e) {
        endBefore(graph.tid());
        return;
      }
      changed.putAll(graph.changed());
      graph.changed().forEach((id, standing) -> followUp(graph, id, standing));
      onJudged.accept(commit);
    }

    /** The partitions listed the later commits' objects by what they knew before the batch. */
    private void followUp(GraphAt graph, long id, Standing standing) {
      for (Dates.Change change : graph.row(id).changes()) {
        if (change.tid() <= graph.tid()) {
          continue;
        }
        if (standing.isMarked()) {
          Triggers.ofMarked(change, other -> lookAt(change.tid(), other));
        } else if (Triggers.losesSupport(change, standing.support())) {
          lookAt(change.tid(), id);
        }
      }
    }
  }

  private final SearchContext context;
  private final Loop loop;
  private final Judged before;
  private final BatchRows rows;
  private final Pass real = new Pass();
  private final Long2LongRBTreeMap created = new Long2LongRBTreeMap();
  private final List<JudgeRecord.Size> sizes = new ArrayList<>();
  private long through;
  private long large;
  private long reachable;

  /** The context's lens is at the last commit that the batch may take. */
  CommitBatch(SearchContext context, Judged before) {
    this.context = context;
    this.before = before;
    loop = context.replica().loop();
    rows = new BatchRows(context.replica(), context.copies(), context.view());
    through = context.view().lens().asOf();
    reachable = before.reachable();
  }

  /** The commit after the batch if that must be judged by itself, or 0. */
  long large() {
    return large == through + 1 ? large : 0;
  }

  /** In a fiber. */
  JudgeRecord.Verdict judge(long name) {
    listEvents();
    rehearse();
    for (int commits = 1; real.hasNext(); commits++) {
      long tid = real.agenda.firstKey();
      real.judgeNext(commit -> count(tid, commit));
      if (isFull(2)) {
        through = Math.min(through, tid);
      }
      if (commits % COMMITS_A_TURN == 0) {
        loop.giveWay();
      }
    }
    countCreated(through);
    return verdict(name);
  }

  private void listEvents() {
    Viewpoint view = context.view();
    int partitions = context.replica().partitions();
    // Ids are handed out in order, so most new objects are in a few partitions.
    int enough = Math.ceilDiv(context.limits().sweeping().judgedEvents(), Math.min(partitions, 16));
    List<Promise<JudgeCalls.Events>> replies = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      replies.add(context.copies().ask(new JudgeCalls.GetEvents(partition, view, enough), view));
    }
    for (JudgeCalls.Events events : Promise.awaitAll(replies)) {
      through = Math.min(through, events.through());
      if (events.large() != 0) {
        endBefore(events.large());
      }
      for (int i = 0; i < events.tids().length; i++) {
        real.lookAt(events.tids()[i], events.ids()[i]);
      }
      for (int i = 0; i < events.creators().length; i++) {
        created.addTo(events.creators()[i], events.created()[i]);
      }
      rows.hold(events.rows());
    }
    before.pins().forEach(pin -> real.lookAt(pin.paste(), pin.id()));
  }

  private void rehearse() {
    List<Promise<Boolean>> rehearsals = new ArrayList<>();

    real.agenda
        .headMap(through, true)
        .forEach(
            (tid, ids) -> {
              Pass pass = new Pass();
              pass.agenda.put(tid, new LongArrayList(ids));
              rehearsals.add(loop.fork(() -> rehearse(pass)));
            });
    Promise.awaitAll(rehearsals);
  }

  private boolean rehearse(Pass pass) {
    while (pass.hasNext() && !isFull(1)) {
      pass.judgeNext(_ -> {});
    }
    return true;
  }

  private boolean isFull(int times) {
    return rows.weight() > (long) times * context.limits().quickRows();
  }

  private void endBefore(long tid) {
    if (tid <= through + 1) {
      through = tid - 1;
      large = tid;
    }
  }

  private void count(long tid, SmallCommit commit) {
    countCreated(tid - 1);
    if (commit.orphans() > 0) {
      sizes.add(new JudgeRecord.Size(tid, commit.orphans(), reachable));
    }
    reachable += commit.returned() - commit.orphans();
  }

  private void countCreated(long last) {
    while (!created.isEmpty() && created.firstLongKey() <= last) {
      reachable += created.remove(created.firstLongKey());
    }
  }

  private JudgeRecord.Verdict verdict(long name) {
    record Group(long commit, long top) {}
    Map<Group, IdSet> groups =
        new TreeMap<>(Comparator.comparingLong(Group::commit).thenComparingLong(Group::top));
    IdSet revived = new IdSet();
    List<CollectorRecord.Lowered> lines = new ArrayList<>();
    real.changed.forEach(
        (id, now) -> {
          Standing was = Standing.of(rows.get(id).orElseThrow());
          if (now.revived()) {
            revived.add(id);
          }
          if (now.revived() || now.support() != was.support() || !now.rank().equals(was.rank())) {
            lines.add(new CollectorRecord.Lowered(id, now.rank(), now.support()));
          }
          if (now.mark() > 0) {
            groups.computeIfAbsent(new Group(now.mark(), now.top()), _ -> new IdSet()).add(id);
          }
        });
    List<JudgeRecord.Orphans> orphans = new ArrayList<>();
    groups.forEach(
        (group, ids) -> orphans.add(new JudgeRecord.Orphans(group.commit(), group.top(), ids)));
    return new JudgeRecord.Verdict(
        before.name(),
        before.advanced(name, through, reachable),
        0,
        sizes,
        orphans,
        revived,
        lines);
  }
}
