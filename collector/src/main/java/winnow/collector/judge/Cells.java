package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import winnow.collector.index.past.PastLinks;
import winnow.collector.judge.JudgeCalls.DatedRow;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.JudgeRecord;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * The objects that a pass has read, and the tasks that wait for more. A task runs at once if its
 * row is there. All that the others lack is fetched in one round, when nothing else is left to do.
 *
 * <p>A task whose TIDs have left the pass is still run, with none.
 */
final class Cells {
  /** Work on one object, for a set of {@link Times}. */
  interface Task extends BiConsumer<Cell, long[]> {}

  private static final int MOST_CHAINS = 32;

  private record Waiter(long id, long[] times, boolean isDownward, Task task) {}

  private record PageWaiter(References list, long[] times, Runnable task) {}

  private final RowSource source;
  private final Budget budget;
  private final Cell purged;

  /** Stands for every leaf. No way to the root leads through one, so it is always in doubt. */
  private final Cell leaf;

  private final Long2ObjectMap<long[]> pinned = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Cell> cells = new Long2ObjectOpenHashMap<>();
  private final Queue<Cell> queue = new PriorityQueue<>(Comparator.comparing(cell -> cell.rank));
  private final LongSet lacking = new LongOpenHashSet();
  private List<Waiter> waiters = new ArrayList<>();
  private List<PageWaiter> pageWaiters = new ArrayList<>();
  private long changesHeld;

  Cells(RowSource source, Budget budget, List<JudgeRecord.Pin> pins) {
    this.source = source;
    this.budget = budget;
    for (JudgeRecord.Pin pin : pins) {
      pinned.merge(pin.id(), Times.span(source.after() + 1, pin.paste()), Times::or);
    }
    purged = new Cell(Cell.emptyRow(-1, Rank.TOP, true), source.after(), Times.NONE);
    purged.isPaidFor = true;
    leaf = new Cell(Cell.emptyRow(-2, Rank.TOP, true), source.after(), Times.NONE);
    leaf.isPaidFor = true;
    Cell root = new Cell(Cell.emptyRow(Ids.ROOT, Rank.BOTTOM, false), source.after(), Times.NONE);
    root.isPaidFor = true;
    cells.put(Ids.ROOT, root);
  }

  /** A row that it has already stays as it is, since the pass may have relied on it. */
  void hold(JudgeCalls.DatedRows reply) {
    reply.leaves().forEach(id -> cells.putIfAbsent(id, leaf));
    budget.hold(reply.leaves().size() / JudgeCalls.DatedRows.LEAVES_AS_A_ROW);
    for (DatedRow row : reply.rows()) {
      if (!cells.containsKey(row.id())) {
        long[] pin = pinned.getOrDefault(row.id(), Times.NONE);
        cells.put(row.id(), new Cell(row, source.after(), pin));
        weigh(row);
      }
    }
  }

  private void weigh(DatedRow row) {
    changesHeld += row.changes();
    budget.hold(row.weight());
  }

  /** When the object is in doubt, as far as is known without a wait. */
  long[] doubtOf(long id) {
    Cell cell = cells.get(id);
    return cell == null ? Times.NONE : cell.doubt;
  }

  /** The leaves that rest on an object which has come into doubt. Their fate is its own. */
  long[] leavesOf(Cell cell) {
    if (cell.leaves == null) {
      References referents = cell.referents();
      LongArrayList found = new LongArrayList(0);
      for (int i = 0; i < referents.size() && !cell.isMarked; i++) {
        if (cells.get(referents.at(i)) == leaf
            && Times.has(referents.timesAt(i), source.after() + 1)) {
          found.add(referents.at(i));
        }
      }
      cell.leaves = found.toLongArray();
    }
    return cell.leaves;
  }

  /** The task may use all but the object's references. */
  void with(long id, long[] times, Task task) {
    with(id, times, false, task);
  }

