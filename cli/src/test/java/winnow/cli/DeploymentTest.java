package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.Programs.CHECKOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The release's unit, Dockerfile and licences, as far as they can be tried without systemd or
 * Docker.
 */
@Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeploymentTest {
  @TempDir static Path folder;

  @BeforeAll
  static void unpack() throws Exception {
    Files.createDirectories(folder.resolve("unit/opt"));
    run(CHECKOUT.resolve("winnow").toString(), "release", "winnow.tar.gz");
    run("tar", "-xzf", "winnow.tar.gz", "-C", "unit/opt");
  }

  @Test
  void theirCommandsFormAClusterOnAJreAndEndOnSigterm() throws Exception {
    String jlink = Path.of(System.getProperty("java.home"), "bin", "jlink").toString();
    run(jlink, "--add-modules", "java.se,jdk.management,jdk.unsupported", "--output", "jre");
    assertThat(folder.resolve("jre/bin/javac")).doesNotExist();

    String script = CHECKOUT.resolve("cli/src/test/resources/deployment.sh").toString();
    String output = Programs.runInOwnNetwork(folder, "bash", script).succeeded();

    assertThat(output).contains("\"healthy\":true");
    assertThat(output.lines())
        .as(output)
        .filteredOn("jre/bin/java ended with 143"::equals)
        .hasSize(4);
  }

  @Test
  void systemdHasNoComplaintAboutTheUnit() throws Exception {
    SharedCluster.needs(SharedCluster.onPath("systemd-analyze").isPresent(), "systemd");
    run("cp", "-r", released("deploy").toString(), "units");
    for (String name :
        List.of(
            "winnow.service",
            "winnow@.service",
            "winnow-backup.service",
            "winnow-standby.service")) {
      Path unit = folder.resolve("units").resolve(name);
      Files.writeString(
          unit, Files.readString(unit).replace("=/opt/winnow/winnow", "=" + released("winnow")));
    }

    String complaints =
        run(
            "env",
            "SYSTEMD_UNIT_PATH=" + folder.resolve("units") + ":",
            "systemd-analyze",
            "verify",
            "winnow.service",
            "winnow@collector.service",
            "winnow-backup.service",
            "winnow-standby.service");

    assertThat(complaints).doesNotContain("winnow");
  }

  @Test
  void theLicencesAreThoseOfExactlyTheLibrariesThatAreShipped() throws IOException {
    List<String> groups =
        Pattern.compile("`([a-z0-9.-]+)`")
            .matcher(Files.readString(released("THIRD-PARTY.md")))
            .results()
            .map(group -> group.group(1) + ".")
            .toList();
    List<String> jars;
    try (Stream<Path> files = Files.list(released("lib"))) {
      jars =
          files
              .map(jar -> jar.getFileName().toString())
              .filter(jar -> !jar.contains("winnow"))
              .toList();
    }

    assertThat(jars)
        .isNotEmpty()
        .allMatch(jar -> groups.stream().anyMatch(jar::startsWith), "in THIRD-PARTY.md");
    assertThat(groups)
        .allMatch(group -> jars.stream().anyMatch(jar -> jar.startsWith(group)), "in lib/");
  }

  private static Path released(String name) {
    return folder.resolve("unit/opt/winnow").resolve(name);
  }

  private static String run(String... command) throws IOException, InterruptedException {
    return Programs.run(folder, command).succeeded();
  }
}
