package winnow.cli.operator;

import com.google.common.base.Joiner;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.v1.CheckRescueRequest;
import winnow.v1.CommitReply;
import winnow.v1.RelinkCommitRequest;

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
    CheckRescueRequest.Builder made =
        subject.ids.isEmpty()
            ? linkTops(client, screen, subject.commit)
            : link(client, screen, subject.ids);
    return RescueEnding.isAllKept(client, screen, made) ? 0 : 1;
  }

  private CheckRescueRequest.Builder linkTops(WinnowClient client, Screen screen, long commit) {
    long tid = client.operator().relinkCommit(commit, parent);
    screen.result(
        CommitReply.newBuilder().setTid(tid).build(),
        () ->
            screen.line(
                "All that still waited of commit %d's detach hangs from object %d, as of TID %d. No body or order was restored."
                    .formatted(commit, parent, tid)));
    return CheckRescueRequest.newBuilder()
        .setRelinkCommit(RelinkCommitRequest.newBuilder().setCommit(commit).setUnder(parent))
        .setTid(tid);
  }

  private CheckRescueRequest.Builder link(WinnowClient client, Screen screen, List<Long> ids) {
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
    return RescueEnding.ofLinks(ids, tid);
  }
}
