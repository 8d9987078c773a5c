package winnow.collector.search.spread;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** What the workers of a flood have ended with, fetched a page at a time and put together. */
final class WorkerResults {
  final IdSet visited = new IdSet();
  final IdSet spared = new IdSet();
  final IdSet aside = new IdSet();
  final IdSet presumed = new IdSet();
  final LongArrayList shared = new LongArrayList();
  long due = Long.MAX_VALUE;

  private final WorkerGroup workerGroup;

  WorkerResults(WorkerGroup workerGroup) {
    this.workerGroup = workerGroup;
  }

  /**
   * In a fiber. Returns whether every worker answered and, where {@code changes} has a count for
   * it, still had that count.
   */
  boolean run(List<Plan.Contact> workers, List<OptionalLong> changes) {
    List<Promise<Boolean>> fetches = new ArrayList<>();
    for (int i = 0; i < workers.size(); i++) {
      Plan.Contact worker = workers.get(i);
      OptionalLong expected = changes.get(i);
      fetches.add(
          workerGroup.fork(
              () -> {
                fetch(worker, expected, SpreadCalls.Part.VISITED, visited);
                fetch(worker, expected, SpreadCalls.Part.SPARED, spared);
                fetch(worker, expected, SpreadCalls.Part.ASIDE, aside);
                fetch(worker, expected, SpreadCalls.Part.PRESUMED, presumed);
                return true;
              }));
    }
    return fetches.stream().filter(fetch -> WorkerGroup.answer(fetch).isEmpty()).count() == 0;
  }

  private void fetch(Plan.Contact worker, OptionalLong changes, SpreadCalls.Part part, IdSet into) {
    for (long from = 0; ; ) {
      SpreadCalls.Page page =
          workerGroup.call(
              worker.address(), new SpreadCalls.Fetch(worker.host(), worker.id(), part, from));
      if (changes.orElse(page.changes()) != page.changes()) {
        throw new Unavailable("a worker has been given more to do");
      }
      workerGroup.yieldToTheLog();
      into.addAll(page.ids());
      due = Math.min(due, page.due());
      shared.addElements(shared.size(), page.shared());
      if (page.last()) {
        return;
      }
      from = Ids.nextBlock(page.ids().last());
    }
  }
}
