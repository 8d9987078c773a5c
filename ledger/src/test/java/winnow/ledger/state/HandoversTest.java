package winnow.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.gate.OpenSets;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Notice;

class HandoversTest {
  /** A due TID of 0 is what collectors write until an upgrade is finalized. */
  @ParameterizedTest
  @CsvSource({"150, 1000", "0, 0"})
  void ranksThatAreNotAppliedYetCountFromNoLaterThanTheirOrphans(long due, long sinceMs) {
    Handovers handovers = new Handovers(0);
    OpenSets sets = new OpenSets();
    handovers.apply(500, new Notice.Tick(1_000, 100, 0, 0), sets);
    handovers.apply(501, new Notice.Tick(8_000, 200, 0, 0), sets);

    handovers.apply(502, new CollectorRecord.Rerank(501, List.of(), 200, due), sets);

    assertThat(handovers.oldestMsAfter(501)).isEqualTo(sinceMs);
    assertThat(handovers.oldestMsAfter(502)).isEqualTo(Long.MAX_VALUE);
  }
}
