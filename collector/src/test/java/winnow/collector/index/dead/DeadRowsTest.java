package winnow.collector.index.dead;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.Unbuffered;
import winnow.model.IdSet;
import winnow.runtime.Counters;

class DeadRowsTest {
  private static final int SETS = 1_000;
  private static final int BATCH_SIZE = 256;
  private final Unbuffered rows = new Unbuffered();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongQueueHoldsOnlyItsOldestBatchesAndLosesNone(boolean restarts) {
    DeadRows queue = open(DeadRows.UNRELEASED);
    for (long tid = 1; tid <= SETS; tid++) {
      queue.add(tid, 0, 0, 0, IdSet.of(SETS - tid));
    }
    queue = restarts ? open(DeadRows.UNRELEASED) : queue;
    DeadRows released = open(DeadRows.RELEASED);

    // Another copy leads, and releases a batch that this one does not hold. Its record comes twice.
    queue.moveTo(released, 0);
    queue.moveTo(released, 0);

    for (long tid = 1; tid < SETS; tid++) {
      assertThat(queue.batches()).hasSizeBetween(1, BATCH_SIZE);
      assertThat(queue.rows()).isEqualTo(SETS - tid);
      DeadRows.Batch oldest = queue.batches().iterator().next();
      assertThat(oldest.executedAt()).isEqualTo(tid);
      queue.moveTo(released, oldest.name());
    }
    assertThat(queue.batches()).isEmpty();
    assertThat(released.rows()).isEqualTo(SETS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itKnowsOfALaterBatchThatWasDueSooner(boolean restarts) {
    DeadRows queue = open(DeadRows.UNRELEASED);
    for (long tid = 1; tid <= SETS; tid++) {
      queue.add(tid, 0, tid == SETS / 2 ? 5 : 9, 0, IdSet.of(tid));
    }
    queue = restarts ? open(DeadRows.UNRELEASED) : queue;
    assertThat(queue.lowestDueOfTheRest()).isEqualTo(5);

    DeadRows released = open(DeadRows.RELEASED);
    for (long tid = 1; tid <= SETS; tid++) {
      queue.moveTo(released, tid);
    }
    assertThat(queue.lowestDueOfTheRest()).isZero();
  }

  private DeadRows open(char kind) {
    return new DeadRows(rows, new Counters(), kind, BATCH_SIZE);
  }
}
