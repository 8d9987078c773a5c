package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import winnow.model.IdSet;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Fetches the rows that many fibers lack in one round of calls, so that together they take as many
 * rounds as the deepest of their searches.
 */
final class SharedRounds {
  private final Loop loop;
  private final LongPredicate isHeld;
  private final Consumer<IdSet> fetch;
  private IdSet wanted = new IdSet();
  private Promise<Boolean> nextRound = new Promise<>();
  private boolean fetching;

  /** {@code fetch} runs in a fiber, and sees to it that the ids are held. */
  SharedRounds(Loop loop, LongPredicate isHeld, Consumer<IdSet> fetch) {
    this.loop = loop;
    this.isHeld = isHeld;
    this.fetch = fetch;
  }

  /** In a fiber: waits until the rows are held. Returns whether it had to. */
  boolean await(LongCollection ids) {
    boolean lacking = false;
    for (var each = ids.iterator(); each.hasNext(); ) {
      long id = each.nextLong();
      if (!isHeld.test(id)) {
        wanted.add(id);
        lacking = true;
      }
    }
    if (lacking) {
      Promise<Boolean> round = nextRound;
      if (!fetching) {
        fetching = true;
        loop.spawn(this::fetchRounds);
      }
      round.await();
    }
    return lacking;
  }

  private void fetchRounds() {
    while (!wanted.isEmpty()) {
      IdSet ids = new IdSet();
      wanted.forEach(
          id -> {
            if (!isHeld.test(id)) {
              ids.add(id);
            }
          });
      Promise<Boolean> round = nextRound;
      wanted = new IdSet();
      nextRound = new Promise<>();
      try {
        fetch.accept(ids);
        round.complete(true);
      } catch (Unavailable e) {
        round.fail(e);
      }
      // The fibers that it has woken say what they need next.
      loop.giveWay();
    }
    fetching = false;
  }
}
