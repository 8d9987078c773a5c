package winnow.collector.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.replica.Replica;

class CandidateQueueTest {
  private final Unbuffered rows = new Unbuffered();
  private final Replica replica =
      (Replica)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Replica.class},
              (_, method, _) -> method.getName().equals("rows") ? rows : Notice.Tick.START);
  private final CandidateQueue queue = new CandidateQueue(replica, Limits.STANDARD);

  @Test
  void lagThatIsAskedForFromSeveralPositionsReadsEachListOnce() {
    queue.addReleased(10, IdSet.of(1), 0);
    queue.addReleased(20, IdSet.of(2), 0);
    long before = rows.scans;

    for (int round = 0; round < 100; round++) {
      assertThat(queue.hasDueThrough(10)).isTrue();
      queue.oldestDueMs(9);
      queue.firstListedMs(10);
    }

    assertThat(rows.scans - before).isEqualTo(2);
  }

  @Test
  void aRemovedListIsNoLongerTheFirst() {
    queue.addReleased(10, IdSet.of(1), 0);
    queue.addReleased(20, IdSet.of(2), 0);
    assertThat(queue.hasDueThrough(10)).isTrue();

    queue.removeDue(5, 10);

    assertThat(queue.hasDueThrough(19)).isFalse();
    assertThat(queue.hasDueThrough(20)).isTrue();
  }
}
