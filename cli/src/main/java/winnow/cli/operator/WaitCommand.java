package winnow.cli.operator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.v1.Failure;
import winnow.v1.StatusReply;

@Command(
    name = "wait",
    description = "Exits with 0 once the cluster is healthy, or with 1 if it is not in time.")
public final class WaitCommand extends ClusterCommand implements Reading {
  private static final Duration POLL = Duration.ofMillis(500);

  @Option(
      names = "--healthy",
      required = true,
      description = "Every ledger member and copy is up and caught up.")
  boolean healthy;

  @Option(names = "--for", paramLabel = "TIME", description = "How long to wait (10m).")
  Duration patience = Duration.ofMinutes(10);

  @Override
  int run(WinnowClient client, Screen screen) {
    long began = System.nanoTime();
    while (true) {
      String obstacle;
      try {
        StatusReply status = client.status();
        if (status.getHealthy()) {
          screen.result(status, () -> screen.line("The cluster is healthy."));
          return 0;
        }
        obstacle = String.join("; ", status.getBlockersList());
      } catch (WinnowException e) {
        if (e.error() != Failure.Error.UNAVAILABLE) {
          throw e;
        }
        obstacle = e.failure().getMessage();
      }
      if (Duration.ofNanos(System.nanoTime() - began).compareTo(patience) >= 0) {
        return screen.notNow(
            "the cluster is not healthy after "
                + Figures.time(patience.toMillis())
                + ": "
                + obstacle);
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }
}
