package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParseResult;

class PathOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "up, --dir=, the path is empty",
    "credentials, --dir=~/keys, only a shell",
    "restore, --from=“/backups”, only a shell",
    "backup, --to=gs://bucket/winnow, only local paths",
    "backup, --to=s3://key:secret@bucket/winnow, write s3://BUCKET/PREFIX",
    "backup, --to=s3://127.0.0.1:9000/bucket, goes in --endpoint",
    "backup, --to=s3://bucket/a/../b, no part of the prefix",
    "restore, --endpoint=127.0.0.1:9000, write https://HOST:PORT",
    "export, s3://bucket/site.jsonl, only local paths",
    "backup, --to=s3:bucket, only local paths",
    "backup, --to=backups.example:/srv, only local paths",
    "backup, --to=backups.example:winnow, only local paths",
    "backup, --to=nas-1:backups, only local paths",
    "backup, --to=10.0.0.15:2027, only local paths",
    "backup, --to=[fd00::1]:/srv, only local paths",
    "export, me@backups.example:site.jsonl, only local paths",
    "import, https://files.example/site.jsonl, only local paths",
    "up, --dir=file:///srv/winnow, only local paths"
  })
  void aPathThatWouldEndUpInTheWorkingDirectoryIsRefused(
      String command, String option, String cause) {
    assertThatThrownBy(() -> Main.commandLine().parseArgs(command, option))
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"./s3://bucket", "/srv/a:/b", "site-2027-01-10T02:30.jsonl", "-"})
  void aColonElsewhereIsPartOfTheName(String path) {
    ParseResult export = Main.commandLine().parseArgs("export", "--dir=db", path).subcommand();

    assertThat(export.matchedPositionalValue(0, Path.of(""))).isEqualTo(Path.of(path));
  }
}
