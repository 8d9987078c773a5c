package winnow.server.local;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.model.Role;
import winnow.platform.JsonFiles;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;
import winnow.platform.net.Address;
import winnow.platform.security.Secret;
import winnow.server.node.Durations;
import winnow.server.node.NodeSettings;
import winnow.server.node.Share;

/**
 * Which nodes a local cluster has, and where. It is kept outside their folders, so that a node
 * whose folder was emptied returns as itself.
 *
 * @param stores how many the database was founded with; likewise {@code collectors}
 * @param memoryMib what each node plans for; if null, its part of the machine's
 * @param racks the nodes of each role take turns among so many; if null, each node is its own
 */
record Layout(
    int format,
    int port,
    int partitions,
    long graceMs,
    int stores,
    int collectors,
    @Nullable Integer memoryMib,
    @Nullable Integer racks,
    List<Slot> slots) {

  static final String FILE = "layout.json";

  private static final int FORMAT = 1;
  private static final int MOST_NODES = 1000;
  private static final List<Role> ROLES =
      List.of(Role.GATEWAY, Role.LEDGER, Role.RELAY, Role.STORE, Role.COLLECTOR);

  /**
   * One node's place.
   *
   * @param httpPort 0 unless it is a gateway
   * @param wrapper a command that runs the node's own
   * @param joining true for a ledger node that is not a member yet, and otherwise null
   */
  record Slot(
      String name,
      Role role,
      String host,
      int port,
      int httpPort,
      List<String> wrapper,
      @Nullable Boolean joining) {
    boolean isMember() {
      return role == Role.LEDGER && joining == null;
    }

    int number() {
      return Integer.parseInt(name.substring(name.lastIndexOf('-') + 1));
    }

    Address address() {
      return new Address(host, port);
    }

    Address http() {
      return new Address(host, httpPort);
    }

    int lastPort() {
      return role == Role.LEDGER ? port + 1 : port;
    }
  }

  static Layout read(Path dir) {
    Layout layout = JsonFiles.read(TrustedPaths.require(dir.resolve(FILE)), Layout.class);
    if (layout.format != FORMAT) {
      throw new SetupFailure(
          "%s has format %d, and this version reads only format %d."
              .formatted(dir.resolve(FILE), layout.format, FORMAT));
    }
    return layout;
  }

  /** A new cluster whose ports start at {@code port}. */
  static Layout found(LocalCluster.Options options, int port) {
    Map<Role, Integer> counts =
        new EnumMap<>(Map.of(Role.LEDGER, 3, Role.STORE, 3, Role.COLLECTOR, 3, Role.GATEWAY, 2));
    counts.putAll(options.counts);
    int ledgers = counts.getOrDefault(Role.LEDGER, 0);
    if (ledgers > 0 && ledgers % 2 == 0) {
      throw new SetupFailure(
          "the ledger needs an odd number of members, such as 3 or 5, and not " + ledgers + ".");
    }
    int stores = counts.getOrDefault(Role.STORE, 0);
    int collectors = counts.getOrDefault(Role.COLLECTOR, 0);
    int usualPartitions =
        Math.max(Math.clamp(Share.machine().cores() / 2, 4, 16), Math.max(stores, collectors));
    return new Layout(
            FORMAT,
            port,
            options.partitions.orElse(usualPartitions),
            options.grace.orElse(NodeSettings.DEFAULT_GRACE).toMillis(),
            stores,
            collectors,
            null,
            options.racks.orElse(null),
            List.of())
        .with(counts, options);
  }

  /** This cluster with the nodes that the options add. Refuses any other change. */
  Layout grow(LocalCluster.Options options) {
    refuseChange("port", options.port.filter(asked -> asked != 0), port);
    refuseChange("partitions", options.partitions, partitions);
    refuseChange("racks", options.racks, racks == null ? slots.size() : racks);
    return with(options.counts, options);
  }

  /** This cluster, whose ledger now has the members at these addresses. */
  Layout withMembers(List<String> addresses) {
    List<Slot> all = new ArrayList<>();
    for (Slot slot : slots) {
      if (addresses.contains(slot.address().toString())) {
        all.add(new Slot(slot.name, slot.role, slot.host, slot.port, 0, slot.wrapper, null));
      } else if (!slot.isMember()) {
        all.add(slot);
      }
    }
    return new Layout(format, port, partitions, graceMs, stores, collectors, memoryMib, racks, all);
  }

  List<Slot> of(Role role) {
    return slots.stream().filter(slot -> slot.role == role).toList();
  }

  Slot slot(String name) {
    return slots.stream()
        .filter(slot -> slot.name.equals(name))
        .findAny()
        .orElseThrow(() -> new SetupFailure("this cluster has no node called " + name + "."));
  }

  /** The node's {@link NodeSettings}, as text. */
  Map<String, String> settings(Path dir, Slot slot) {
    Share share = Share.machine().amongLocal(slots.size());
    Map<String, String> text = new TreeMap<>();
    text.put("role", slot.role.word());
    text.put("name", slot.name);
    text.put("rack", racks == null ? slot.name : "rack-" + ((slot.number() - 1) % racks + 1));
    text.put("dir", dir.resolve(slot.name).toString());
    text.put("log", log(dir, slot).toString());
    text.put("secret", dir.resolve(Secret.FILE).toString());
    text.put("address", slot.address().toString());
    text.put(
        "ledgers",
        of(Role.LEDGER).stream()
            .filter(each -> each.isMember() || each.equals(slot))
            .map(each -> each.address().toString())
            .collect(Collectors.joining(",")));
    text.put("cores", String.valueOf(share.cores()));
    text.put("memory-mib", String.valueOf(memoryMib == null ? share.memoryMib() : memoryMib));
    if (slot.role == Role.GATEWAY) {
      text.put("http", slot.http().toString());
    }
    if (slot.role == Role.LEDGER) {
      text.put("partitions", String.valueOf(partitions));
      text.put("first-grace", Durations.format(Duration.ofMillis(graceMs)));
      text.put("stores", String.valueOf(stores));
      text.put("collectors", String.valueOf(collectors));
    }
    return text;
  }

  static Path log(Path dir, Slot slot) {
    return dir.resolve("logs").resolve(slot.name + ".log");
  }

  /** New nodes take the ports after the last in use: first the gateways' public ones. */
  private Layout with(Map<Role, Integer> counts, LocalCluster.Options options) {
    counts.forEach(this::checkCount);
    List<Slot> all = new ArrayList<>(slots);
    int nextHttp = slots.isEmpty() ? port : slots.getLast().lastPort() + 1;
    int next =
        nextHttp + Math.max(0, counts.getOrDefault(Role.GATEWAY, 0) - of(Role.GATEWAY).size());
    for (Role role : ROLES) {
      for (String name : unusedNames(role, counts.getOrDefault(role, 0) - of(role).size())) {
        int http = role == Role.GATEWAY ? nextHttp++ : 0;
        all.add(
            new Slot(
                name,
                role,
                options.hosts.apply(name),
                next,
                http,
                options.wrappers.apply(name),
                (role == Role.LEDGER && !slots.isEmpty()) ? true : null));
        next = all.getLast().lastPort() + 1;
      }
    }
    if (port < 1 || next - 1 > 65_535 || next < port) {
      throw new SetupFailure(
          "--port %d leaves no room: the cluster needs %d ports between 1 and 65535."
              .formatted(port, next - port));
    }
    Integer memory = options.memoryMib.orElse(memoryMib);
    if (memory != null
        && (memory < Share.LEAST_MEMORY_MIB || memory > Share.machine().memoryMib())) {
      throw new SetupFailure(
          "--memory-mib must be from %d to this machine's %d, not %d."
              .formatted(Share.LEAST_MEMORY_MIB, Share.machine().memoryMib(), memory));
    }
    return new Layout(format, port, partitions, graceMs, stores, collectors, memory, racks, all);
  }

  /** A ledger member that was removed leaves its number free. */
  private List<String> unusedNames(Role role, int count) {
    return IntStream.iterate(1, number -> number + 1)
        .mapToObj(number -> role.word() + "-" + number)
        .filter(name -> slots.stream().noneMatch(slot -> slot.name.equals(name)))
        .limit(Math.max(0, count))
        .toList();
  }

  private void checkCount(Role role, int count) {
    int least = role == Role.RELAY ? 0 : 1;
    if (count < least || count > MOST_NODES) {
      throw new SetupFailure(
          "--%ss must be from %d to %d, not %d.".formatted(role.word(), least, MOST_NODES, count));
    }
    if (count < of(role).size()) {
      throw new SetupFailure(
          "this cluster has %d %ss, and 'up' never removes a node. Leave out --%ss."
              .formatted(of(role).size(), role.word(), role.word()));
    }
  }

  private static void refuseChange(String option, Optional<Integer> asked, int present) {
    if (asked.isPresent() && asked.get() != present) {
      throw new SetupFailure(
          "this cluster was made with --%s %d, which 'up' cannot change to %d. Leave the option out."
              .formatted(option, present, asked.get()));
    }
  }
}
