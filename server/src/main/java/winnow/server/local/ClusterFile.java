package winnow.server.local;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.model.Role;
import winnow.platform.Folders;
import winnow.platform.JsonFiles;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;
import winnow.platform.net.Address;
import winnow.platform.security.Secret;

/**
 * A local cluster's cluster.json: all that a client or a script needs to use it.
 *
 * @param gateways base URLs
 * @param token the operator's
 * @param applicationToken one that can only read and commit
 * @param monitoringToken one for the status and the metrics alone
 * @param authority the PEM file to trust, if the gateways serve TLS
 */
public record ClusterFile(
    List<String> gateways,
    String token,
    String applicationToken,
    String monitoringToken,
    @Nullable String authority,
    List<Node> nodes) {

  static final String FOR_APPLICATIONS = "application.json";

  private static final String NAME = "cluster.json";

  /** The part of the file that an application needs, which is also written apart. */
  record ForApplications(List<String> gateways, String applicationToken) {}

  /**
   * One node.
   *
   * @param pid of the process that was last started for it, which may have ended since
   * @param joining true for a ledger node that is not a member yet, and otherwise absent
   */
  public record Node(
      String name,
      String role,
      long pid,
      String dir,
      String address,
      String log,
      @Nullable Boolean joining) {}

  public static ClusterFile read(Path dir) {
    if (!Folders.exists(dir.resolve(NAME))) {
      throw noCluster(dir);
    }
    return JsonFiles.read(TrustedPaths.requireSecret(dir.resolve(NAME)), ClusterFile.class);
  }

  /**
   * The URLs of the gateways that run, once one does or the time is up. Anything may have taken a
   * stopped gateway's port, and would hear the token.
   */
  public static List<String> awaitGateways(Path dir, Duration patience) throws IOException {
    return awaitRunning(dir, Role.GATEWAY, patience).stream()
        .map(slot -> url(slot.http()))
        .toList();
  }

  /**
   * Whether a ledger node runs in this folder, once one does or the time is up. A copy of a folder
   * has the same addresses and secret, so the original's nodes would answer for it.
   */
  public static boolean awaitALedger(Path dir, Duration patience) throws IOException {
    return !awaitRunning(dir, Role.LEDGER, patience).isEmpty();
  }

  private static List<Layout.Slot> awaitRunning(Path dir, Role role, Duration patience)
      throws IOException {
    Layout layout = Layout.read(dir);
    Processes processes = new Processes(dir.toRealPath());
    List<Layout.Slot> slots = new ArrayList<>();
    Processes.within(
        patience,
        () -> {
          Map<String, ProcessHandle> running = processes.running(layout);
          return slots.addAll(
              layout.of(role).stream().filter(slot -> running.containsKey(slot.name())).toList());
        });
    return slots;
  }

  private static String url(Address http) {
    return (http.isLoopback() ? "http://" : "https://") + http;
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role.equals(role.word())).toList();
  }

  public List<Address> ledgers() {
    return nodes(Role.LEDGER).stream()
        .filter(node -> node.joining == null)
        .map(node -> Address.parse(node.address))
        .toList();
  }

  static SetupFailure noCluster(Path dir) {
    return new SetupFailure(
        "there is no cluster in " + dir + ". Check --dir, or start one with 'winnow up'.");
  }

  /** Rewrites the file. A node that is not running keeps its last pid, since 0 means a group. */
  static void publish(Path dir, Layout layout, Secret secret, Map<String, ProcessHandle> running) {
    boolean served = running.values().stream().anyMatch(new Processes(dir)::serves);
    Map<String, Long> pids = new HashMap<>();
    if (Folders.exists(dir.resolve(NAME))) {
      read(dir).nodes.forEach(node -> pids.put(node.name, node.pid));
    }
    running.forEach((name, process) -> pids.put(name, process.pid()));
    List<Node> nodes = new ArrayList<>();
    for (Layout.Slot slot : layout.slots()) {
      Long pid = pids.get(slot.name());
      if (pid != null) {
        nodes.add(
            new Node(
                slot.name(),
                slot.role().word(),
                pid,
                dir.resolve(slot.name()).toString(),
                slot.address().toString(),
                (served ? OneProcess.log(dir) : Layout.log(dir, slot)).toString(),
                slot.joining()));
      }
    }
    List<Address> gateways = layout.of(Role.GATEWAY).stream().map(Layout.Slot::http).toList();
    List<String> urls = gateways.stream().map(ClusterFile::url).toList();
    JsonFiles.write(
        dir.resolve(FOR_APPLICATIONS), new ForApplications(urls, secret.applicationToken()));
    JsonFiles.write(
        dir.resolve(NAME),
        new ClusterFile(
            urls,
            secret.token(),
            secret.applicationToken(),
            secret.monitoringToken(),
            gateways.stream().allMatch(Address::isLoopback)
                ? null
                : dir.resolve(Secret.AUTHORITY_FILE).toString(),
            nodes));
  }
}
