package winnow.collector.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.log.Keeping;
import winnow.model.log.Notice;
import winnow.replica.Replica;

class CandidateQueueTest {
  private static final long NOW_MS = 1_000;
  private static final int LISTS = 12;

  private final Unbuffered rows = new Unbuffered();
  private final CandidateQueue queue = queueOn(rows);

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

  @Test
  void theLagIsThatOfTheListsThatRemainWhicheverStretchesAreSettled() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      CandidateQueue fresh = queueOn(new Unbuffered());
      for (long position = 1; position <= LISTS; position++) {
        fresh.addReleased(position, new IdSet(), random.nextLong(NOW_MS));
      }
      fresh.settle(random.nextLong(3));
      for (int stretch = 0; stretch < 4; stretch++) {
        long after = random.nextLong(LISTS);
        fresh.removeDue(after, after + 1 + random.nextLong(4));

        for (long position = 0; position <= LISTS; position++) {
          assertThat(fresh.oldestDueMs(position))
              .as("round %d, after %d", round, position)
              .isEqualTo(oldestMs(fresh.dueAfter(position, LISTS)));
        }
      }
    }
  }

  private static long oldestMs(List<CandidateQueue.Due> lists) {
    return lists.stream().mapToLong(CandidateQueue.Due::sinceMs).min().orElse(NOW_MS);
  }

  private static CandidateQueue queueOn(Unbuffered rows) {
    var time = new Notice.Tick(NOW_MS, 0, 0, 0, 0, 0, false, 0, 0, 0, Keeping.NOTHING);
    var replica =
        (Replica)
            Proxy.newProxyInstance(
                Replica.class.getClassLoader(),
                new Class<?>[] {Replica.class},
                (_, method, _) -> method.getName().equals("rows") ? rows : time);
    return new CandidateQueue(
        replica,
        CollectorTuning.STANDARD,
        new DueTimes(replica.rows()),
        () -> replica.time().floor());
  }
}
