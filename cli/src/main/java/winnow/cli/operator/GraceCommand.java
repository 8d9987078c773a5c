package winnow.cli.operator;

import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;

@Command(name = "grace", description = "Changes the grace window, online.")
public final class GraceCommand extends ClusterCommand {
  @Parameters(paramLabel = "TIME", description = "Such as 30s or 10m.")
  Duration grace = Duration.ZERO;

  @Option(
      names = "--yes",
      description = "Shortens the window even for objects that are detached already.")
  boolean confirmed;

  @Override
  int run(WinnowClient client, Screen screen) {
    // Taken first, so that the order cannot shorten a window that is set while this looks.
    String ticket = client.operator().ticket();
    long soonerMs = client.status().getGraceMs() - grace.toMillis();
    if (soonerMs > 0 && !confirmed) {
      PreviewReply waiting =
          screen.whileWaiting(
              "Looking for detached objects",
              () -> client.operator().preview(PreviewRequest.getDefaultInstance()));
      if (waiting.getTotalObjects() == 0 && !waiting.getComplete()) {
        return screen.refuse(
            "it is not known whether anything is detached, and it would be reclaimed up to %s sooner. See 'winnow preview', then repeat with --yes"
                .formatted(Figures.time(soonerMs)));
      }
      if (waiting.getTotalObjects() > 0) {
        return screen.refuse(
            "what is detached already (%s%s, %s) would be reclaimed up to %s sooner, perhaps at once. See 'winnow preview', then repeat with --yes"
                .formatted(
                    waiting.getComplete() ? "" : "at least ",
                    Figures.objects(waiting.getTotalObjects()),
                    Figures.bytes(waiting.getTotalBytes()),
                    Figures.time(soonerMs)));
      }
    }
    long tid = client.operator().setGrace(grace, ticket);
    return screen.done(tid, "The grace window is " + Figures.time(grace.toMillis()) + ".");
  }
}
