package winnow.cli.operator;

import com.google.common.base.Joiner;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.v1.CommitReply;
import winnow.v1.ExplainReply;

@Command(
    name = "relink",
    description =
        "Appends a reference to a parent. Unlike 'undo', it restores no body and no order.")
public final class RelinkCommand extends ClusterCommand {
  /** What to link. */
  static final class Subject {
    @Parameters(paramLabel = "ID", arity = "1..*", converter = WholeNumber.class)
    List<Long> ids = List.of();

    @Option(
        names = "--commit",
        paramLabel = "TID",
        converter = WholeNumber.class,
        description = "Links all the tops of what 'preview' lists under this commit.")
    long commit;
  }

  @ArgGroup(multiplicity = "1")
  Subject subject = new Subject();

  @Option(
      names = "--under",
      required = true,
      paramLabel = "PARENT",
      converter = WholeNumber.class,
      description = "Gets a reference at the end of its list. The root is 0.")
  long parent;

  @Override
  int run(WinnowClient client, Screen screen) {
    return subject.ids.isEmpty()
        ? linkTops(client, screen, subject.commit)
        : link(client, screen, subject.ids);
  }

  private int linkTops(WinnowClient client, Screen screen, long commit) {
    long tid = client.operator().relinkCommit(commit, parent);
    screen.result(
        CommitReply.newBuilder().setTid(tid).build(),
        () ->
            screen.line(
                "All that still waited of commit %d's detach hangs from object %d, as of TID %d. No body or order was restored."
                    .formatted(commit, parent, tid)));
    return 0;
  }

  private int link(WinnowClient client, Screen screen, List<Long> ids) {
    long tid = client.operator().relink(ids, parent);
    screen.result(
        CommitReply.newBuilder().setTid(tid).build(),
        () -> {
          screen.line(
              "Object "
                  + parent
                  + " refers to "
                  + Joiner.on(", ").join(ids)
                  + ", as of TID "
                  + tid
                  + ".");
          screen.line(
              "Its body and the order of its references were not restored; 'winnow undo' does that.");
        });
    return isReached(client, screen, ids.getFirst(), parent) ? 0 : 1;
  }

  /**
   * Whether the root is known to reach the object; if not, it says so. A parent that is itself
   * detached keeps nothing, and the operator must not think it does.
   */
  static boolean isReached(WinnowClient client, Screen screen, long id, long parent) {
    ExplainReply.Fate fate;
    try {
      fate = client.explain(id).getFate();
    } catch (WinnowException e) {
      return notKnown(screen, id, parent, e.getMessage());
    }
    return switch (fate) {
      case REACHABLE -> true;
      case UNDECIDED -> notKnown(screen, id, parent, "there was no time to look everywhere");
      default -> {
        screen.note(
            "winnow: object %d is STILL DETACHED, because the root does not reach %d. Relink it under an object that the root reaches."
                .formatted(id, parent));
        yield false;
      }
    };
  }

  private static boolean notKnown(Screen screen, long id, long parent, @Nullable String why) {
    screen.note(
        "winnow: the link is made, but it is NOT KNOWN whether the root reaches object %d (%s). If %d is detached, both will be reclaimed. Ask 'winnow explain %d' again, or relink it nearer to the root."
            .formatted(id, why, parent, id));
    return false;
  }
}
