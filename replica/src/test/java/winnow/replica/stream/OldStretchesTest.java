package winnow.replica.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.replica.stream.StreamCalls.Piece;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.world.World;

class OldStretchesTest {
  /** With a body each, that is 660 MiB: 110 s of 4,000 commits of 1.5 KB a second. */
  private static final int STRETCHES = 330;

  private static final byte[] BODY = new byte[2 << 20];
  private static final int LANES = 8;

  private final LongAdder reads = new LongAdder();

  @Test
  void theLanesOfANewIndexShareOneReadingOfTheLog() {
    World world = new World(1);
    world.machine("ledger").setHeapBytes(4L << 30);
    Host host = world.host("ledger");
    Loop loop = host.newLoop("feed");
    OldStretches old = new OldStretches(host, loop, this::read, false, OldStretchesTest::split);

    for (int lane = 0; lane < LANES; lane++) {
      world.call(
          loop,
          () -> {
            for (long position = 0; position < STRETCHES; ) {
              position = old.after(position).orElseThrow().getLast().last();
            }
            return true;
          });
    }

    assertThat(reads.sum()).isEqualTo(STRETCHES);
  }

  private List<Batch> read(long after, boolean bodies, int maxBytes) {
    if (after == STRETCHES) {
      return List.of();
    }
    reads.increment();
    Write write = Write.creating(after + 1, new long[0], BODY);
    Commit commit = new Commit(new RequestKey(0, after, 0), List.of(write));
    return List.of(new Batch(after, List.of(new Entry(after + 1, commit))));
  }

  private static SplitBatch split(Batch batch) {
    return new SplitBatch(batch, _ -> List.of(new Piece(0, new byte[100_000])));
  }
}
