package winnow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.platform.security.Secret;

/** One store, started or run in every wrong way. Its ledger is a socket that never answers. */
@Timeout(120)
class NodeProcessTest {
  @TempDir Path folder;
  private final Map<String, String> settings = new HashMap<>();
  private final List<Process> started = new ArrayList<>();
  private ServerSocket ledger;

  @BeforeEach
  void describeAStore() throws IOException {
    Secret.create(folder.resolve("ours"));
    ledger = listen();
    settings.put("role", "store");
    settings.put("name", "store-1");
    settings.put("dir", folder.resolve("store").toString());
    settings.put("secret", folder.resolve("ours").resolve(Secret.FILE).toString());
    settings.put("ledgers", "127.0.0.1:" + ledger.getLocalPort());
    try (ServerSocket free = listen()) {
      settings.put("address", "127.0.0.1:" + free.getLocalPort());
    }
  }

  @AfterEach
  void stopAll() throws IOException {
    started.forEach(NodeProcessTest::kill);
    ledger.close();
  }

  @Test
  void aFolderInUseIsRefusedUntilItsNodeIsKilled() throws Exception {
    Process first = running();

    assertThat(refusal()).contains("is in use by a running node");

    kill(first);
    running();
    assertThat(folder.resolve("store/logs/node.log")).content().contains("Started store-1");
  }

  @Test
  void aFolderIsRefusedToAnotherClusterRoleOrVersion() throws Exception {
    kill(running());
    Path label = folder.resolve("store/node.json");
    String original = Files.readString(label);

    settings.put("role", "collector");
    assertThat(refusal()).contains("belongs to the store store-1");

    Secret.create(folder.resolve("theirs"));
    settings.put("secret", folder.resolve("theirs").resolve(Secret.FILE).toString());
    assertThat(refusal()).contains("belongs to another cluster");
    assertThat(label).hasContent(original);

    Files.writeString(label, original.replaceFirst("\"format\" : \\d+", "\"format\" : 99"));
    assertThat(refusal()).contains("has format 99");

    Files.delete(label);
    assertThat(refusal()).contains("holds data but no node.json");
  }

  @Test
  void itsAllocatorIsToldToKeepLittleFreedMemory() throws Exception {
    String environment = Files.readString(Path.of("/proc/" + running().pid() + "/environ"));

    assertThat(Splitter.on('\0').split(environment))
        .filteredOn(it -> it.startsWith("MALLOC_"))
        .contains("MALLOC_ARENA_MAX=2", "MALLOC_MMAP_THRESHOLD_=262144");
  }

  @Test
  void aStoreAnswersProbesWhileNoLedgerAnswersIt() throws Exception {
    try (ServerSocket free = listen()) {
      settings.put("probes", "127.0.0.1:" + free.getLocalPort());
    }
    running();

    assertThat(probe("/healthz").statusCode()).isEqualTo(200);
    assertThat(probe("/readyz").statusCode()).isEqualTo(503);
    assertThat(probe("/metrics").body())
        .contains("winnow_own_figure{name=\"heap_limit_bytes\",node=\"store-1\"")
        .doesNotContain("secret");
  }

  private HttpResponse<String> probe(String path) throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      URI url = URI.create("http://" + settings.get("probes") + path);
      return http.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void itsCompactionsYieldALittleButCannotBeStarved() throws Exception {
    Path process = Path.of("/proc/" + running().pid());
    List<Integer> compactions = new ArrayList<>();
    try (Stream<Path> threads = Files.list(process.resolve("task"))) {
      for (Path thread : threads.toList()) {
        try {
          if (Files.readString(thread.resolve("comm")).startsWith("rocksdb:low")) {
            compactions.add(niceness(thread));
          }
        } catch (IOException ended) {
          // Only other threads end.
        }
      }
    }

    assertThat(compactions).containsOnly(Math.max(5, niceness(process)));
  }

  private static int niceness(Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    return Integer.parseInt(
        Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')'))).get(17));
  }

  @Test
  void aTakenPortIsNamed() throws Exception {
    settings.put("address", settings.get("ledgers"));

    assertThat(refusal()).contains("port " + ledger.getLocalPort(), "in use");
  }

  @Test
  void aMissingSecretSaysHowToMakeOne() throws Exception {
    settings.put("secret", folder.resolve("nothing").toString());

    assertThat(refusal()).contains("winnow credentials");
    assertThat(folder.resolve("store")).doesNotExist();
  }

  @Test
  void aRunningNodeWhoseDiskIsTakenAwayExitsWithStatusOne() throws Exception {
    Process node = running();

    Path moved = Files.move(folder.resolve("store"), folder.resolve("moved"));

    assertThat(node.waitFor()).isEqualTo(1);
    assertThat(moved.resolve("logs/node.log")).content().contains("ERROR");
  }

  private Process running() throws IOException {
    Process node = start();
    assertThat(node.inputReader().readLine()).startsWith("store-1 listens on");
    return node;
  }

  private String refusal() throws IOException, InterruptedException {
    Process node = start();
    try (BufferedReader output = node.inputReader()) {
      assertThat(node.waitFor()).isEqualTo(1);
      return output.readAllAsString();
    }
  }

  private Process start() throws IOException {
    started.add(new ProcessBuilder(NodeJvm.command(settings, 1)).redirectErrorStream(true).start());
    return started.getLast();
  }

  private static void kill(Process node) {
    node.destroyForcibly().onExit().join();
  }

  private static ServerSocket listen() throws IOException {
    return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }
}
