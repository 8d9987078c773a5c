package winnow.cli.operator;

import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.v1.ExplainReply;
import winnow.v1.UndoRequest;

@Command(name = "explain", description = "Says what keeps an object, or when and why it went.")
public final class ExplainCommand extends ClusterCommand implements Reading {
  @Parameters(paramLabel = "ID", converter = WholeNumber.class)
  long id;

  @Override
  int run(WinnowClient client, Screen screen) {
    ExplainReply reply = client.explain(id);
    screen.result(reply, () -> print(reply, client, screen));
    return 0;
  }

  private static void print(ExplainReply reply, WinnowClient client, Screen screen) {
    screen.line(reply.getSummary());
    if (!reply.getAuthor().isEmpty()) {
      screen.line(
          "Commit " + reply.getDetachedBy() + " came with the token " + reply.getAuthor() + ".");
    }
    if (!reply.getNote().isEmpty()) {
      screen.line("Its note: " + reply.getNote());
    }
    if (reply.getPathCount() > 1) {
      screen.line(
          reply.getPathList().stream()
              .map(step -> step == 0 ? "root" : step.toString())
              .collect(
                  Collectors.joining(
                      " -> ",
                      reply.getOmittedSteps() == 0
                          ? "  "
                          : "  (" + Figures.count(reply.getOmittedSteps()) + " more) -> ",
                      "")));
    }
    if (reply.getFate() == ExplainReply.Fate.DETACHED) {
      advise(reply, client, screen);
    }
  }

  /** Linking the object itself under the root keeps it, whatever is not known about its detach. */
  private static void advise(ExplainReply orphan, WinnowClient client, Screen screen) {
    long top = orphan.hasCutOff() ? orphan.getCutOff() : orphan.getId();
    long parent = orphan.getFormerParent();
    if (client.status().getBodiesHoldIds()) {
      screen.line("To keep it: pause reclaiming, and link " + top + " through the application.");
    } else {
      screen.line("To keep it: winnow relink " + top + " --under " + parent);
      if (orphan.getMark() != 0) {
        screen.line(
            "To keep all that was detached with it: winnow relink --commit %d --under %d"
                .formatted(orphan.getMark(), parent));
      }
    }
    if (orphan.hasCutOff() && canUndo(orphan.getDetachedBy(), client)) {
      screen.line(
          "To take back that whole commit, with its bodies: winnow undo " + orphan.getDetachedBy());
    }
  }

  /** The plan leaves out the check that needs long walks. Only an operator may ask for one. */
  private static boolean canUndo(long commit, WinnowClient client) {
    try {
      client
          .operator()
          .planUndo(UndoRequest.newBuilder().setTid(commit).setMayDetach(true).build());
      return true;
    } catch (WinnowException _) {
      return false;
    }
  }
}
