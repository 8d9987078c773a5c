package winnow.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import winnow.platform.Folders;
import winnow.platform.security.CredentialsFolder;
import winnow.platform.security.GatewayCertificate;
import winnow.platform.security.Secret;

@Command(
    name = "credentials",
    description = "Makes the secret for a new cluster of separate machines.")
final class CredentialsCommand implements Runnable {
  @Spec CommandSpec spec = CommandSpec.create();

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to write it.")
  Path dir = Path.of("");

  @Option(
      names = "--gateways",
      split = ",",
      paramLabel = "HOST",
      description =
          "Every name or IP address by which clients reach the gateways, for their certificate. If DIR has a secret, only that certificate is made.")
  List<String> gateways = new ArrayList<>();

  @Override
  public void run() {
    PrintWriter out = spec.commandLine().getOut();
    List<String> hosts = GatewayCertificate.canonical(gateways);
    if (hosts.isEmpty() || !Folders.exists(dir.resolve(Secret.FILE))) {
      out.printf(
          """
          Made the credentials of cluster %s.
          %s     is for every node, and for nobody else. It also holds the tokens.
          %s  has the authority's key. Keep it, and give it to no node.
          %s          is for clients, to verify the gateways.
          """,
          Secret.create(dir).clusterId(),
          dir.resolve(Secret.FILE),
          dir.resolve(CredentialsFolder.KEY_FILE),
          dir.resolve(Secret.AUTHORITY_FILE));
    }
    if (hosts.isEmpty()) {
      out.println("Gateways off loopback also need a certificate: yours, or one from --gateways.");
    } else {
      new CredentialsFolder(dir).issueToGateways(hosts);
      out.printf(
          "%s     is for the gateways alone, beside their secret. It names %s.%n",
          dir.resolve(GatewayCertificate.FILE), String.join(", ", hosts));
    }
    out.flush();
  }
}
