package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.platform.Folders;
import winnow.platform.TrustedPaths;
import winnow.platform.security.Secret;
import winnow.server.node.SettingsFile;
import winnow.testkit.TestCluster;

/** No command relies on what another user could have written. */
class ForeignFilesTest {
  private static final String REFUSAL = "is not safe to use";
  private static final int STRANGER = 54_321;

  @TempDir(factory = WhereAllCanEnter.class)
  Path scratch;

  /** The usual temporary folder may be private, which would protect any secret in it. */
  static final class WhereAllCanEnter implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      return Files.createTempDirectory(Path.of("/tmp"), "winnow-foreign-");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderThatAnotherOwnsOrCanWriteIsLeftAlone(boolean owned) throws IOException {
    Path dir = scratch.resolve("db");
    Secret.create(dir);
    for (String name : List.of("layout.json", "cluster.json")) {
      Files.writeString(dir.resolve(name), "{}");
    }
    List<String> before = Folders.list(dir);
    if (owned) {
      giveAway(dir);
    } else {
      setMode(dir, 0777);
    }

    for (String command : List.of("up", "down", "status", "credentials", "force-recovery")) {
      assertThat(failure(command, "--dir", dir.toString())).contains(REFUSAL);
    }
    assertThat(failure("up", "--dir", dir + "/below")).contains(REFUSAL);
    assertThatThrownBy(() -> BackupFolder.open(BackupFiles.in(dir), 1, 1, _ -> {}))
        .hasMessageContaining(REFUSAL);
    assertThat(Folders.list(dir)).isEqualTo(before);
  }

  @Test
  void upTakesNoSecretOrNodeFolderThatOthersCanWrite() throws IOException {
    Secret.create(scratch);
    setMode(scratch.resolve(Secret.FILE), 0666);
    String[] up = {"up", "--dir", scratch.toString(), "--port", "0"};
    assertThat(failure(up)).contains(Secret.FILE + " " + REFUSAL);

    setMode(scratch.resolve(Secret.FILE), 0600);
    setMode(Files.createDirectory(scratch.resolve("store-2")), 0777);
    assertThat(failure(up)).contains("store-2 " + REFUSAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {0604, 0640})
  void aSecretThatOthersCanReachAndReadIsRefused(int mode) throws IOException {
    assumeRoot();
    Secret.create(scratch);
    Path file = setMode(scratch.resolve(Secret.FILE), mode);
    Files.setAttribute(file, "unix:gid", STRANGER);
    setMode(scratch, 0700);
    Secret.read(file);

    setMode(scratch, 0711);

    assertThatThrownBy(() -> Secret.read(file)).hasMessageContainingAll(REFUSAL, "can be read");
  }

  /** The file's group is its owner's own, so its mode alone looks harmless. */
  @ParameterizedTest
  @CsvSource({"r, can be read", "w, can be written"})
  void anAccessListCounts(String right, String fault) throws IOException, InterruptedException {
    Secret.create(setMode(scratch, 0755));
    Path file = scratch.resolve(Secret.FILE);
    Programs.run(scratch, "setfacl", "-m", "u:0:" + right, Secret.FILE);
    Secret.read(file);

    Programs.run(scratch, "setfacl", "-m", "u:" + STRANGER + ":" + right, Secret.FILE);

    assertThatThrownBy(() -> Secret.read(file)).hasMessageContainingAll(REFUSAL, fault);
  }

  @Test
  void nothingIsSentToWhatHasTakenAStoppedClustersPort() throws IOException {
    try (TestCluster cluster = TestCluster.throwaway(scratch, TestCluster.smallest());
        ServerSocketChannel stranger = ServerSocketChannel.open()) {
      URI gateway = URI.create(cluster.access().gateways().getFirst());
      cluster.local().kill("gateway-1");
      stranger.bind(new InetSocketAddress(gateway.getHost(), gateway.getPort()));
      stranger.configureBlocking(false);

      String dir = Folders.parent(cluster.local().folder("gateway-1")).toString();
      String errors = failure("status", "--dir", dir, "--timeout", "1s");

      assertThat(stranger.accept()).as("a connection").isNull();
      assertThat(errors).contains("UNAVAILABLE", "winnow up");
    }
  }

  @Test
  void norAreSettingsOrAnAuthorityTaken() throws IOException {
    Path file = setMode(Files.writeString(scratch.resolve("file"), ""), 0666);

    assertThatThrownBy(() -> SettingsFile.read(file)).hasMessageContaining(REFUSAL);
    assertThat(failure("status", "--url=https://127.0.0.1:1", "--token=t", "--authority=" + file))
        .contains(REFUSAL);
  }

  @Test
  void aSharedTemporaryFolderMayLeadToOursButNotThroughAnothersLink() throws IOException {
    Path shared = setMode(Files.createDirectory(scratch.resolve("tmp")), 01777);
    Path ours = Files.createDirectory(shared.resolve("ours"));
    Path link = Files.createSymbolicLink(shared.resolve("link"), Path.of("../tmp/ours"));
    List.of(ours, link, link.resolve("new/folder"), Path.of("/dev/null"))
        .forEach(TrustedPaths::require);
    assertThatThrownBy(() -> TrustedPaths.require(shared)).hasMessageContaining(REFUSAL);

    giveAway(link);
    assertThatThrownBy(() -> TrustedPaths.require(link)).hasMessageContaining("belongs to");
  }

  @Test
  void aLinkOfOursIsFollowed() throws IOException {
    Path open = setMode(Files.createDirectory(scratch.resolve("open")), 0777);
    Path link = Files.createSymbolicLink(scratch.resolve("link"), open.resolve("missing"));
    Path loop = Files.createSymbolicLink(scratch.resolve("loop"), Path.of("loop"));

    assertThatThrownBy(() -> TrustedPaths.require(link)).hasMessageContaining(open + " can be");
    assertThatThrownBy(() -> TrustedPaths.require(loop)).hasMessageContaining("too many links");
  }

  private static String failure(String... arguments) {
    StringWriter errors = new StringWriter();
    assertThat(Main.commandLine().setErr(new PrintWriter(errors)).execute(arguments)).isOne();
    return errors.toString();
  }

  private static Path setMode(Path path, int mode) throws IOException {
    return Files.setAttribute(path, "unix:mode", mode);
  }

  private static void assumeRoot() {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can change an owner");
  }

  private static void giveAway(Path path) throws IOException {
    assumeRoot();
    Files.setAttribute(path, "unix:uid", STRANGER, LinkOption.NOFOLLOW_LINKS);
  }
}