  private void with(long id, long[] times, boolean isDownward, Task task) {
    Cell cell = cells.get(id);
    if (cell == null) {
      // So that a folder's commit is found to be large before its documents are fetched.
      long[] wanted = budget.look(times, !lacking.contains(id));
      if (Times.isEmpty(wanted)) {
        task.accept(purged, wanted);
      } else {
        await(new Waiter(id, wanted, isDownward, task));
      }
      return;
    }
    boolean isNew = !cell.isPaidFor;
    cell.isPaidFor = true;
    run(task, cell, budget.look(times, isNew), isDownward);
  }

  private void run(Task task, Cell cell, long[] times, boolean isDownward) {
    if (cell != leaf || !isDownward) {
      task.accept(cell, times);
    }
  }

  /** The task may use the object's references, at its TIDs and at the one after. */
  void withReferences(Cell cell, long[] times, Task task) {
    if (!Times.isEmpty(budget.within(times))) {
      if (cell.mayBeExtendedTo(budget.end())) {
        await(new Waiter(cell.id, times, false, (it, at) -> withReferences(it, at, task)));
        return;
      }
      if (cell.knownThrough() < times[times.length - 1]) {
        budget.endWith(cell.knownThrough(), times[0]);
      }
    }
    task.accept(cell, budget.within(times));
  }

  private void await(Waiter waiter) {
    waiters.add(waiter);
    budget.want(waiter.times()[0], lacking.add(waiter.id()));
  }

  /** Runs the task once the list has its next page. */
  void withMore(References list, long[] times, Runnable task) {
    pageWaiters.add(new PageWaiter(list, times, task));
  }

  /**
   * Runs the task for each referent but the leaves, with those of the TIDs at which the object
   * referred to it.
   */
  void withReferents(Cell cell, long[] times, Task task) {
    withReferences(cell, times, (_, at) -> withReferentsFrom(0, cell, at, task));
  }

  private void withReferentsFrom(int first, Cell cell, long[] times, Task task) {
    if (Times.isEmpty(budget.within(times))) {
      return;
    }
    References referents = cell.referents();
    int end = referents.size();
    budget.step(end - first);
    for (int i = first; i < end; i++) {
      long[] part = budget.within(Times.and(times, referents.timesAt(i)));
      if (!Times.isEmpty(part) && referents.at(i) != Ids.ROOT) {
        with(referents.at(i), part, true, task);
      }
    }
    if (!referents.isComplete()) {
      withMore(referents, times, () -> withReferentsFrom(end, cell, times, task));
    }
  }

  /** Queues TIDs for the phase's task. Lower objects go first, so that those of others gather. */
  void queue(Cell cell, long[] times) {
    if (Times.isEmpty(cell.pending) && !Times.isEmpty(times)) {
      queue.add(cell);
    }
    cell.pending = Times.or(cell.pending, times);
  }

  /** In a fiber: runs one phase, until nothing is queued and no task waits. */
  void run(Task onQueued) {
    while (true) {
      for (Cell cell; (cell = queue.poll()) != null; budget.pause()) {
        long[] times = cell.pending;
        cell.pending = Times.NONE;
        onQueued.accept(cell, times);
      }
      if (waiters.isEmpty() && pageWaiters.isEmpty()) {
        return;
      }
      runRound();
    }
  }

  private void runRound() {
    List<Waiter> forRows = waiters;
    List<PageWaiter> forPages = pageWaiters;
    waiters = new ArrayList<>();
    pageWaiters = new ArrayList<>();
    lacking.clear();
    budget.beginRound();
    Promise<Boolean> paged = fetchPages(forPages);
    forRows.forEach(waiter -> budget.waits(waiter.times()[0]));
    for (List<Waiter> rest = forRows; !rest.isEmpty(); budget.pause()) {
      IdSet unread = fetchRows(rest);
      rest = rest.stream().filter(waiter -> unread.contains(waiter.id())).toList();
    }
    paged.await();
    budget.endRound();
    source.replica().counters().get("judge_rounds").increment();
    for (Waiter waiter : forRows) {
      budget.pause();
      Cell cell = cells.getOrDefault(waiter.id(), purged);
      run(waiter.task(), cell, budget.within(waiter.times()), waiter.isDownward());
    }
    for (PageWaiter waiter : forPages) {
      budget.pause();
      waiter.task().run();
    }
  }

