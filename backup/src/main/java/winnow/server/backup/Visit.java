package winnow.server.backup;

import java.nio.file.Path;
import java.util.List;
import winnow.backup.DirectClient;
import winnow.platform.net.Address;
import winnow.platform.security.Secret;

/** A program's connection to a cluster's nodes, for an {@link Import}. Thread-safe. */
public final class Visit implements AutoCloseable {
  final DirectClient client;

  public Visit(List<Address> ledgers, Secret secret) {
    this(new DirectClient(ledgers, secret));
  }

  private Visit(DirectClient client) {
    this.client = client;
  }

  /** The cluster that {@code winnow up} started in this folder. */
  public static Visit local(Path dir) {
    return new Visit(DirectClient.local(dir));
  }

  @Override
  public void close() {
    client.close();
  }
}
