package winnow.replica.partition.reclaimed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;
import winnow.model.codec.Malformed;
import winnow.world.Fuzz;

class RunRowFuzzTest {
  @Test
  void reclaimedRunsAreReadOrMalformed() {
    RunRow row = new RunRow(3, 900);
    row.set(3, BitSet.valueOf(new long[] {0b1110_1001, -1}), 4);
    row.set(800, BitSet.valueOf(new long[] {0, 1}), 4);

    assertThat(Fuzz.refusals(row.encode(), 20_000, Malformed.class, it -> RunRow.decode(900, it)))
        .isPositive();
  }
}
