package winnow.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.log.Amount;
import winnow.model.log.GraphChange;
import winnow.model.log.LedgerRecord;
import winnow.model.log.RequestKey;
import winnow.world.World;

class StagedPartsTest {
  @Test
  void aMemberDoesNotHoldTheIdsThatAPartChecked() {
    var staged = new StagedParts(new World(1).host("a").disk().openKeyValues("state"));
    var part = new RequestKey(1, 2, 3);
    staged.add(10, new LedgerRecord.Staged(part, Amount.NONE, new byte[0], 0, 1_000));
    long[] checked = {4, 5, 6};
    WeakReference<long[]> held = new WeakReference<>(checked);
    staged.add(11, new LedgerRecord.Validated(part, GraphChange.of(List.of()), List.of(), checked));
    checked = null;

    System.gc();

    assertThat(held.get()).isNull();
    assertThat(staged.graphBytes(part)).containsOnlyKeys(part.content());
  }
}
