package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrunerTest {
  @TempDir Path root;

  @Test
  void itGoesEightFilesAtATimeAndGetsPastAnEntryThatSpansMore() throws IOException {
    var settings = new RatisConsensus.Settings(root, "cluster", "a:1", List.of("a:1"), null);
    Path current = root.resolve(settings.groupId().getUuid() + "/current");
    Files.createDirectories(current);
    for (int first = 0; first < 300; first += 10) {
      Files.createFile(current.resolve("log_" + first + "-" + (first + 9)));
    }
    Pruner pruner = new Pruner(new LogFolder(settings, new MemberFile(settings)));
    List<Long> steps = new ArrayList<>();

    for (int turn = 0; turn < 5; turn++) {
      // No file goes, as when they all hold pieces of one entry.
      pruner.stepToward(
          205,
          step -> {
            steps.add(step);
            return CompletableFuture.completedFuture(step);
          });
    }

    assertThat(steps).containsExactly(79L, 159L, 205L);
  }
}
