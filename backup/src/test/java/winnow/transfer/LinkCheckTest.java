package winnow.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.store.BulkCalls;

/** Ids that are far apart, and take several times the check's memory. */
class LinkCheckTest {
  private static final long MEMORY_BYTES = 64 << 10;
  private final long[] ids = new SplittableRandom(1).longs(20_000, 1, 1L << 60).toArray();
  private final IdSet absent = new IdSet();
  private int passes;

  @Test
  void idsThatDoNotFitAreTakenInRanges() {
    assertThat(check(new IdSet())).isEqualTo(IdSet.of(ids).last());
    assertThat(passes).isBetween((int) (2L * Long.BYTES * ids.length / MEMORY_BYTES), 40);
  }

  @Test
  void aFaultIsFoundInEveryRange() {
    long[] some = Arrays.copyOf(ids, 40);
    some[0] = Ids.ROOT;
    for (long id : some) {
      assertThatThrownBy(() -> check(IdSet.of(id))).hasMessageEndingWith("reclaimed: [%d]", id);
      absent.add(id);
      assertThatThrownBy(() -> check(new IdSet())).hasMessageEndingWith("not added: [%d]", id);
      absent.remove(id);
    }
  }

  private long check(IdSet reclaimed) {
    return LinkCheck.run(this::handOver, ReclaimedSet.of(reclaimed), MEMORY_BYTES);
  }

  private void handOver(Consumer<BulkCalls.Links> receiver) {
    passes++;
    IdSet objects = IdSet.of(Ids.ROOT);
    for (int from = 0; from < ids.length; from += 100) {
      IdSet referenced = IdSet.of(Arrays.copyOfRange(ids, from, from + 100));
      receiver.accept(new BulkCalls.Links(objects.without(absent), referenced, 0));
      objects = referenced;
    }
    receiver.accept(new BulkCalls.Links(objects.without(absent), new IdSet(), -1));
  }
}
