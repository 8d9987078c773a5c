package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What another user of the machine can still do. */
@ExtendWith(SharedCluster.Resolver.class)
class OtherUsersTest {
  private static final String OPEN = "journal/bugs/dead-tokens-worked-again.md";

  @TempDir Path scratch;
  private final SharedCluster cluster;

  OtherUsersTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  @ExpectedToFail(value = OPEN, withExceptions = AssertionError.class)
  void anExportThatAnyoneCanWriteIsNotImported() throws IOException {
    Path export = Files.createFile(scratch.resolve("export.jsonl"));
    Files.setPosixFilePermissions(export, PosixFilePermissions.fromString("rw-rw-rw-"));

    assertThat(cluster.winnow("import", export).err()).contains("not safe to use");
  }

  /** Without TLS, a client gives its token to whoever has the port while the cluster is stopped. */
  @Test
  @ExpectedToFail(value = OPEN, withExceptions = AssertionError.class)
  void aGatewayOnLoopbackProvesWhoItIs() {
    assertThat(cluster.file.gateways()).allMatch(url -> url.toString().startsWith("https:"));
  }
}
