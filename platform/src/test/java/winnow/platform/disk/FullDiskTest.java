package winnow.platform.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The C library words its errors in the language of the process. */
class FullDiskTest {
  @ParameterizedTest
  @ValueSource(strings = {"en", "de", "ja"})
  void aFullDiskIsKnownInEveryLanguage(String language) throws IOException {
    ProcessBuilder child =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Writer.class.getName());
    child.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", language));

    assertThat(new String(child.start().getInputStream().readAllBytes(), UTF_8))
        .startsWith("/dev/full: true")
        .contains("/: false");
  }

  /** Says whether each failure is taken for a full disk. */
  static final class Writer {
    private Writer() {}

    static void main() {
      for (String path : new String[] {"/dev/full", "/"}) {
        try {
          Files.write(Path.of(path), new byte[1]);
        } catch (IOException e) {
          boolean isFull =
              new ReadOnlyDisk(Path.of("/"), 1 << 20).ranOutOfSpace(new UncheckedIOException(e));
          System.out.println(path + ": " + isFull + ", " + e.getMessage());
        }
      }
    }
  }
}