  /** Returns those that did not fit the replies. */
  private IdSet fetchRows(List<Waiter> all) {
    IdSet ids = new IdSet();
    IdSet abridged = new IdSet();
    IdSet chains = new IdSet();
    for (Waiter waiter : all) {
      long tid = waiter.times()[0];
      if (tid <= budget.end()) {
        (cells.containsKey(waiter.id()) ? abridged : ids).add(waiter.id());
        if (waiter.isDownward()
            && chains.size() < MOST_CHAINS
            && budget.readsAhead(tid, all.size())) {
          chains.add(waiter.id());
        }
      }
    }
    long share = (source.limits().batchChanges() - changesHeld) / Math.max(1, abridged.size());
    int changes = Math.clamp(share, 0, source.limits().paging().linkIds());
    IdSet wanted = ids.copy();
    wanted.addAll(abridged);
    long weight = budget.weightOfEach(wanted.size());
    List<JudgeCalls.GetRows> requests = new ArrayList<>();
    wanted
        .byPartition(source.replica().partitions())
        .forEach(
            (to, own) ->
                requests.add(
                    new JudgeCalls.GetRows(
                        to,
                        source.asOf(budget.end()),
                        source.after(),
                        own,
                        own.and(chains),
                        own.and(abridged),
                        changes,
                        weight * own.size())));
    IdSet unread = new IdSet();
    for (JudgeCalls.DatedRows reply : source.ask(requests)) {
      hold(reply);
      unread.addAll(reply.unread());
      for (DatedRow row : reply.rows()) {
        if (abridged.remove(row.id())) {
          cells.get(row.id()).extend(row);
          weigh(row);
        }
      }
    }
    if (!abridged.isEmpty()) {
      throw new Unavailable("object " + abridged.next(0) + " was purged while it was read");
    }
    for (Waiter waiter : all) {
      Cell cell = cells.get(waiter.id());
      if (cell != null && !cell.isPaidFor) {
        cell.isPaidFor = true;
        budget.weigh(waiter.times()[0], cell.weight());
      }
    }
    IdSet lacked = new IdSet();
    ids.forEach(
        id -> {
          if (unread.contains(id) && !cells.containsKey(id)) {
            lacked.add(id);
          } else {
            cells.computeIfAbsent(id, _ -> purged).isPaidFor = true;
          }
        });
    return lacked;
  }

  /** A list that does not fit the round's replies stays as it is, and its tasks ask again. */
  private Promise<Boolean> fetchPages(List<PageWaiter> all) {
    Map<References, JudgeCalls.GetLinks> requests = new LinkedHashMap<>();
    long room = DatedRow.LINKS_AS_A_ROW * (long) source.limits().quickRows();
    for (PageWaiter waiter : all) {
      References list = waiter.list();
      budget.waits(waiter.times()[0]);
      boolean isWanted = waiter.times()[0] <= budget.end() && !list.isComplete();
      if (isWanted && room > 0 && !requests.containsKey(list)) {
        int size = list.pageSize(source.limits());
        long tid = Math.min(budget.end(), cells.get(list.owner).knownThrough());
        requests.put(
            list, source.forPage(list.owner, list.ofReferrers, tid, list.pageFrom(), size));
        room -= size;
      }
    }
    return source.replica().loop().fork(() -> addPages(requests));
  }

  private boolean addPages(Map<References, JudgeCalls.GetLinks> requests) {
    var pages = source.ask(List.copyOf(requests.values())).iterator();
    for (References list : requests.keySet()) {
      PastLinks.Page page = pages.next().page();
      budget.hold(1 + page.ids().length / DatedRow.LINKS_AS_A_ROW);
      list.add(page);
    }
    return true;
  }
}
