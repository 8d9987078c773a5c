package winnow.server.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("it counts the whole process's buffers")
class DirectMemoryWatchTest {
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private final int limit = Math.toIntExact(DirectMemoryWatch.usedBytes() + (16 << 20));

  @Test
  void theJdksBuffersCountWhileTheyAreLive() {
    buffers.add(ByteBuffer.allocateDirect(limit + 1));
    assertStops();

    buffers.clear();
    check();
  }

  @Test
  void soDoNettys() {
    var buffer = ByteBufAllocator.DEFAULT.directBuffer(limit + 1);
    assertStops();

    buffer.release();
    check();
  }

  @Test
  void andThoseOfTheNettyInRatis() {
    var buffer =
        org.apache.ratis.thirdparty.io.netty.buffer.ByteBufAllocator.DEFAULT.directBuffer(
            limit + 1);
    assertStops();

    buffer.release();
    check();
  }

  private void assertStops() {
    assertThatThrownBy(this::check)
        .isInstanceOf(OutOfMemoryError.class)
        .hasMessageContaining("memory-mib");
  }

  private void check() {
    DirectMemoryWatch.check(
        limit, () -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1)));
  }
}
