package winnow.cli.operator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.client.WinnowClient;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewReply.Subtree;
import winnow.v1.PreviewRequest;

@Command(name = "preview", description = "Lists the detached subtrees that wait to be reclaimed.")
public final class PreviewCommand extends ClusterCommand {
  private static final int MAX_ROWS = 30;

  @Option(names = "--last", paramLabel = "TIME", description = "Only what was detached so lately.")
  @Nullable Duration last;

  @Option(
      names = "--candidates",
      paramLabel = "N",
      description = "About how many queued objects to examine (500000, the most).")
  int candidates;

  @Override
  int run(WinnowClient client, Screen screen) {
    PreviewRequest.Builder request = PreviewRequest.newBuilder().setCandidates(candidates);
    if (last != null) {
      request.setLastMs(last.toMillis());
    }
    PreviewReply reply =
        screen.whileWaiting("Previewing", () -> client.operator().preview(request.build()));
    screen.result(reply, () -> print(reply, screen));
    return 0;
  }

  private static void print(PreviewReply reply, Screen screen) {
    screen.line(
        "Detached subtrees that wait: %s, with %s and %s."
            .formatted(
                Figures.count(reply.getTotalSubtrees()),
                Figures.objects(reply.getTotalObjects()),
                Figures.bytes(reply.getTotalBytes())));
    if (!reply.getComplete()) {
      screen.line(
          "This list is INCOMPLETE: subtrees of any size may be missing. Narrow --last or, if the index is being built, wait for that.");
    }
    if (reply.getSubtreesCount() == 0) {
      return;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("TOP", "OBJECTS", "BYTES", "DUE IN", "DETACHED BY", "FORMER PARENT"));
    reply.getSubtreesList().stream().limit(MAX_ROWS).forEach(subtree -> rows.add(row(subtree)));
    screen.table(rows);
    if (reply.getTotalSubtrees() > MAX_ROWS) {
      screen.line("These are the largest that were found; --json lists more.");
    }
  }

  private static List<String> row(Subtree subtree) {
    String atLeast = subtree.getCounted() ? "" : "over ";
    return List.of(
        Long.toString(subtree.getTop()),
        atLeast + Figures.count(subtree.getObjects()),
        atLeast + Figures.bytes(subtree.getBytes()),
        subtree.getDueInMs() == 0 ? "now" : Figures.time(subtree.getDueInMs()),
        subtree.getDetachedBy() == 0 ? "not known" : Long.toString(subtree.getDetachedBy()),
        subtree.hasFormerParent() ? Long.toString(subtree.getFormerParent()) : "not known");
  }
}
