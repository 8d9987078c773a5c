package winnow.store.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import winnow.replica.Rows;
import winnow.runtime.KeyValues;
import winnow.store.objects.OldVersions.Replaced;
import winnow.world.World;

class VersionQueueTest {
  private static final int VERSIONS = 2_000;

  private final Wading rows = new Wading();
  private final VersionQueue queue = new VersionQueue(rows, 'q');

  @Test
  void theVersionsOfOneCommitAreTakenWithoutPassingThoseThatHaveGone() {
    LongStream.range(0, VERSIONS).forEach(i -> queue.add(new Replaced(VERSIONS - i, 7, 0, 0)));
    List<Long> taken = new ArrayList<>();

    while (queue.oldest() != VersionQueue.NONE) {
      queue.take(7, 10).forEach(version -> taken.add(version.id()));
    }

    assertThat(taken).isEqualTo(LongStream.rangeClosed(1, VERSIONS).boxed().toList());
    assertThat(rows.passed).as("deleted rows that scans passed").isLessThanOrEqualTo(VERSIONS);
  }

  @Test
  void aVersionThatIsAddedBeforeTheOldestIsTakenFirst() {
    queue.add(new Replaced(5, 7, 0, 0));
    queue.add(new Replaced(6, 7, 0, 0));
    queue.take(7, 1);
    queue.add(new Replaced(2, 7, 0, 0));
    queue.add(new Replaced(9, 6, 0, 0));

    assertThat(queue.take(7, 10)).map(Replaced::id).containsExactly(9L, 2L, 6L);
  }

  /** Counts the deleted rows in each scan's range, which a real table has to pass. */
  private static final class Wading implements Rows {
    private final KeyValues table = new World(1).host("a").disk().openKeyValues("rows");
    private final NavigableSet<byte[]> deleted = new TreeSet<>(Arrays::compareUnsigned);
    long passed;

    @Override
    public void put(byte[] key, byte[] value) {
      table.write(List.of(new KeyValues.Change(key, value)));
    }

    @Override
    public void delete(byte[] key) {
      table.write(List.of(new KeyValues.Change(key, null)));
      deleted.add(key);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return table.get(key);
    }

    @Override
    public void compact(byte[] from, byte[] to) {
      table.compact(from, to);
    }

    @Override
    public Scan scan(byte[] from, byte[] to) {
      passed += deleted.tailSet(from).size();
      return table.scan(from, to);
    }
  }
}
