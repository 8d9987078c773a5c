package winnow.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/**
 * Whatever befalls one of a table's files, it gives every row that it fsynced, or is damaged and
 * left as it was.
 */
class TableFuzzTest extends Stored {
  private static final List<Long> ALL = List.of(1L, 2L, 3L);

  private final Random random = new Random(1);
  private Map<String, byte[]> files = Map.of();
  private int trials;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsLostCutOrGarbledLeavesNoGapInTheRows(boolean reopened) throws IOException {
    try (KeyValues table = disk.openKeyValues("sound")) {
      put(table, 1);
      table.compact(Keys.of('r'), Keys.after('r'));
      put(table, 2);
      // Its log goes, and only the end of the manifest says where the row is now.
      table.compact(Keys.of('r', 2), Keys.after('r'));
      put(table, 3);
    }
    if (reopened) {
      // Opening moves row 3 out of its log, which again only the end of the manifest records.
      try (KeyValues table = disk.openKeyValues("sound")) {
        put(table, 1);
      }
    }
    files = read(folder.resolve("data/sound"));

    for (String name : files.keySet()) {
      byte[] sound = files.get(name);
      tryWith(name, null, "lost");
      int rounds = name.startsWith("MANIFEST") ? 20 : 4;
      for (int round = 0; round < rounds && sound.length > 0; round++) {
        int at = sound.length * round / rounds + random.nextInt(sound.length / rounds + 1);
        at = Math.min(at, sound.length - 1);
        tryWith(name, Arrays.copyOf(sound, at), "cut at byte " + at);
        byte[] garbled = sound.clone();
        garbled[at] ^= (byte) (1 + random.nextInt(255));
        tryWith(name, garbled, "garbled at byte " + at);
      }
    }
  }

  private void tryWith(String name, byte[] bytes, String harm) throws IOException {
    String trial = "trial-" + trials++;
    Path copy = Files.createDirectory(folder.resolve("data").resolve(trial));
    for (var file : files.entrySet()) {
      byte[] content = file.getKey().equals(name) ? bytes : file.getValue();
      if (content != null) {
        Files.write(copy.resolve(file.getKey()), content);
      }
    }
    Map<String, byte[]> before = read(copy);
    KeyValues table;
    try {
      table = disk.openKeyValues(trial);
    } catch (Damaged noticed) {
      assertThat(read(copy))
          .as("the files, with %s %s", name, harm)
          .usingRecursiveComparison()
          .isEqualTo(before);
      return;
    }
    try (table;
        KeyValueReader.Scan scan = table.scan(Keys.of('r'), Keys.after('r'))) {
      List<Long> rows = new ArrayList<>();
      while (scan.next()) {
        rows.add(Keys.number(scan.key(), 0));
      }
      assertThat(rows).as("with %s %s", name, harm).isEqualTo(ALL);
    } catch (Damaged noticed) {
      // The copy is then fetched from a peer.
    }
  }

  private static void put(KeyValues table, long row) {
    table.write(List.of(new KeyValues.Change(Keys.of('r', row), new byte[20])));
  }

  private static Map<String, byte[]> read(Path table) throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    try (Stream<Path> paths = Files.list(table)) {
      for (Path path : paths.toList()) {
        files.put(path.getFileName().toString(), Files.readAllBytes(path));
      }
    }
    return files;
  }
}
