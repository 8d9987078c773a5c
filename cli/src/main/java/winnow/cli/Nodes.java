package winnow.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;
import winnow.backup.DirectClient;
import winnow.platform.net.Address;
import winnow.platform.security.Secret;

/** The options of a command that calls a cluster's nodes themselves, and not a gateway. */
final class Nodes {
  @Option(names = "--dir", paramLabel = "DIR", description = "A local cluster's folder.")
  Path dir = Path.of("");

  @ArgGroup(exclusive = false)
  @Nullable Fleet fleet;

  static final class Fleet {
    @Option(
        names = "--ledgers",
        required = true,
        split = ",",
        paramLabel = "HOST:PORT",
        description = "Every ledger member's address.")
    List<String> ledgers = new ArrayList<>();

    @Option(
        names = "--secret",
        required = true,
        paramLabel = "FILE",
        description = "The file that 'winnow credentials' made.")
    Path secret = Path.of("");
  }

  List<Address> ledgers() {
    return fleet != null
        ? fleet.ledgers.stream().map(Address::parse).toList()
        : DirectClient.ledgersRunningIn(dir);
  }

  Path secretFile() {
    return fleet != null ? fleet.secret : dir.resolve(Secret.FILE);
  }
}
