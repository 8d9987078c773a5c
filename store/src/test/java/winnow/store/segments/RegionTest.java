package winnow.store.segments;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegionTest {
  @Test
  void aRowOfTheFirstVersionKeepsItsMeaning() {
    int last = Region.BYTES - 1;
    ByteBuffer row = ByteBuffer.allocate(2 * Long.BYTES);
    row.putLong(5L << 42 | 4_096L << 21 | 100);
    row.putLong((long) last << 42 | (2L * Region.BYTES - 1) << 21 | 1);

    Region old = Region.decode(3, row.array());

    assertThat(pieces(old))
        .containsExactly(List.of(5, 4_096, 100), List.of(last, 2 * Region.BYTES - 1, 1))
        .isEqualTo(pieces(Region.decode(3, old.encode())));
  }

  private static List<List<Integer>> pieces(Region region) {
    List<List<Integer>> pieces = new ArrayList<>();
    region.forEach(
        0, Region.BYTES, (offset, place, length) -> pieces.add(List.of(offset, place, length)));
    return pieces;
  }
}
