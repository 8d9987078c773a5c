package winnow.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.platform.Libc;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.world.real.Strace;

/**
 * What a start and a copy do to a partition's folder, with each of their system calls failing in
 * turn.
 */
@Isolated("a process can have only one tracer")
class FailingCallsTest extends Stored {
  private static final byte[] BODY = {1, 2, 3};
  private static final List<Object> WHOLE = List.of(1L, 2L, "0.seg", 3L, (byte) 3);

  /** A call may fail harmlessly, so it goes on until so many in a row have made no difference. */
  private static final int QUIET_TURNS = 6;

  @ParameterizedTest
  @ValueSource(strings = {"%%stat,access", "openat", "read,pread64", "getdents64"})
  void anErrorIsNeverTakenForDamageOrForNothingThere(String calls) throws IOException {
    try (KeyValues table = disk.openKeyValues("0/rows");
        DataFile segment = disk.openFile("0/files/0.seg")) {
      table.write(List.of(new KeyValues.Change(Keys.of('r', 1), BODY)));
      table.compact(Keys.of('r'), Keys.after('r'));
      table.write(List.of(new KeyValues.Change(Keys.of('r', 2), BODY)));
      segment.write(0, ByteBuffer.wrap(BODY));
    }
    int errors = 0;
    for (int turn = 1, quiet = 0; quiet < QUIET_TURNS; turn++) {
      try (var _ = Strace.inject(calls, "error=EIO:when=" + turn, everyPath())) {
        assertThat(readAll()).as("with call %d failing", turn).isEqualTo(WHOLE);
        quiet++;
      } catch (UncheckedIOException reported) {
        errors++;
        quiet = 0;
      }
      assertThat(readAll()).as("after call %d failed", turn).isEqualTo(WHOLE);
    }
    assertThat(errors).isPositive();
  }

  @Test
  void aPageCacheThatCouldNotBeDroppedIsAnError() throws IOException {
    Path file = Files.write(folder.resolve("file"), BODY);
    try (var _ = Strace.inject("fadvise64", "error=EIO", List.of(file))) {
      assertThatThrownBy(() -> Libc.dropFromPageCache(file)).hasMessageContaining("errno 5");
    }
  }

  private List<Object> readAll() {
    List<Object> found = new ArrayList<>();
    if (disk.list("").contains("0")) {
      try (KeyValues table = disk.openKeyValues("0/rows");
          KeyValueReader.Scan scan = table.scan(Keys.of('r'), Keys.after('r'))) {
        while (scan.next()) {
          found.add(Keys.number(scan.key(), 0));
        }
      }
      for (String name : disk.list("0/files")) {
        try (DataFile segment = disk.openFile("0/files/" + name)) {
          found.addAll(List.of(name, segment.size(), segment.read(2, 1)[0]));
        }
      }
    }
    return found;
  }

  private List<Path> everyPath() throws IOException {
    try (Stream<Path> paths = Files.walk(folder.resolve("data"))) {
      return paths.toList();
    }
  }
}
