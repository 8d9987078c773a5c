package winnow.ledger.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.runtime.Loop;
import winnow.world.World;

class RequestPaceTest {
  /** Of a member with 256 MiB, the least that is allowed. */
  private static final long HEAP_BYTES = 200 << 20;

  @Test
  void theSmallestMemberDelaysNoneOfFourThousandCommitsASecond() {
    World world = new World(1);
    Loop loop = world.host("ledger").newLoop("ledger");
    RequestPace pace = new RequestPace();

    long delayed =
        world.call(
            loop,
            () -> {
              long count = 0;
              for (int tenth = 0; tenth < 300; tenth++) {
                loop.sleep(100);
                for (int i = 0; i < 400; i++) {
                  long before = loop.nanos();
                  // It is slowest once ten minutes of ids have gathered.
                  boolean taken = pace.awaitTurn(loop, 4_000 * 610, HEAP_BYTES);
                  count += taken && loop.nanos() == before ? 0 : 1;
                }
              }
              return count;
            });

    assertThat(delayed).isZero();
  }
}
