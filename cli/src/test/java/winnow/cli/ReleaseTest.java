package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.Programs.CHECKOUT;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.cli.Programs.Result;
import winnow.server.local.LocalCluster;
import winnow.server.node.NodeProcess;
import winnow.simulator.Simulation;
import winnow.testkit.chaos.fault.Fault;
import winnow.world.World;

/** Builds the archive, and uses it outside the checkout as an operator would. */
@Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleaseTest {
  @TempDir static Path folder;

  @BeforeAll
  static void unpack() throws Exception {
    run(CHECKOUT.resolve("winnow").toString(), "release", "winnow.tar.gz").succeeded();
    run("tar", "-xzf", "winnow.tar.gz").succeeded();
  }

  @Test
  void theDemoPassesItsCheck() throws Exception {
    assertThat(run("winnow/winnow", "demo").succeeded())
        .containsIgnoringCase("audit")
        .doesNotContain("building");
  }

  @Test
  void nodesOutliveUpWithoutHoldingItsOutputUntilDown() throws Exception {
    String dir = "a cluster (100%)";
    try {
      // This reads the output to its end, which comes only when no process holds it.
      run(
              "winnow/winnow",
              "up",
              "--dir",
              dir,
              "--port=0",
              "--ledgers=1",
              "--stores=1",
              "--collectors=1",
              "--gateways=1")
          .succeeded();

      assertThat(run("winnow/winnow", "status", "--dir", dir).succeeded()).contains("healthy");
      assertOnlyANodesCode(LocalCluster.open(folder.resolve(dir)).process("store-1").orElseThrow());
    } finally {
      assertThat(run("winnow/winnow", "down", "--dir", dir).succeeded())
          .contains("Stopped 4 nodes");
    }
  }

  @Test
  void aTemporaryFolderThatCannotRunProgramsIsNamedWithItsCure() throws Exception {
    assertThat(runInOwnNetwork("noexec.sh"))
        .containsSubsequence(
            "is mounted noexec", "up ended with 1",
            "is mounted noexec", "salvage ended with 1");
  }

  @Test
  void theUpgradeStepsAreInTheArchive() {
    assertThat(folder.resolve("winnow/CHANGELOG.md")).content().contains("To upgrade");
  }

  @Test
  void aCommandWhoseOutputIsLostFails() throws Exception {
    for (String command : List.of("--version", "credentials --dir=lost")) {
      Result result = run("sh", "-c", "winnow/winnow " + command + " >/dev/full");

      assertThat(result.exit()).isOne();
      assertThat(result.output()).contains("output could not be written");
    }
  }

  @Test
  void thePythonExampleFindsItsProto() throws Exception {
    SharedCluster.needs(
        SharedCluster.onPath("grpc_python_plugin").isPresent(), "protobuf-compiler-grpc");

    run("winnow/examples/python/generate", "python").succeeded();

    assertThat(folder.resolve("python/winnow/v1/winnow_pb2_grpc.py")).isNotEmptyFile();
  }

  @Test
  void aMistypedDurationIsRefusedBeforeAnythingIsMade() throws Exception {
    Result result = run("winnow/winnow", "up", "--dir", "typo", "--grace", "5 minutes");

    assertThat(result.exit()).isEqualTo(2);
    assertThat(result.output()).contains("--grace", "'5 minutes' is not a duration");
    assertThat(folder.resolve("typo")).doesNotExist();
  }

  @Test
  void offLoopbackSeparateNodesFormAClusterThatSpeaksOnlyTls() throws Exception {
    assertThat(runInOwnNetwork("fleet.sh"))
        .containsSubsequence(
            "\"healthy\":true",
            "\"first\"",
            "no answer without TLS",
            "no answer without the authority");
  }

  @Test
  void aFleetRunKillsTheLeaderACollectorAndAStoreAndStillPassesItsCheck() throws Exception {
    assertThat(runInOwnNetwork("fleet-run.sh"))
        .containsPattern("killing ledger-192.0.2.[123]")
        .containsPattern("killing collector-192.0.2.[678]")
        .containsPattern("killing store-192.0.2.[678]")
        .containsPattern("starting store-192.0.2.[678]-1 again")
        .contains("clean audit", "check=passed");
  }

  private static void assertOnlyANodesCode(ProcessHandle node) throws IOException {
    List<String> words =
        Splitter.on('\0').splitToList(Files.readString(Path.of("/proc/" + node.pid(), "cmdline")));
    URL classPath = Path.of(words.get(words.indexOf("-cp") + 1)).toUri().toURL();
    try (var loader = new URLClassLoader(new URL[] {classPath}, null)) {
      assertThat(Stream.of(NodeProcess.class, Simulation.class, World.class, Fault.class))
          .filteredOn(
              type -> loader.getResource(type.getName().replace('.', '/') + ".class") != null)
          .containsExactly(NodeProcess.class);
    }
  }

  private static String runInOwnNetwork(String script) throws IOException, InterruptedException {
    Files.copy(CHECKOUT.resolve("cli/src/test/resources").resolve(script), folder.resolve(script));
    return Programs.runInOwnNetwork(folder, "bash", script).succeeded();
  }

  private static Result run(String... command) throws IOException, InterruptedException {
    return Programs.run(folder, command);
  }
}
