package winnow.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreePortsTest {
  @TempDir Path folder;

  @Test
  void noPortIsGivenTwiceThoughNobodyListensOnIt() throws IOException {
    Path owner = Files.createDirectory(folder.resolve("clusters"));
    List<Integer> ports = new ArrayList<>();
    for (int cluster = 0; cluster < 25; cluster++) {
      int first = FreePorts.reserve(owner, 40);
      IntStream.range(first, first + 40).forEach(ports::add);
    }
    // The next call gives them back, for the tests that run beside this one.
    Files.delete(owner);
    FreePorts.reserve(folder, 1);

    assertThat(ports).doesNotHaveDuplicates();
  }

  @Test
  void theirPortsComeBackWhenFoldersGo() throws IOException {
    for (int cluster = 0; cluster < 200; cluster++) {
      Path owner = Files.createDirectory(folder.resolve("cluster-" + cluster));
      assertThat(FreePorts.reserve(owner, 4)).isBetween(10_100, 16_380);
      Files.delete(owner);
    }
  }
}
