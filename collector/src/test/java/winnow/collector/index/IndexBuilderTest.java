package winnow.collector.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.log.JudgeRecord.Judged;
import winnow.runtime.DataFile;
import winnow.world.World;

class IndexBuilderTest {
  private static final int WIDTH = 200_000;

  private final DataFile file = new World(1).host("a").disk().openFile("scratch");
  private int largestRead;

  /** Every partition of a collector would otherwise hold one at the same time. */
  @Test
  void aWideListStaysOnDiskUntilItsRowIsWritten() {
    IndexBuilder builder =
        new IndexBuilder(
            new Unbuffered(), watched(), Judged.builtAt(1), 1, CollectorTuning.STANDARD);
    long[] below = LongStream.range(0, WIDTH).toArray();
    var part = new BuildPart.Packer(CollectorTuning.STANDARD);
    part.addObject(WIDTH, 10, below);
    LongStream.of(below).forEach(id -> part.addEdge(id, WIDTH));
    builder.add(part.toBytes(), -1);

    builder.writeSome();
    assertThat(largestRead).isLessThan(WIDTH);

    while (builder.writeSome()) {}
    assertThat(builder.sum()).isEqualTo(part.sum());
  }

  private DataFile watched() {
    return (DataFile)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {DataFile.class},
            (_, method, arguments) -> {
              Object result = method.invoke(file, arguments);
              if (result instanceof byte[] read) {
                largestRead = Math.max(largestRead, read.length);
              }
              return result;
            });
  }
}
