package winnow.testkit;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.backup.DirectClient;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.model.message.LedgerCalls;
import winnow.server.local.ClusterFile;
import winnow.server.local.LocalCluster;
import winnow.v1.StatusReply;
import winnow.v1.StoredObject;

/**
 * The cluster that a run drives: a throwaway one, one in a folder, or one known only by its URLs.
 */
public final class TestCluster implements AutoCloseable {
  /** A node's process on this machine. */
  public record Node(String name, String role, long pid, Path folder) {}

  /** What a client needs. {@code authority} is the PEM file to trust for https. */
  public record Access(List<String> gateways, String token, @Nullable Path authority) {
    static Access of(ClusterFile file) {
      String authority = file.authority();
      return new Access(
          file.gateways(), file.token(), authority == null ? null : Path.of(authority));
    }
  }

  private static final Deque<TestCluster> OPEN = new ConcurrentLinkedDeque<>();

  private final Access access;
  private final @Nullable LocalCluster local;
  private final @Nullable Thread disposal;
  private final WinnowClient client;
  private final Supplier<DirectClient> visits;

  private TestCluster(
      Access access,
      @Nullable LocalCluster local,
      @Nullable Thread disposal,
      Supplier<DirectClient> visits) {
    this.visits = visits;
    this.access = access;
    this.local = local;
    this.disposal = disposal;
    this.client = connect(1);
    OPEN.add(this);
  }

  /** One node of each role, with two partitions, on free ports. */
  public static LocalCluster.Options smallest() {
    return new LocalCluster.Options()
        .port(0)
        .partitions(2)
        .ledgers(1)
        .stores(1)
        .collectors(1)
        .gateways(1);
  }

  /** The default cluster, in a new folder under {@code parent}. It goes when closed, or on exit. */
  public static TestCluster throwaway(Path parent, LocalCluster.Options options) {
    try {
      Path dir = Files.createTempDirectory(Files.createDirectories(parent), "winnow-");
      LocalCluster local = LocalCluster.up(dir, options);
      var disposal = new Thread(() -> dispose(local));
      Runtime.getRuntime().addShutdownHook(disposal);
      return new TestCluster(
          Access.of(local.file()), local, disposal, () -> DirectClient.local(dir));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot make a folder in " + parent + ": " + e, e);
    }
  }

  public static TestCluster in(Path dir) {
    LocalCluster local = LocalCluster.open(dir);
    return new TestCluster(Access.of(local.file()), local, null, () -> DirectClient.local(dir));
  }

  public static TestCluster at(Access access, Supplier<DirectClient> visits) {
    return new TestCluster(access, null, null, visits);
  }

  /**
   * A way to the nodes themselves, for an import. The caller closes it. Returns once the ledger has
   * answered, which a crowded machine may take long to do.
   */
  public DirectClient visit() {
    DirectClient visit = visits.get();
    visit.askLedger(new LedgerCalls.GetNewest());
    return visit;
  }

  public Access access() {
    return access;
  }

  public WinnowClient client() {
    return client;
  }

  /** Another client, for the caller to close, with at least this many connections in all. */
  public WinnowClient connect(int connections) {
    return connect(connections, Duration.ofMinutes(3));
  }

  private WinnowClient connect(int connections, Duration timeout) {
    var builder =
        WinnowClient.builder(access.gateways(), access.token())
            .connectionsPerGateway(Math.ceilDiv(connections, access.gateways().size()))
            .timeout(timeout)
            .directCallbacks();
    Path authority = access.authority();
    return (authority == null ? builder : builder.trust(authority)).connect();
  }

  public boolean isUnused() {
    return isUnused(client);
  }

  /** A new database's only commit is the one that made its empty root. */
  public static boolean isUnused(WinnowClient client) {
    StoredObject root = client.read(0);
    return client.status().getCommits() <= 1
        && root.getRefsCount() == 0
        && root.getData().isEmpty();
  }

  public boolean isLocal() {
    return local != null;
  }

  public LocalCluster local() {
    if (local == null) {
      throw new IllegalArgumentException(
          "this scenario stops and starts nodes, so it needs --dir or a cluster of its own");
    }
    return local;
  }

  /** The nodes on this machine, if any. */
  public List<Node> nodes() {
    return local == null
        ? List.of()
        : local.file().nodes().stream()
            .map(node -> new Node(node.name(), node.role(), node.pid(), Path.of(node.dir())))
            .toList();
  }

  public List<Node> nodes(String role) {
    return nodes().stream().filter(node -> node.role().equals(role)).toList();
  }

  /** A line for each open cluster, the newest first. */
  static String standings() {
    return OPEN.reversed().stream().map(it -> "\n" + it.standing()).collect(Collectors.joining());
  }

  private String standing() {
    try (WinnowClient impatient = connect(1, Duration.ofSeconds(20))) {
      StatusReply status = impatient.status();
      return "%s Lags in ms: analysis %d, reclaim %d, purge %d, erasure %d. Reclaimed: %d. %s"
          .formatted(
              status.getSummary(),
              status.getAnalysisLagMs(),
              status.getReclaimLagMs(),
              status.getPurgeLagMs(),
              status.getErasureLagMs(),
              status.getObjectsReclaimed(),
              status.getBlockersList());
    } catch (WinnowException e) {
      return "No status: " + e.getMessage();
    }
  }

  public void awaitHealthy() {
    Time.await(
        Time.PROMISE, () -> "the cluster is not healthy", () -> client.status().getHealthy());
  }

  @Override
  public void close() {
    OPEN.remove(this);
    client.close();
    if (disposal != null && Runtime.getRuntime().removeShutdownHook(disposal)) {
      dispose(local());
    }
  }

  private static void dispose(LocalCluster local) {
    local.down();
    try {
      MoreFiles.deleteRecursively(local.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + local.dir() + ": " + e, e);
    }
  }
}
