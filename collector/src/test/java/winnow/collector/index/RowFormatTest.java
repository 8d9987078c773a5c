package winnow.collector.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.collector.index.block.PackedRows;
import winnow.collector.index.block.RowPacker;
import winnow.model.Rank;

/** One block of format 3, with every optional part of a row. Once released, it may not change. */
class RowFormatTest {
  private static final long USED = 1_700_000_000_000_000L;
  private static final String BLOCK =
      "058080f9c0c1c48203018080080100305000020205e04502ac020000345000020205de4502ac0202"
          + "00013a025000020205d84502ac020203650088015000020205d64502ac020301e68a04fdffffffff"
          + "038480f28183898506fbffffff0fbe01fafffbffffffffff0f50080202059fbaf7ffffffffff1f02"
          + "ac02000286e8dd0d8080bbdd83050dff9df6ffffffffff1ff7fff8c0c1c48203";

  private static final List<Row> ROWS =
      List.of(
          row(65_536, Hints.NONE, Rank.OLD, LastDrop.NONE),
          row(65_537, new Hints(70_000, Hints.ABSENT, true, false), Rank.OLD, LastDrop.NONE),
          row(65_540, new Hints(70_000, 70_001, true, false), Rank.born(USED, 3), LastDrop.NONE),
          row(65_541, new Hints(70_001, 99_000, true, true), new Rank(-2, -5), LastDrop.NONE),
          row(
              1L << 60,
              new Hints(Hints.ABSENT, 70_000, false, false),
              Rank.born(USED - 86_400_000_000L, 900_000),
              new LastDrop(USED - 7, 80_000, USED - 9)));

  @Test
  void rowsAreWrittenAsTheyWere() {
    RowPacker block = new RowPacker(0);
    ROWS.forEach(row -> block.add(row.id(), row.used(), row.encode()));

    assertThat(HexFormat.of().formatHex(block.toBytes())).isEqualTo(BLOCK);
  }

  @Test
  void theStoredBlockReadsAsTheSameRows() {
    PackedRows block = new PackedRows(HexFormat.of().parseHex(BLOCK));
    List<Row> read = new ArrayList<>();
    for (boolean more = block.first(); more; more = block.next()) {
      read.add(Block.current(block));
    }

    assertThat(read).usingRecursiveComparison().isEqualTo(ROWS);
  }

  private static Row row(long id, Hints hints, Rank rank, LastDrop drop) {
    Links referents = new Links(new long[] {id + 1}, 0);
    Links referrers = new Links(new long[] {70_000, 70_001}, 300);
    return new Row(id, 80, USED, drop.commit(), referents, referrers, hints, rank, drop);
  }
}
