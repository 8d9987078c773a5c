package winnow.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.continuous.Restore;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.LogWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.Stretch;
import winnow.model.IdSet;

/**
 * Two folders of format 1 that fd991a4 wrote side by side, one of them in an Arabic locale, and one
 * of format 2 from 0.2.0.
 */
class OldBackupsTest {
  private static final Path FIXTURE = Path.of("src/test/resources/backups/fd991a4.zip");
  private static final long EDITED_AT = 1799337540499015L;

  @TempDir Path scratch;

  @Test
  void theyRestoreBeforeAndAfterTheirLogGoesOn() throws IOException {
    for (String name : List.of("plain", "arabic")) {
      Path path = unpack(name);
      assertRestores(path);

      try (BackupFolder folder = open(path)) {
        Stretch stretch = folder.catalog().stretches().getLast();
        try (LogWriter.Step step = new LogWriter(folder.files()).begin(stretch)) {
          step.add(new Piece.Reclaimed(stretch.head().through(), new IdSet()));
          step.finish(log -> folder.update(stretch, it -> it.logged(it.head(), log)));
        }
        folder.inspect();
        assertThat(folder.catalog().newest()).as(name).isPresent();
      }
      assertRestores(path);
      assertThat(Files.readAllBytes(path.resolve("catalog"))[14])
          .as("the format, for which an older program refuses it")
          .isEqualTo((byte) 5);
      assertThat(path.resolve("catalog-copy")).doesNotExist();
    }
  }

  @Test
  void oneOfFormat2PassesAScrubAndRestoresWithItsCatalogWrittenAnew() throws IOException {
    Path path = unpack(FIXTURE.resolveSibling("0.2.0.zip"), "second");
    Map<Long, String> before = bodies(path, OptionalLong.empty());
    assertThat(before.values()).containsExactlyInAnyOrder("", "first", "second");

    try (BackupFolder folder = open(path)) {
      folder.scrub(folder.catalog().stretches().getFirst(), () -> {});
      folder.beginBase();
      assertThat(folder.catalog().stretches()).noneMatch(Stretch::damaged);
    }

    assertThat(bodies(path, OptionalLong.empty())).isEqualTo(before);
  }

  @Test
  void namesHaveTheSameDigitsInEveryLocale() throws IOException {
    Stretch stretch = Catalog.read(unpack("plain")).stretches().getFirst();
    Locale usual = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag("ar-EG"));
    try {
      assertThat(stretch.objectsFile(1)).matches("000001-base-[0-9a-f]{16}/objects-0001");
      assertThat(stretch.logFile(0)).endsWith("/log-000000");
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, usual);
    }
  }

  private static BackupFolder open(Path path) {
    return BackupFolder.open(BackupFiles.in(path), Catalog.read(path).founded(), 2, _ -> {});
  }

  private static void assertRestores(Path path) {
    assertThat(bodies(path, OptionalLong.of(EDITED_AT - 1)))
        .isEqualTo(Map.of(0L, "", 65537L, "first", 65538L, "doomed"));
    assertThat(bodies(path, OptionalLong.empty()))
        .isEqualTo(Map.of(0L, "", 65537L, "second", 65539L, "third"));
  }

  private static Map<Long, String> bodies(Path path, OptionalLong at) {
    Map<Long, String> bodies = new ConcurrentHashMap<>();
    new Restore(path, at, (_, _, _) -> {})
        .read(
            items ->
                items.forEach(
                    it -> bodies.put(it.id(), new String(it.body(), StandardCharsets.UTF_8))));
    return bodies;
  }

  private Path unpack(String name) throws IOException {
    return unpack(FIXTURE, name);
  }

  private Path unpack(Path fixture, String name) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(fixture);
        Stream<Path> entries = Files.walk(zip.getPath(name))) {
      for (Path entry : entries.toList()) {
        Files.copy(entry, scratch.resolve(entry.toString()));
      }
    }
    return scratch.resolve(name);
  }
}
