package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ExportTargetTest {
  @Test
  void theReportGoesToStandardOutputOnlyIfTheExportIsAFile(@TempDir Path folder)
      throws IOException {
    ExportTarget target = new ExportTarget();
    CommandLine command = new CommandLine(target);

    target.file = Files.createFile(folder.resolve("export"));
    assertThat(target.notes(command)).isSameAs(command.getOut());
    target.file = Path.of("/dev/null");
    assertThat(target.notes(command)).isSameAs(command.getErr());
  }
}
