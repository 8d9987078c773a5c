package winnow.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RankTest {
  private static final long[] EDGES = {0, 1, -1, Rank.GAP, Long.MAX_VALUE, Long.MIN_VALUE};

  @Test
  void itComputesAsOneNumberOf128Bits() {
    List<Rank> ranks = new ArrayList<>();
    for (long major = -2; major <= 2; major++) {
      for (long minor : EDGES) {
        ranks.add(new Rank(major, minor));
      }
    }
    for (Rank rank : ranks) {
      for (long distance : EDGES) {
        assertThat(value(rank.plus(distance)))
            .isEqualTo(value(rank).add(BigInteger.valueOf(distance)));
      }
      for (Rank other : ranks) {
        BigInteger room = value(rank).subtract(value(other)).max(BigInteger.ZERO);
        assertThat(rank.above(other))
            .isEqualTo(room.min(BigInteger.valueOf(Long.MAX_VALUE)).longValue());
        assertThat(other.isBelow(rank)).isEqualTo(room.signum() > 0);
      }
      assertThat(rank.above(Rank.BOTTOM)).isEqualTo(Long.MAX_VALUE);
    }
  }

  private static BigInteger value(Rank rank) {
    return BigInteger.valueOf(rank.major())
        .shiftLeft(Long.SIZE)
        .add(new BigInteger(Long.toUnsignedString(rank.minor())));
  }
}
