package winnow.platform.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.world.real.Strace;

class SecretTest {
  @Test
  void noSecretIsMadeUntilTheAuthorityIsOnTheDisk(@TempDir Path folder) throws IOException {
    List<Path> authority = List.of(folder.resolve(Secret.AUTHORITY_FILE));
    try (var _ = Strace.inject("fsync,fdatasync", "error=EIO", authority)) {
      assertThatThrownBy(() -> Secret.create(folder)).isInstanceOf(UncheckedIOException.class);
    }

    assertThat(folder.resolve(Secret.FILE)).doesNotExist();
  }
}
