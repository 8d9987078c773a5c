package winnow.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.RequestKey;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.runtime.Consensus;
import winnow.runtime.KeyValues;
import winnow.world.World;

/** An import logs its reclaimed ids as runs, which take hundreds of times more once decoded. */
class RetainedLogTest {
  private static final int BATCHES = 100;
  private static final int BLOCK = 4_096;
  private static final int SET_IDS = 1 << 20;

  private final Consensus consensus =
      Reflection.newProxy(Consensus.class, (_, _, index) -> batch((long) index[0]).encode());
  private final KeyValues rows = new World(1).machine("a").disk().openKeyValues("ledger");
  private final RetainedLog log =
      new RetainedLog(
          consensus,
          rows,
          new PartRows(rows),
          new RetainedLog.Saved(List.of(new RetainedLog.Mark(0, 1)), 0, 0));

  @Test
  void aStretchOfTheLogIsBoundedByWhatItsSetsTakeInMemory() {
    log.applied(BATCHES, BATCHES, 0);

    assertAllIsReadInBoundedStretches();
  }

  @Test
  void soIsAPageOfTheArchive() {
    log.applied(BATCHES, BATCHES, 0);
    log.save();
    log.cut(new LedgerRecord.Cut(BATCHES, 0));

    assertAllIsReadInBoundedStretches();
  }

  @Test
  void bodiesThatTheFirstReleaseArchivedGoOnceTheStoresHaveThem() {
    KeyValues table = new World(1).machine("a").disk().openKeyValues("ledger");
    var write =
        new Write(1, true, new long[0], new Write.Splice(0, new long[0], 0), 1, new byte[] {7});
    var commit = new Commit(new RequestKey(1, 2, 3), List.of(write));
    var batch = new Batch(0, List.of(new Entry(1, commit)));
    table.write(List.of(new RetainedLog.Page(true, List.of(batch)).toRow()));
    byte[] old =
        Codec.of(FirstSaved.class).encode(new FirstSaved(List.of(new RetainedLog.Mark(1, 2)), 0));
    var upgraded =
        new RetainedLog(
            consensus,
            table,
            new PartRows(table),
            Codec.of(RetainedLog.Saved.class).read(new Decoder(old, 1)));

    upgraded.cut(new LedgerRecord.Cut(0, 0));
    assertThat(upgraded.after(0, true, 1)).hasSize(1);
    upgraded.cut(new LedgerRecord.Cut(1, 0));

    assertThat(upgraded.after(0, true, 1)).isNull();
    assertThat(upgraded.after(0, false, 1)).hasSize(1);
  }

  private record FirstSaved(List<RetainedLog.Mark> marks, long archivedAfter) {}

  private void assertAllIsReadInBoundedStretches() {
    for (long after = 0; after < BATCHES; ) {
      List<Batch> stretch = Objects.requireNonNull(log.after(after, false, RetainedLog.PAGE_BYTES));
      assertThat(stretch.getFirst().previous()).isEqualTo(after);
      assertThat(stretch.size() * ids(1).bytes()).isLessThan(2L * RetainedLog.PAGE_BYTES);
      after = stretch.getLast().last();
    }
  }

  private static Batch batch(long tid) {
    return new Batch(tid - 1, List.of(new Entry(tid, new SweepRecord.Condemn(tid, ids(tid)))));
  }

  private static IdSet ids(long tid) {
    IdSet ids = new IdSet();
    for (int at = 0; at < SET_IDS; at += BLOCK) {
      ids.addRun(tid * SET_IDS + at, BLOCK);
    }
    return ids;
  }
}
