package winnow.cli.operator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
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
public final class PreviewCommand extends ClusterCommand implements Reading {
  private static final int COMMITS_A_SCREEN = 30;
  private static final int ROWS_A_COMMIT = 30;

  @Option(names = "--last", paramLabel = "TIME", description = "Only what was detached so lately.")
  @Nullable Duration last;

  @Option(
      names = "--candidates",
      paramLabel = "N",
      description = "About how many objects to examine for bytes and totals (500000, the most).")
  int candidates;

  @Option(names = "--page", paramLabel = "PAGE", description = "Goes on where another page ended.")
  String page = "";

  @Option(
      names = "--commits",
      paramLabel = "N",
      description = "The most commits on a page (30, or with --json 1000, the most).")
  int commits;

  @Option(
      names = "--sort",
      paramLabel = "ORDER",
      description = "bytes, objects, or time for the newest first (bytes, or with --json objects).")
  @Nullable String sort;

  @Option(names = "--by", paramLabel = "NAME", description = "Only what this token cut off.")
  String author = "";

  @Option(
      names = "--parent",
      paramLabel = "ID",
      converter = WholeNumber.class,
      description = "Only the commits that cut something from this object.")
  @Nullable Long parent;

  @Option(
      names = "--id",
      paramLabel = "ID",
      converter = WholeNumber.class,
      description = "Only the commit that orphaned this object.")
  @Nullable Long id;

  @Override
  int run(WinnowClient client, Screen screen) {
    PreviewRequest.Builder request =
        PreviewRequest.newBuilder()
            .setCandidates(candidates)
            .setPage(page)
            .setSort(sort())
            .setAuthor(author)
            .setCommits(commits == 0 && !json ? COMMITS_A_SCREEN : commits);
    if (last != null) {
      request.setLastMs(last.toMillis());
    }
    if (parent != null) {
      request.setParent(parent);
    }
    if (id != null) {
      request.setId(id);
    }
    PreviewReply reply =
        screen.whileWaiting("Previewing", () -> client.operator().preview(request.build()));
    screen.result(reply, () -> print(reply, screen));
    return 0;
  }

  private String sort() {
    if (sort != null) {
      return sort;
    }
    return json ? "objects" : "bytes";
  }

  private static void print(PreviewReply reply, Screen screen) {
    boolean mayBeMerged = reply.getSubtreesList().stream().anyMatch(PreviewCommand::mayBeSeveral);
    screen.line(
        "Detached subtrees that wait: %s%s, with %s and %s."
            .formatted(
                mayBeMerged ? "at least " : "",
                Figures.count(reply.getTotalSubtrees()),
                Figures.objects(reply.getTotalObjects()),
                Figures.bytes(reply.getTotalBytes())));
    if (!reply.getComplete()) {
      screen.line(
          "This list is INCOMPLETE: subtrees of any size may be missing. Commits after %d are not yet counted, so ask again. If the trash is too large to examine, or reaches back further than the log that --by and --parent search, narrow it with --last, or use --sort objects without those two."
              .formatted(reply.getJudgedTid()));
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "TOP", "OBJECTS", "BYTES", "DUE IN", "DETACHED BY", "FORMER PARENT", "TOKEN", "NOTE"));
    Multiset<Long> shown = HashMultiset.create();
    reply.getSubtreesList().stream()
        .filter(subtree -> shown.add(subtree.getDetachedBy(), 1) < ROWS_A_COMMIT)
        .forEach(subtree -> rows.add(row(subtree)));
    if (rows.size() > 1) {
      screen.table(rows);
    }
    if (rows.size() <= reply.getSubtreesCount()) {
      screen.line("These are the largest " + ROWS_A_COMMIT + " of each commit; --json lists all.");
    }
    if (mayBeMerged) {
      screen.line(
          "A row with a + may add up SEVERAL subtrees, of which its TOP keeps only one. 'winnow relink --commit' with its DETACHED BY keeps them all, and --id finds the commit of any object.");
    }
    if (rows.size() > 1) {
      screen.line("'winnow explain TOP' says how to get one back.");
    }
    if (!reply.getNextPage().isEmpty()) {
      screen.line("For further detaches, repeat with --page " + reply.getNextPage());
    }
  }

  /** Past 256 tops of one commit, or of all that a rebuild has found, they share rows. */
  private static boolean mayBeSeveral(Subtree subtree) {
    return subtree.getCounted() && subtree.getTops() != 1;
  }

  private static List<String> row(Subtree subtree) {
    return List.of(
        Long.toString(subtree.getTop()),
        soFar(Figures.count(subtree.getObjects()), subtree.getCounted()),
        soFar(Figures.bytes(subtree.getBytes()), subtree.getBytesCounted()),
        subtree.getKeptBySweep() != 0 && !subtree.getAwaitsApproval()
            ? "with sweep " + subtree.getKeptBySweep()
            : due(subtree.getAwaitsApproval(), subtree.getDueInMs()),
        subtree.getDetachedBy() == 0
            ? subtree.getMark() + " (a rebuild's)"
            : Long.toString(subtree.getDetachedBy()),
        parent(subtree) + (mayBeSeveral(subtree) ? " +" : ""),
        subtree.getAuthor(),
        subtree.getNote());
  }

  static String soFar(String figure, boolean isFinal) {
    return isFinal ? figure : figure + " so far";
  }

  static String due(boolean awaitsApproval, long inMs) {
    if (awaitsApproval) {
      return "awaits approval";
    }
    return inMs == 0 ? "now" : Figures.time(inMs);
  }

  private static String parent(Subtree subtree) {
    if (subtree.hasFormerParent()) {
      return Long.toString(subtree.getFormerParent());
    }
    if (subtree.getTops() > 1) {
      return "several";
    }
    return subtree.hasDroppedBy() ? subtree.getDroppedBy() + " (may be detached)" : "not known";
  }
}
