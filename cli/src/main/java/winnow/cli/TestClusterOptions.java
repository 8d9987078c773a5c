package winnow.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import winnow.backup.DirectClient;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;

/** The options of a command that drives a throwaway cluster, or one on other machines. */
final class TestClusterOptions {
  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description =
          "Where its own cluster's folder is made, and deleted afterwards (the temporary folder).")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of that cluster's ports (free ones).")
  int port;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "Uses the cluster with these gateways instead.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      defaultValue = "${env:WINNOW_TOKEN:-}",
      description = "Its operator's token (WINNOW_TOKEN).")
  String token = "";

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      description = "The PEM file of its authority, for https.")
  @Nullable Path authority;

  boolean isElsewhere() {
    return !urls.isEmpty();
  }

  /** The cluster that was named, or else a new one with these options. */
  TestCluster open(LocalCluster.Options options, Supplier<DirectClient> visits) {
    return isElsewhere()
        ? TestCluster.at(new TestCluster.Access(urls, token, authority), visits)
        : TestCluster.throwaway(scratch, options.port(port));
  }
}
