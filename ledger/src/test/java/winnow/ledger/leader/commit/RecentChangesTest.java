package winnow.ledger.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.ledger.CommitCalls;
import winnow.model.IdSet;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;

/** A slow commit expects object 1 and links object 2. */
class RecentChangesTest {
  private static final RequestKey KEY = new RequestKey(1, 2, 3);
  private static final long HEAP = 1 << 20;

  private final RecentChanges recent = new RecentChanges(10);

  @Test
  void changesToOtherObjectsLeaveItValid() {
    watch(HEAP);
    recent.written(3, 12);
    recent.reclaimed(IdSet.of(4));

    assertThat(isValidMuchLater()).isTrue();
  }

  @Test
  void aForgottenWriteStillCounts() {
    recent.written(1, 12);
    watch(HEAP);

    assertThat(isValidMuchLater()).isFalse();
  }

  @Test
  void aForgottenReclaimStillCounts() {
    watch(HEAP);
    recent.reclaimed(IdSet.of(2));

    assertThat(isValidMuchLater()).isFalse();
  }

  @Test
  void aWatchThatComesTooLateVouchesForNothing() {
    recent.age(15);
    recent.age(16);
    watch(HEAP);

    assertThat(isValidMuchLater()).isFalse();
  }

  @Test
  void aWatchEndsWhenNobodyAsks() {
    watch(HEAP);
    recent.endWatches(60_000, HEAP);

    assertThat(isValidMuchLater()).isFalse();
  }

  @Test
  void aWatchNeedsRoom() {
    watch(1_024);

    assertThat(isValidMuchLater()).isFalse();
  }

  private void watch(long heapBytes) {
    recent.watch(new CommitCalls.Watch(KEY, new long[] {1}), 0, heapBytes);
  }

  private boolean isValidMuchLater() {
    for (long tid = 20; tid < 25; tid++) {
      recent.age(tid);
    }
    var commit = new Commit(KEY, List.of());
    return recent.stillValid(
        new CommitCalls.Propose(
            commit, 11, 0, new long[] {1}, new long[] {5}, new long[] {2}, true));
  }
}
