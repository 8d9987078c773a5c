package winnow.server.node;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import winnow.ledger.state.GraceClock;
import winnow.model.Role;
import winnow.platform.SetupFailure;
import winnow.platform.net.Address;

/**
 * All that a node is told. Flags, settings files and local clusters all give it as names and text.
 *
 * @param http where a gateway serves the public API
 * @param probes where any other role answers supervisors and Prometheus
 * @param publicNames names that a gateway's certificate from the cluster's authority must have
 * @param certificate the operator's own, which a gateway shows instead
 * @param partitions with the next three, used only by the ledger of a new database
 * @param restored whether the folder is an older copy. It is meant for one start
 * @param named the settings that were given
 */
public record NodeSettings(
    Role role,
    String name,
    Path dir,
    Address address,
    String rack,
    List<Address> ledgers,
    Path secret,
    Address http,
    Optional<Address> probes,
    List<String> publicNames,
    Optional<Path> certificate,
    Optional<Path> certificateKey,
    Share share,
    Path log,
    int partitions,
    Duration grace,
    int stores,
    int collectors,
    boolean restored,
    Set<String> named) {

  public static final Duration DEFAULT_GRACE = Duration.ofMinutes(10);
  public static final int DEFAULT_HTTP_PORT = 7400;
  public static final String RESTORED = "restored";

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._:\\[\\]-]{1,100}");

  /** Each setting's name and meaning. The first five have no default. */
  public static Map<String, String> help() {
    return ImmutableMap.<String, String>builder()
        .put("role", "ledger, relay, store, collector or gateway.")
        .put("dir", "The node's own folder.")
        .put("address", "HOST:PORT for other nodes. A ledger member also takes the next port.")
        .put(
            "ledgers",
            "The ledger members' addresses, with commas, in the same order everywhere. A new member adds its own.")
        .put("secret", "The file that 'winnow credentials' made.")
        .put("name", "How the status names it (its role and address).")
        .put("rack", "Copies go to different racks (its host).")
        .put("http", "A gateway's HOST:PORT for clients (its host, port 7400).")
        .put(
            "probes",
            "Any other role's HOST:PORT for /healthz, /readyz and /metrics, with no token (none).")
        .put(
            "public-names",
            "Names that the cluster's certificate for a gateway must have, with commas.")
        .put(
            "certificate",
            "Your own certificate for a gateway, with its chain, as PEM (gateway.pem beside the secret).")
        .put("certificate-key", "Its private key, as PEM (in the same file).")
        .put("cores", "Cores to plan for (all).")
        .put(
            "memory-mib",
            "Memory to plan for (a third of the machine's for a store or collector, else two thirds).")
        .put("log", "The log file (logs/node.log in its folder).")
        .put(
            "partitions",
            "For the ledger of a new database: how many partitions (16 for each store, from 64 to 4,096).")
        .put("stores", "Likewise: the stores to wait for before placing partitions (3).")
        .put("collectors", "Likewise: the collectors to wait for (3).")
        .put("first-grace", "Likewise: the grace window (10m).")
        .put("grace", "The same, and an existing database takes it if it is new and longer.")
        .buildOrThrow();
  }

  public static NodeSettings parse(Map<String, String> text) {
    Given given = new Given(new TreeMap<>(text));
    Role role = given.required("role", NodeSettings::role);
    Address address = given.required("address", Address::parse);
    Path dir = given.required("dir", GivenPaths::parse).toAbsolutePath();
    int stores = given.optional("stores", between(1, 10_000), 3);
    Share usual = Share.machine().inFleet(role);
    NodeSettings settings =
        new NodeSettings(
            role,
            given.optional("name", NodeSettings::name, role.word() + "-" + address),
            dir,
            address,
            given.optional("rack", NodeSettings::name, address.host()),
            given.required("ledgers", list -> items(list).stream().map(Address::parse).toList()),
            given.required("secret", GivenPaths::parse),
            given.optional("http", Address::parse, new Address(address.host(), DEFAULT_HTTP_PORT)),
            given.optional("probes", it -> Optional.of(Address.parse(it)), Optional.empty()),
            given.optional("public-names", NodeSettings::items, List.of()),
            given.path("certificate"),
            given.path("certificate-key"),
            new Share(
                given.optional("cores", between(1, 4096), usual.cores()),
                given.optional(
                    "memory-mib", between(Share.LEAST_MEMORY_MIB, 1 << 22), usual.memoryMib())),
            given.optional("log", GivenPaths::parse, dir.resolve("logs/node.log")),
            given.optional("partitions", between(1, 65_536), Math.clamp(16L * stores, 64, 4_096)),
            given.optional(
                "grace",
                NodeSettings::grace,
                given.optional("first-grace", NodeSettings::grace, DEFAULT_GRACE)),
            stores,
            given.optional("collectors", between(1, 10_000), 3),
            given.optional(RESTORED, NodeSettings::yesOrNo, false),
            Set.copyOf(text.keySet()));
    given.refuseRest();
    settings.checkLedgers();
    if (settings.certificateKey.isPresent() && settings.certificate.isEmpty()) {
      throw new SetupFailure("the setting 'certificate-key' needs 'certificate'.");
    }
    if (address.resolve().isAnyLocalAddress()) {
      throw new SetupFailure(
          "other nodes cannot reach " + address + ". Give this machine's own address.");
    }
    return settings;
  }

  /** Those given that do nothing here. They are allowed, since all nodes may share one file. */
  public List<String> unused() {
    Stream<String> ofGateways =
        role == Role.GATEWAY
            ? Stream.concat(Stream.of("probes"), certificate.stream().map(_ -> "public-names"))
            : Stream.of("http", "public-names", "certificate", "certificate-key");
    Stream<String> ofLedgers =
        role == Role.LEDGER
            ? Stream.of()
            : Stream.of("stores", "collectors", "first-grace", RESTORED);
    Stream<String> replaced = named.contains("grace") ? Stream.of("first-grace") : Stream.of();
    return Streams.concat(ofGateways, ofLedgers, replaced)
        .distinct()
        .filter(named::contains)
        .toList();
  }

  /** Where a ledger member keeps its log. */
  public Path raftFolder() {
    return dir.resolve("raft");
  }

  /** Every port that the node opens. Ledger members speak Raft on the port after their own. */
  public List<Address> listensOn() {
    return Stream.concat(portsOfTheRole().stream(), ownProbes().stream()).toList();
  }

  /** A gateway has its probes on its public port. */
  Optional<Address> ownProbes() {
    return probes.filter(_ -> role != Role.GATEWAY);
  }

  private List<Address> portsOfTheRole() {
    return switch (role) {
      case LEDGER -> List.of(address, new Address(address.host(), address.port() + 1));
      case GATEWAY -> List.of(http, address);
      case RELAY, STORE, COLLECTOR -> List.of(address);
    };
  }

  private void checkLedgers() {
    if (ledgers.isEmpty() || Set.copyOf(ledgers).size() < ledgers.size()) {
      throw new SetupFailure("ledgers must give the address of each ledger member once.");
    }
    if (ledgers.size() > 1) {
      ledgers.forEach(NodeSettings::checkRaftHost);
    }
    if (role == Role.LEDGER && !ledgers.contains(address)) {
      throw new SetupFailure(
          "a ledger member's address must be among the ledgers, but %s is not in %s."
              .formatted(address, ledgers));
    }
  }

  /** Members reach each other by gRPC, which takes only the hosts that a URI may have. */
  private static void checkRaftHost(Address member) {
    try {
      var _ = new URI("//" + member).parseServerAuthority();
    } catch (URISyntaxException e) {
      throw new SetupFailure(
          "ledger members cannot reach each other at %s: a host name may have only letters, digits, '-' and '.'. Give another name of that machine, or its IP address."
              .formatted(member),
          e);
    }
  }

  private static boolean yesOrNo(String text) {
    if (!text.equals("true") && !text.equals("false")) {
      throw new IllegalArgumentException("'" + text + "' is neither true nor false");
    }
    return text.equals("true");
  }

  private static Role role(String word) {
    List<String> words = Stream.of(Role.values()).map(Role::word).toList();
    if (!words.contains(word)) {
      throw new IllegalArgumentException("'" + word + "' is not one of " + words);
    }
    return Role.valueOf(word.toUpperCase(Locale.ROOT));
  }

  private static String name(String text) {
    if (!NAME.matcher(text).matches()) {
      throw new IllegalArgumentException("use up to 100 letters, digits and the marks . _ : - [ ]");
    }
    return text;
  }

  private static Duration grace(String text) {
    Duration grace = Durations.parse(text);
    String objection = GraceClock.objectionToGrace(grace.toMillis());
    if (!objection.isEmpty()) {
      throw new IllegalArgumentException(objection);
    }
    return grace;
  }

  private static List<String> items(String list) {
    return Stream.of(list.split(",")).map(String::strip).filter(item -> !item.isEmpty()).toList();
  }

  private static Function<String, Integer> between(int least, int most) {
    return text -> {
      int value = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
      if (value < least || value > most) {
        throw new IllegalArgumentException(
            "'%s' is not a number from %d to %d".formatted(text, least, most));
      }
      return value;
    };
  }

  /** The settings that nobody has asked for yet. */
  private record Given(Map<String, String> rest) {
    <T> T required(String key, Function<String, T> parser) {
      String text = rest.remove(key);
      if (text == null) {
        throw new SetupFailure("the setting '%s' is missing. Give it as --%s.".formatted(key, key));
      }
      try {
        return parser.apply(text.strip());
      } catch (IllegalArgumentException e) {
        throw new SetupFailure("the setting '" + key + "' is wrong: " + e.getMessage() + ".", e);
      }
    }

    <T> T optional(String key, Function<String, T> parser, T otherwise) {
      return rest.containsKey(key) ? required(key, parser) : otherwise;
    }

    Optional<Path> path(String key) {
      return optional(key, text -> Optional.of(GivenPaths.parse(text)), Optional.empty());
    }

    void refuseRest() {
      if (!rest.isEmpty()) {
        throw new SetupFailure(
            "unknown settings: " + rest.keySet() + ". 'winnow node --help' lists the known ones.");
      }
    }
  }
}
