package winnow.cli;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import winnow.client.WinnowClient;
import winnow.model.message.Heartbeat;
import winnow.platform.FileLocks;
import winnow.platform.Folders;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;
import winnow.platform.security.CredentialsFolder;
import winnow.platform.security.CredentialsFolder.Step;
import winnow.platform.security.Secret;
import winnow.server.local.LocalCluster;
import winnow.server.local.RollingRestart;
import winnow.v1.StatusReply;

/** Takes each step of a rotation only once every node reports the secret of the step before. */
@Command(
    name = "rotate",
    description = "Replaces the secret, the authority and the tokens, while commits go on.")
final class RotateCommand implements Runnable {
  private static final int MOST_NAMED = 10;

  /** Its operator may have meant to begin a rotation, and have forgotten to end the last. */
  private static final String ENDED_AN_EARLIER_ONE =
      "The rotation is done. An earlier run began it, and the secret, authority and tokens from before that run no longer work. This run made no new ones: those of that rotation STILL WORK, and the next run would begin to replace them.";

  @Spec CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The folder that 'up' was given or, with --url, that of 'credentials'.")
  Path dir = Path.of("");

  @Option(
      names = "--step",
      description = "Takes only one of the three steps, to leave time for changing the clients.")
  boolean oneStep;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description =
          "Gateways of a cluster on separate machines. It writes one step's files, and you restart the nodes.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      description = "What to trust instead of ca.pem, if the gateways have your own certificate.")
  @Nullable Path authority;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "How long to wait for the nodes to report a step's secret (1m).")
  Duration timeout = Duration.ofMinutes(1);

  @Override
  public void run() {
    if (!urls.stream().allMatch(url -> url.matches("https?://.*"))) {
      throw new ParameterException(
          spec.commandLine(), "--url takes http://HOST:PORT or https://HOST:PORT");
    }
    CredentialsFolder credentials = new CredentialsFolder(dir);
    // A wrong folder is refused before a lock is made in it.
    var _ = credentials.secret();
    FileLocks.alone(
        dir.resolve(".rotating"),
        "another command is rotating these credentials. Wait for it.",
        () -> {
          if (urls.isEmpty()) {
            rotateHere(credentials, LocalCluster.open(dir));
          } else {
            rotateElsewhere(credentials);
          }
        });
  }

  private void rotateHere(CredentialsFolder credentials, LocalCluster cluster) {
    boolean resumes = credentials.step() != Step.NONE;
    if (resumes) {
      say("A rotation is under way. " + title(credentials.step()));
    }
    // A step is over only once the operator has been told what to give the clients.
    Path unfinished = dir.resolve(".stepping");
    boolean stepped =
        (restartThoseBehind(credentials, cluster) || Folders.exists(unfinished)) && resumes;
    while (credentials.step() != Step.DROP_OLD && !(oneStep && stepped)) {
      Folders.replace(unfinished, "", "rw-------");
      credentials.advance();
      cluster.publish();
      say(title(credentials.step()));
      restartThoseBehind(credentials, cluster);
      stepped = true;
    }
    if (credentials.step() != Step.DROP_OLD) {
      say(forClients(credentials.step()) + "Then run this command again.");
    }
    try {
      Files.deleteIfExists(unfinished);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (credentials.step() == Step.DROP_OLD) {
      end(credentials, resumes);
    }
  }

  /**
   * It says so first. Otherwise a command that seemed interrupted would begin anew when run again.
   */
  private void end(CredentialsFolder credentials, boolean beganEarlier) {
    say(beganEarlier ? ENDED_AN_EARLIER_ONE : title(Step.NONE));
    credentials.advance();
  }

  /** Returns whether any node was behind. */
  private boolean restartThoseBehind(CredentialsFolder credentials, LocalCluster cluster) {
    Secret secret = credentials.secret();
    try (WinnowClient client = connect(cluster.file().gateways(), secret)) {
      // Not asked until the restart has seen to it that a gateway runs.
      Supplier<List<String>> behind = Suppliers.memoize(() -> behind(client.status(), secret));
      new RollingRestart(cluster, spec.commandLine().getErr()::println)
          .restart(name -> behind.get().contains(name));
      awaitEveryNode(client, secret);
      cluster.publish();
      return !behind.get().isEmpty();
    }
  }

  private void rotateElsewhere(CredentialsFolder credentials) {
    Secret secret = credentials.secret();
    boolean gatewaysSignTheirOwn =
        secret.authorityKey() != null && usesTls(urls) && authority == null;
    if (gatewaysSignTheirOwn && credentials.gatewayCertificate().names().isEmpty()) {
      throw new SetupFailure(
          "a rotation takes the authority's key from the nodes, so the gateways need a certificate first. Run 'winnow credentials --dir %s --gateways HOST,...'."
              .formatted(dir));
    }
    try (WinnowClient client = connect(urls, secret)) {
      awaitEveryNode(client, secret);
    }
    if (credentials.step() == Step.DROP_OLD) {
      end(credentials, /* beganEarlier= */ true);
    } else {
      credentials.advance();
      say(title(credentials.step()));
      say(
          "Copy secret.json to every node and backup%s. Restart the nodes one at a time. %sThen run this command again."
              .formatted(
                  credentials.gatewayCertificate().names().isEmpty()
                      ? ""
                      : ", and gateway.pem to every gateway",
                  forClients(credentials.step())));
    }
  }

  private void awaitEveryNode(WinnowClient client, Secret secret) {
    long start = System.nanoTime();
    while (true) {
      StatusReply status = client.status();
      List<String> behind = behind(status, secret);
      if (behind.isEmpty() && status.getHealthy()) {
        return;
      }
      if (System.nanoTime() - start > timeout.toNanos()) {
        throw new SetupFailure(
            behind.isEmpty()
                ? "the cluster is not healthy. Run this again once 'winnow status' says that it is."
                : "%d of the nodes are down, or do not run on %s and, if they are gateways, the gateway.pem beside it: %s. Give them those files and restart them, and run this again."
                    .formatted(
                        behind.size(),
                        dir.resolve(Secret.FILE),
                        String.join(", ", Iterables.limit(behind, MOST_NAMED))));
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(Heartbeat.INTERVAL_MS));
    }
  }

  static List<String> behind(StatusReply status, Secret secret) {
    long wanted = secret.fingerprint();
    return status.getNodesList().stream()
        .filter(node -> node.getUp() || !node.getDraining() || node.getCopies() > 0)
        .filter(
            node ->
                !node.getUp()
                    || node.containsCounters(Heartbeat.OLD_CERTIFICATE)
                    || node.getCountersOrDefault(Heartbeat.SECRET_FINGERPRINT, 0) != wanted)
        .map(StatusReply.Node::getName)
        .toList();
  }

  private WinnowClient connect(List<String> gateways, Secret secret) {
    WinnowClient.Builder client = WinnowClient.builder(gateways, secret.token()).timeout(timeout);
    Path trusted = Objects.requireNonNullElse(authority, dir.resolve(Secret.AUTHORITY_FILE));
    return (usesTls(gateways) ? client.trust(TrustedPaths.require(trusted)) : client).connect();
  }

  private static boolean usesTls(List<String> gateways) {
    return gateways.stream().anyMatch(url -> url.startsWith("https://"));
  }

  private static String title(Step step) {
    return switch (step) {
      case ACCEPT_NEW -> "Step 1 of 3: the nodes are to accept the new credentials too.";
      case USE_NEW -> "Step 2 of 3: the nodes are to use the new credentials.";
      case DROP_OLD -> "Step 3 of 3: the nodes are to refuse the old credentials.";
      case NONE -> "The rotation is done. The old secret, authority and tokens no longer work.";
    };
  }

  private static String forClients(Step step) {
    return switch (step) {
      case ACCEPT_NEW -> "Give clients that use https the new ca.pem, which has both authorities. ";
      case USE_NEW -> "Give clients the new tokens; the next step ends the old ones. ";
      case DROP_OLD, NONE -> "";
    };
  }

  private void say(String sentence) {
    spec.commandLine().getOut().println(sentence);
    spec.commandLine().getOut().flush();
  }
}
