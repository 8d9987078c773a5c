package winnow.collector.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.collector.index.block.PackedRows;
import winnow.collector.index.block.RowPacker;
import winnow.collector.index.trash.Mark;
import winnow.model.Rank;
import winnow.model.log.JudgeRecord;

/** One block of format 3, with every optional part of a row. Once released, it may not change. */
class RowFormatTest {
  private static final long USED = 1_700_000_000_000_000L;
  private static final String BLOCK =
      "058080f9c0c1c48203018080080100345000020205e04502ac02000000345000020205de4502ac02"
          + "0200013a025000020205d84502ac020203650094015000020205d64502ac0201f6e10101e68a04ec"
          + "ffffffff038480f28183898506fbffffff0fba01fafffbffffffffff0f50080202059fbaf7ffffff"
          + "ffff1f02ac02000296e8dd0d8080bbdd83050d0dff9df6ffffffffff1f0c8098dc9334";

  private static final List<Row> ROWS =
      List.of(
          row(65_536, Hints.NONE, Rank.OLD, Mark.NONE),
          row(65_537, new Hints(70_000, true, Hints.ABSENT), Rank.OLD, Mark.NONE),
          row(65_540, new Hints(70_000, true, 70_001), Rank.born(USED, 3), Mark.NONE),
          row(65_541, new Hints(80_000, false, 99_000), new Rank(-2, -5), Mark.NONE),
          row(
              1L << 60,
              new Hints(Hints.ABSENT, false, 70_000),
              Rank.born(USED - 86_400_000_000L, 900_000),
              new Mark(new JudgeRecord.Size(USED - 7, 12, 14_000_000_000L), 80_000)));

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

  private static Row row(long id, Hints hints, Rank rank, Mark mark) {
    Links referents = new Links(new long[] {id + 1}, 0);
    Links referrers = new Links(new long[] {70_000, 70_001}, 300);
    return new Row(
        id, 80, USED, mark.commit(), referents, referrers, hints, rank, mark.commit(), mark);
  }
}
