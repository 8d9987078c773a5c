package winnow.ledger.leader.commit;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.BooleanSupplier;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Commit;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.store.objects.ListEdits;

/**
 * Below cluster version 5, the record of a prepare does not say how wide its edited lists are. So a
 * new leader asks the stores. The lists are locked, and cannot change meanwhile.
 */
public record InheritedLists(
    Loop loop, Network network, LedgerState state, Backpressure backpressure) {
  private static final int AT_ONCE = 32;
  private static final long TIMEOUT_MS = 1_000;
  private static final long RETRY_MS = 100;

  /** In a fiber: returns once none is left to measure, or the term has ended. */
  public void measure(BooleanSupplier termEnded) {
    for (; !termEnded.getAsBoolean() && !unmeasured().isEmpty(); loop.sleep(RETRY_MS)) {
      for (List<Commit> some : Lists.partition(unmeasured(), AT_ONCE)) {
        Promise.awaitAll(some.stream().map(it -> loop.fork(() -> tryToMeasure(it))).toList());
      }
    }
  }

  private List<Commit> unmeasured() {
    return state.prepared().all().stream()
        .map(open -> open.record().commit())
        .filter(backpressure::hasUnmeasuredLists)
        .toList();
  }

  private boolean tryToMeasure(Commit commit) {
    try {
      long refs = commit.writes().stream().filter(Write::isEdit).mapToLong(this::mostRefs).sum();
      backpressure.measuredLists(commit, ListEdits.mostDiskBytes(refs));
      return true;
    } catch (Unavailable e) {
      return false;
    }
  }

  private long mostRefs(Write edit) {
    int partition = state.topology().partitionOf(edit.id());
    var nothing = new Api.Edit(edit.id(), new long[0], new long[0]);
    var request =
        new StoreCalls.TryEdits(partition, state.lastBodies(), List.of(nothing), Long.MAX_VALUE);
    for (Topology.Node store : state.topology().copies(Role.STORE, partition)) {
      if (store.up()) {
        Promise<StoreCalls.Tried> answer =
            network.call(store.member().address(), request, TIMEOUT_MS);
        if (answer.doneWithin(TIMEOUT_MS) && answer.succeeded()) {
          return (long) answer.await().effects().getFirst().widthBefore() + edit.refs().length;
        }
      }
    }
    throw new Unavailable("no store of partition " + partition + " answers");
  }
}
