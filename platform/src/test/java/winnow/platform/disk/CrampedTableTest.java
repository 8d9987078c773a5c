package winnow.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.platform.Folders;
import winnow.runtime.KeyValues.Change;
import winnow.runtime.Keys;

class CrampedTableTest {
  /** RocksDB compacts once there are four. */
  private static final int FILES = 8;

  @TempDir Path folder;

  @Test
  @Timeout(120)
  void aTableCompactsByItselfOnlyWhileThereIsRoomAlsoAsItOpens() throws InterruptedException {
    try (Rocks rocks = new Rocks(64 << 20)) {
      // Each opening makes a file of what was written before it.
      for (int i = 0; i <= FILES; i++) {
        try (RocksTable table = open(rocks)) {
          table.compactWhile(_ -> false);
          table.write(List.of(new Change(Keys.of('r', 1), new byte[100])));
          Thread.sleep(50);
        }
      }
      assertThat(files()).isEqualTo(FILES);

      try (RocksTable table = open(rocks)) {
        table.compactWhile(_ -> true);
        while (files() > 1) {
          Thread.sleep(10);
        }
        assertThat(table.get(Keys.of('r', 1))).hasSize(100);
      }
    }
  }

  private RocksTable open(Rocks rocks) {
    return new RocksTable(folder, rocks.options(), new ReentrantLock(), _ -> {});
  }

  private long files() {
    return Folders.list(folder).stream().filter(name -> name.endsWith(".sst")).count();
  }
}
