package winnow.replica.partition.copying;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import winnow.replica.Rows;
import winnow.replica.partition.CopyCalls;
import winnow.replica.partition.Lane;
import winnow.replica.partition.generation.AppliedPosition;
import winnow.replica.partition.generation.BackfillingGeneration;
import winnow.replica.partition.generation.EarlierRows;
import winnow.replica.partition.generation.Generation;
import winnow.replica.partition.generation.RevertibleTable;
import winnow.replica.partition.reclaimed.ReclaimedIds;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;
import winnow.runtime.RowPage;

/**
 * Moves a generation that is behind the log to a peer's position, in place. It takes the peer's
 * reclaimed ids and open sets, and leaves the state to fill in what it missed. It runs in a fiber.
 */
record CatchUp(Lane<?> lane, PeerRows peer, Generation.Opened old) {
  private static final byte[] END = Keys.of(Rows.FIRST_KIND);

  /** Whether the peer's history goes on from this generation, and its state can follow. */
  boolean isPossible(CopyCalls.Offer offer, AppliedPosition theirs) {
    return theirs.lineage().passed(old.bookmark().place(), theirs.position())
        && lane.loop().offload(() -> lane.kind().canCatchUp(old.table(), offer.seed())).await();
  }

  /** If it throws, the generation is reverted when it is next opened. */
  Generation.Opened run(AppliedPosition theirs) {
    Loop loop = lane.loop();
    KeyValues table = loop.offload(() -> RevertibleTable.begin(old.table())).await();
    ReclaimedIds before =
        loop.offload(() -> new ReclaimedIds(new EarlierRows(old.table()))).await();
    for (byte[] next = PeerRows.FIRST_KEY; next.length > 0; ) {
      byte[] from = next;
      RowPage page = peer.read(from, END, table);
      loop.awaitOffloaded(() -> table.write(changes(from, page, before)));
      next = page.next();
    }
    List<KeyValues.Change> last =
        List.of(
            BackfillingGeneration.mark(theirs.position(), old.bookmark()),
            new KeyValues.Change(AppliedPosition.key(), theirs.encode()));
    return loop.offload(
            () -> {
              table.write(last);
              return new Generation.Opened(old.folder(), table, theirs);
            })
        .await();
  }

  /** Blocks. What makes the rows in the page's range equal to it, apart from the bookmark. */
  private List<KeyValues.Change> changes(byte[] from, RowPage page, ReclaimedIds before) {
    Set<byte[]> gone = new TreeSet<>(Arrays::compareUnsigned);
    try (KeyValueReader.Scan scan =
        old.table().scan(from, page.next().length > 0 ? page.next() : END)) {
      while (scan.next()) {
        gone.add(scan.key());
      }
    }
    List<KeyValues.Change> changes = new ArrayList<>();
    for (RowPage.Row row : page.rows()) {
      byte[] own = gone.remove(row.key()) ? old.table().get(row.key()) : null;
      if (Arrays.equals(own, row.value()) || Arrays.equals(row.key(), AppliedPosition.key())) {
        continue;
      }
      changes.add(new KeyValues.Change(row.key(), row.value()));
      before.forEachLacking(row, ids -> changes.add(BackfillingGeneration.missedReclaims(ids)));
    }
    gone.forEach(key -> changes.add(new KeyValues.Change(key, null)));
    return changes;
  }
}
