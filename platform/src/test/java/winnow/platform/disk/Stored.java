package winnow.platform.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The fixture of the disk's tests. */
abstract class Stored {
  @TempDir Path folder;
  FolderDisk disk;

  @BeforeEach
  void open() {
    disk = new FolderDisk(folder, 64 << 20, Thread.ofPlatform().daemon().factory());
  }

  @AfterEach
  void close() {
    disk.close();
  }

  /** As du counts them. */
  long allocatedBytes() throws IOException {
    Process du = new ProcessBuilder("du", "-s", "-B1", folder.toString()).start();
    String line = new String(du.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return Long.parseLong(line.substring(0, line.indexOf('\t')));
  }
}
