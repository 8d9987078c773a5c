package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.model.log.Replayed;
import winnow.model.message.StoreCalls;
import winnow.replica.PartitionState;

/** A standby's record of a few bytes that empties wide lists. */
class ReplayedPiecesTest {
  private static final int WIDTH = 100_000;
  private static final long[] LISTS = {1, 2, 3, 4};
  private static final long TID = 1_000_000;
  private static final StoreKind.Writes EMPTYING =
      new StoreKind.Writes(
          List.of(),
          true,
          0,
          LongStream.of(LISTS)
              .mapToObj(id -> new Replayed.Version(id, new long[0], new byte[0], 7, false))
              .toList());

  private final Stores stores = new Stores(1, "a");

  @BeforeEach
  void writeTheLists() {
    for (long id : LISTS) {
      stores.log.write(id, stores.body(1), LongStream.range(0, WIDTH).toArray()).commit();
    }
    stores.world.runFor(1_000);
  }

  @Test
  void itIsChargedForWhatItReplaces() {
    long bytes = (long) Long.BYTES * WIDTH * LISTS.length;

    assertThat(store().expansionOf(EMPTYING).memoryBytes()).isGreaterThan(bytes);
    assertThat(store().expansionOf(EMPTYING).diskBytes()).isGreaterThan(bytes);
  }

  @Test
  void itIsAppliedListByListThroughCrashesAndNoSnapshotShowsAPart() {
    List<List<Long>> pieces = new ArrayList<>();
    for (boolean isLast = false; !isLast; ) {
      PartitionState.Piece<StoreKind.Writes> piece = store().nextPiece(TID, EMPTYING);
      isLast = piece.isLast();
      pieces.add(piece.share().replayed().stream().map(Replayed.Version::id).toList());
      store().apply(isLast ? TID : stores.log.position(), piece.share());
      stores.world.runFor(1_000);
      stores.world.machine("a").crash();
      stores.start("a");
      stores.assertReads(stores.log.position(), LISTS);
    }

    assertThat(pieces).containsExactly(List.of(1L), List.of(2L), List.of(3L), List.of(4L));
    assertThat(((StoreCalls.Found) stores.read(TID, LISTS)).objects())
        .allMatch(it -> it.version() == TID && it.refs().length == 0);
  }

  private PartitionState<StoreKind.Writes> store() {
    return stores.replica().store;
  }
}
