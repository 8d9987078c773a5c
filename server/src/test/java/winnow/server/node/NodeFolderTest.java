package winnow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.platform.Folders;
import winnow.platform.SetupFailure;

class NodeFolderTest {
  @Test
  void aFolderThatIsRefusedStaysAsItWas(@TempDir Path dir) throws IOException {
    var open = PosixFilePermissions.fromString("rwxr-xr-x");
    Path data = Files.setPosixFilePermissions(Files.createDirectory(dir.resolve("data")), open);
    Files.setPosixFilePermissions(dir, open);

    assertThatThrownBy(() -> NodeFolder.claim(storeIn(dir), "cluster", () -> {}))
        .hasMessageContaining("holds data");

    assertThat(Folders.list(dir)).containsExactly("data");
    assertThat(Files.getPosixFilePermissions(dir)).isEqualTo(open);
    assertThat(Files.getPosixFilePermissions(data)).isEqualTo(open);
  }

  @Test
  void aNodeThatMayNotStartLabelsNoFolder(@TempDir Path dir) {
    Runnable portTaken =
        () -> {
          throw new SetupFailure("the port is taken");
        };

    assertThatThrownBy(() -> NodeFolder.claim(storeIn(dir), "cluster", portTaken))
        .hasMessage("the port is taken");

    assertThat(Folders.list(dir)).isEmpty();
  }

  private static NodeSettings storeIn(Path dir) {
    return NodeSettings.parse(
        Map.of(
            "role", "store",
            "dir", dir.toString(),
            "address", "127.0.0.1:7003",
            "ledgers", "127.0.0.1:7001",
            "secret", "secret.json"));
  }
}
