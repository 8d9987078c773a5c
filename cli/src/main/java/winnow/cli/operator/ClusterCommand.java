package winnow.cli.operator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.platform.TrustedPaths;
import winnow.server.local.ClusterFile;
import winnow.v1.Failure;

/** A command that talks to a running cluster through its gateways. */
abstract class ClusterCommand implements Callable<Integer> {
  private static final String TOKEN_VARIABLE = "WINNOW_TOKEN";

  @Spec CommandSpec spec = CommandSpec.create();

  @Option(names = "--dir", paramLabel = "DIR", description = "The folder that 'up' was given.")
  @Nullable Path dir;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "Gateways to use, instead of --dir.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "Goes with --url. $" + TOKEN_VARIABLE + " keeps it out of the process list.")
  @Nullable String token;

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      description = "The cluster's ca.pem, for an https URL.")
  @Nullable Path authority;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "How long to try while the cluster is unavailable (15s).")
  Duration timeout = Duration.ofSeconds(15);

  @Option(names = "--json", description = "Prints the API's reply as JSON.")
  boolean json;

  /** Returns the exit code. */
  abstract int run(WinnowClient client, Screen screen);

  @Override
  public final Integer call() {
    Screen screen = new Screen(spec.commandLine().getOut(), spec.commandLine().getErr(), json);
    try (WinnowClient client = connect()) {
      return run(client, screen);
    } catch (WinnowException e) {
      screen.failure(e.failure());
      return 1;
    } catch (NoGateway e) {
      screen.failure(
          Failure.newBuilder()
              .setError(Failure.Error.UNAVAILABLE)
              .setMessage(e.getMessage())
              .build());
      return 1;
    }
  }

  private WinnowClient connect() {
    if ((dir == null) == urls.isEmpty()) {
      throw mistake("give either --dir, or --url and a token");
    }
    if (authority != null && urls.stream().noneMatch(url -> url.startsWith("https://"))) {
      throw mistake("--authority goes with an https --url");
    }
    if (dir != null) {
      ClusterFile cluster = ClusterFile.read(dir);
      Path own = cluster.authority() == null ? null : Path.of(cluster.authority());
      return connect(runningGateways(dir), Objects.requireNonNullElse(token, cluster.token()), own);
    }
    if (!urls.stream().allMatch(url -> url.matches("https?://.*"))) {
      throw mistake("--url takes http://HOST:PORT or https://HOST:PORT, not " + urls);
    }
    String given = token != null ? token : System.getenv(TOKEN_VARIABLE);
    if (given == null) {
      throw mistake("--url needs --token, or a token in $" + TOKEN_VARIABLE);
    }
    return connect(urls, given, authority);
  }

  private List<String> runningGateways(Path cluster) {
    try {
      List<String> running = ClusterFile.awaitGateways(cluster, timeout);
      if (running.isEmpty()) {
        throw new NoGateway(cluster);
      }
      return running;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class NoGateway extends RuntimeException {
    NoGateway(Path cluster) {
      super("no gateway of " + cluster + " is running. Start the cluster with 'winnow up'");
    }
  }

  private WinnowClient connect(List<String> gateways, String token, @Nullable Path authority) {
    try {
      WinnowClient.Builder client = WinnowClient.builder(gateways, token).timeout(timeout);
      return (authority == null ? client : client.trust(TrustedPaths.require(authority))).connect();
    } catch (IllegalArgumentException e) {
      throw mistake(String.valueOf(e.getMessage()));
    }
  }

  private ParameterException mistake(String message) {
    return new ParameterException(spec.commandLine(), Screen.harmless(message));
  }
}
