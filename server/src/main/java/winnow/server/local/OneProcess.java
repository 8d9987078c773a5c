package winnow.server.local;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import winnow.model.Role;
import winnow.platform.Folders;
import winnow.platform.Libc;
import winnow.platform.SetupFailure;
import winnow.server.node.Durations;
import winnow.server.node.NodeJvm;
import winnow.server.node.NodeProcess;
import winnow.server.node.NodeSettings;
import winnow.server.node.Share;

/**
 * A whole database in one process. It is a {@link LocalCluster} with one node of each role, in the
 * same folders and on the same ports, so those nodes can later run apart and be joined by others.
 */
public final class OneProcess {
  /** In the order of their start. */
  private static final List<Role> ROLES =
      List.of(Role.LEDGER, Role.STORE, Role.COLLECTOR, Role.GATEWAY);

  /** With this much, no limit is lowered. */
  private static final int AMPLE_MIB = 4096;

  private static final int LEAST_MIB = ROLES.size() * Share.LEAST_MEMORY_MIB;

  private OneProcess() {}

  /**
   * Creates the database if there is none, and replaces this process by the one that serves it.
   *
   * @param memoryMib for the whole process. If it is not given, it stays as it was
   */
  public static void become(Path dir, LocalCluster.Options options, Optional<Integer> memoryMib)
      throws IOException {
    int machineMib = Share.machine().memoryMib();
    if (memoryMib.filter(asked -> asked < LEAST_MIB || asked > machineMib).isPresent()) {
      throw new SetupFailure(
          "--memory-mib must be from %d to this machine's %d, not %d."
              .formatted(LEAST_MIB, machineMib, memoryMib.get()));
    }
    if (!Folders.exists(dir.resolve(Layout.FILE))) {
      options.ledgers(1).stores(1).collectors(1).gateways(1);
      options.partitions(options.partitions.orElse(1));
      options.memoryMib(Math.clamp(machineMib / 2, LEAST_MIB, AMPLE_MIB) / ROLES.size());
    }
    memoryMib.ifPresent(whole -> options.memoryMib(whole / ROLES.size()));
    Path real = LocalCluster.prepareToServe(dir, options).dir();
    Folders.create(Folders.parent(log(real)));
    Folders.makePrivate(Folders.parent(log(real)));
    Optional<String> grace = options.grace.map(Durations::format);
    List<String> command =
        new ArrayList<>(
            NodeJvm.together(real, nodes(Layout.read(real), real, grace), OneProcess.class));
    command.add(real.toString());
    grace.ifPresent(command::add);
    Libc.exec(command);
  }

  /** The arguments are the folder, and any window that was asked for. */
  public static void main(String[] args) throws InterruptedException {
    Path dir = Path.of(args[0]);
    Optional<String> grace = Arrays.stream(args).skip(1).findFirst();
    NodeProcess.run(() -> nodes(Layout.read(dir), dir, grace), _ -> announce(dir, grace));
  }

  static Path log(Path dir) {
    return dir.resolve("logs/serve.log");
  }

  static void requireFit(Layout layout, Processes processes) {
    if (layout.slots().size() > ROLES.size()) {
      throw new SetupFailure(
          "this cluster has %d nodes, and 'serve' runs only one of each role. Start it with 'winnow up'."
              .formatted(layout.slots().size()));
    }
    if (!processes.running(layout).isEmpty()) {
      throw new SetupFailure("this database is already running. 'winnow down' stops it.");
    }
  }

  static List<NodeSettings> nodes(Layout layout, Path dir, Optional<String> grace) {
    // The window that the database began with must not undo a later 'winnow grace'.
    Optional<String> newGrace =
        grace.filter(it -> Durations.parse(it).toMillis() != layout.graceMs());
    return ROLES.stream()
        .map(
            role -> {
              Map<String, String> text =
                  new HashMap<>(layout.settings(dir, layout.of(role).getFirst()));
              text.put("log", log(dir).toString());
              // One lane for each role. Every further thread would cost an idle site CPU.
              text.put("cores", "1");
              if (newGrace.isPresent() && role == Role.LEDGER) {
                text.remove("first-grace");
                text.put("grace", newGrace.get());
              }
              return NodeSettings.parse(text);
            })
        .toList();
  }

  private static void announce(Path dir, Optional<String> grace) {
    LocalCluster cluster = LocalCluster.open(dir);
    cluster.publish();
    Readiness readiness = cluster.readiness();
    try {
      while (!Processes.within(Duration.ofMinutes(1), readiness::takesCommits)) {
        System.out.printf(
            "No commits are taken yet: %s. See %s.%n", readiness.obstacle(), log(dir));
      }
    } catch (SetupFailure awaitsImport) {
      System.out.println(awaitsImport.getMessage());
      return;
    }
    readiness
        .grace()
        .map(Durations::format)
        .filter(window -> grace.isPresent() && !grace.get().equals(window))
        .ifPresent(
            window ->
                System.out.printf(
                    "The grace window stays at %s, since --grace only lengthens it, and only once for each value. 'winnow grace' sets it.%n",
                    window));
    System.out.printf(
        """
        Winnow takes commits at %s, and logs to %s.
        Applications need %s, and the operator's token is in cluster.json beside it.
        There is only one copy of the data. It survives a crash, but not the loss of this disk, so run 'winnow backup'.
        """,
        cluster.file().gateways().getFirst(), log(dir), dir.resolve(ClusterFile.FOR_APPLICATIONS));
  }
}
