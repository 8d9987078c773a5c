package winnow.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.gateway.GatewayTuning;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.ReadResult;
import winnow.model.message.StoreCalls.Stored;

/** An object's id is also the size of its body. */
class ChunkedReadTest {
  private static final long PIECE_BYTES = GatewayTuning.STANDARD.pieceBytes();
  private static final long MIB = 1 << 20;

  private final List<long[]> answered = new ArrayList<>();
  private int questions;

  @Test
  void aSmallReadIsOneQuestion() {
    long[] ids = LongStream.range(0, 1_000).toArray();

    assertThat(idsIn(read(this::store, ids, Api.MAX_READ_BYTES))).containsExactly(ids);
    assertThat(questions).isOne();
  }

  @Test
  void aLargeReadComesInOrderAndOnlyALoneObjectExceedsAPiece() {
    long[] ids = LongStream.range(0, 5_000).map(i -> i % 1_000 == 7 ? 3 * MIB : i).toArray();

    assertThat(idsIn(read(this::store, ids, Api.MAX_READ_BYTES))).containsExactly(ids);
    assertThat(answered)
        .allMatch(piece -> piece.length == 1 || Arrays.stream(piece).sum() <= PIECE_BYTES);
    assertThat(questions).isLessThan(200);
  }

  @Test
  void theLimitIsExactAcrossPieces() {
    long[] ids = {MIB, 3 * MIB, MIB, MIB, 1};

    assertThat(idsIn(read(this::store, ids, 6 * MIB + 1))).containsExactly(ids);
    assertThat(read(this::store, ids, 6 * MIB)).isInstanceOf(StoreCalls.TooLarge.class);
  }

  @Test
  void aSnapshotThatExpiresBetweenPiecesFailsTheWholeRead() {
    ChunkedRead.Store expiring =
        (ids, most) -> answered.isEmpty() ? store(ids, most) : new StoreCalls.TooOld(9);

    assertThat(read(expiring, new long[] {2 * MIB, 2 * MIB}, Api.MAX_READ_BYTES))
        .isEqualTo(new StoreCalls.TooOld(9));
  }

  private ReadResult store(long[] ids, long maxBytes) {
    questions++;
    if (Arrays.stream(ids).sum() > maxBytes) {
      return new StoreCalls.TooLarge();
    }
    answered.add(ids);
    return new StoreCalls.Found(
        Arrays.stream(ids)
            .mapToObj(
                id -> new Stored(id, StoreCalls.State.PRESENT, 1, new long[0], new byte[(int) id]))
            .toList());
  }

  private static long[] idsIn(ReadResult result) {
    return ((StoreCalls.Found) result).objects().stream().mapToLong(Stored::id).toArray();
  }

  private static StoreCalls.ReadResult read(ChunkedRead.Store store, long[] ids, long maxBytes) {
    return ChunkedRead.read(store, ids, maxBytes, PIECE_BYTES);
  }
}
