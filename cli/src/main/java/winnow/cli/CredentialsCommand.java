package winnow.cli;

import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.platform.security.Secret;

@Command(
    name = "credentials",
    description = "Makes the secret for a new cluster of separate machines.")
final class CredentialsCommand implements Runnable {
  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to write it.")
  Path dir = Path.of("");

  @Override
  public void run() {
    Secret secret = Secret.create(dir);
    System.out.printf(
        """
        Made the credentials of cluster %s.
        %s  is for every node, and for nobody else. It also holds the two tokens.
        %s       is for clients, to verify the gateways.
        """,
        secret.clusterId(), dir.resolve(Secret.FILE), dir.resolve(Secret.AUTHORITY_FILE));
  }
}
