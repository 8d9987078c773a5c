package winnow.cli.operator;

import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.v1.ExplainReply;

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
    if (reply.hasCutOff()) {
      screen.line(
          client.status().getBodiesHoldIds()
              ? "To keep it: pause reclaiming, and link "
                  + reply.getCutOff()
                  + " through the application."
              : "To keep it: winnow relink "
                  + reply.getCutOff()
                  + " --under "
                  + reply.getFormerParent());
      screen.line(
          "To take back that whole commit, with its bodies: winnow undo " + reply.getDetachedBy());
    }
  }
}
