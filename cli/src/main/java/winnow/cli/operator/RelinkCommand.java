package winnow.cli.operator;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.v1.CommitReply;
import winnow.v1.ExplainReply;

@Command(name = "relink", description = "Undoes a detach: links an object under a parent.")
public final class RelinkCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", converter = WholeNumber.class)
  long id;

  @Option(
      names = "--under",
      required = true,
      paramLabel = "PARENT",
      converter = WholeNumber.class,
      description = "Gets a reference at the end of its list. The root is 0.")
  long parent;

  @Override
  int run(WinnowClient client, Screen screen) {
    long tid = client.operator().relink(id, parent);
    screen.result(
        CommitReply.newBuilder().setTid(tid).build(),
        () -> screen.line("Object " + parent + " refers to " + id + ", as of TID " + tid + "."));
    return isStillDetached(client, screen, id, parent) ? 1 : 0;
  }

  /** A parent that is itself detached keeps nothing, and the operator must not think it does. */
  static boolean isStillDetached(WinnowClient client, Screen screen, long id, long parent) {
    ExplainReply now;
    try {
      now = client.explain(id);
    } catch (WinnowException e) {
      screen.note("Could not check that the root reaches it: " + e.getMessage());
      return false;
    }
    if (now.getFate() == ExplainReply.Fate.DETACHED) {
      screen.note(
          "winnow: object %d is STILL DETACHED, because the root does not reach %d. Relink it under an object that the root reaches."
              .formatted(id, parent));
    }
    return now.getFate() == ExplainReply.Fate.DETACHED;
  }
}
