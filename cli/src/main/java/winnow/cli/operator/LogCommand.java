package winnow.cli.operator;

import com.google.common.base.Joiner;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.client.WinnowClient;
import winnow.server.node.Durations;
import winnow.v1.LogReply;
import winnow.v1.LogRequest;

@Command(
    name = "log",
    description = "Shows who made each commit and gave each order, oldest first.")
public final class LogCommand extends ClusterCommand implements Reading {
  private static final int A_SCREEN = 50;
  private static final int A_PAGE = 1_000;
  private static final int MOST_HELD = 100_000;
  private static final Duration FOLLOW_PAUSE = Duration.ofMillis(500);
  private static final String LINE = "%-20s  %-16s  %-16s  %-22s  %s";

  @Option(
      names = "--detaches",
      description = "Only commits that dropped a reference and did not move it.")
  boolean detaches;

  @Option(names = "--by", paramLabel = "NAME", description = "Only what came with this token.")
  String author = "";

  @Option(
      names = "--parent",
      paramLabel = "ID",
      converter = WholeNumber.class,
      description = "Only commits that dropped a reference from this object.")
  @Nullable Long parent;

  @Option(
      names = "--since",
      paramLabel = "TIME|TID",
      description = "Only the last stretch, such as 10m, or what came after a TID.")
  String since = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Only the newest so many (50, or with --since 100000, the most).")
  @Nullable Integer limit;

  @Option(names = "--follow", description = "Goes on with each new entry.")
  boolean follow;

  @Override
  int run(WinnowClient client, Screen screen) {
    int most = Objects.requireNonNullElse(limit, since.isEmpty() ? A_SCREEN : MOST_HELD);
    if (most < 0 || most > MOST_HELD) {
      return screen.refuse("--limit takes 0 to " + MOST_HELD);
    }
    LogRequest.Builder request = LogRequest.newBuilder().setDetaches(detaches).setAuthor(author);
    if (parent != null) {
      request.setParent(parent);
    }
    if (since.matches("[0-9]{12,18}")) {
      request.setSince(Long.parseLong(since));
    } else if (!since.isEmpty()) {
      try {
        request.setLastMs(Math.max(1, Durations.parse(since).toMillis()));
      } catch (IllegalArgumentException _) {
        return screen.refuse("--since takes a time such as 10m, or a TID, not '" + since + "'");
      }
    }
    LogReply first = read(client, request.build(), most);
    if (!json) {
      screen.line(LINE.formatted("TIME", "TID", "TOKEN", "SIZE", "WHAT, AND NOTE"));
    }
    print(first, screen);
    if (first.getNextBefore() != 0 && !follow) {
      screen.note("There may be older entries; see --since and --limit.");
    }
    for (long tid = first.getTid(); follow && !spec.commandLine().getOut().checkError(); ) {
      Uninterruptibles.sleepUninterruptibly(FOLLOW_PAUSE);
      LogReply news = read(client, request.clearLastMs().setSince(tid).build(), MOST_HELD);
      if (news.getNextBefore() != 0) {
        screen.note(
            "The entries between %d and %d came too fast, and are left out."
                .formatted(tid, news.getNextBefore()));
      }
      if (news.getEntriesCount() > 0) {
        print(news, screen);
      }
      tid = Math.max(tid, news.getTid());
    }
    return 0;
  }

  /** All pages as one, which is newest first too. */
  private static LogReply read(WinnowClient client, LogRequest request, int most) {
    LogReply.Builder all =
        client
            .operator()
            .log(request.toBuilder().setLimit(Math.clamp(most, 1, A_PAGE)).build())
            .toBuilder();
    while (all.getNextBefore() != 0 && all.getEntriesCount() < most) {
      LogReply page =
          client
              .operator()
              .log(
                  request.toBuilder()
                      .clearLastMs()
                      .setSince(all.getSince())
                      .setBefore(all.getNextBefore())
                      .setLimit(Math.min(A_PAGE, most - all.getEntriesCount()))
                      .build());
      all.addAllEntries(page.getEntriesList()).setNextBefore(page.getNextBefore());
    }
    return (most == 0 ? all.clearEntries() : all).build();
  }

  private static void print(LogReply reply, Screen screen) {
    screen.result(
        reply, () -> reply.getEntriesList().reversed().forEach(it -> screen.line(line(it))));
  }

  private static String line(LogReply.Entry entry) {
    List<String> what = new ArrayList<>();
    String size = "";
    if (entry.getAction().isEmpty()) {
      size = Figures.objects(entry.getWrites()) + ", " + Figures.bytes(entry.getBytes());
    } else {
      what.add(entry.getAction());
    }
    if (entry.getDropped() > 0) {
      what.add(
          "dropped %s from %s"
              .formatted(
                  Figures.count(entry.getDropped()), Joiner.on(",").join(entry.getParentsList())));
    }
    if (!entry.getNote().isEmpty()) {
      what.add('"' + entry.getNote() + '"');
    }
    return LINE.formatted(
            Figures.moment(entry.getTid()),
            entry.getTid(),
            entry.getAuthor().isEmpty() ? "-" : entry.getAuthor(),
            size,
            String.join("  ", what))
        .stripTrailing();
  }
}
