package winnow.cli.operator;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.v1.CommitReply;

@Command(name = "relink", description = "Undoes a detach: links an object under a parent.")
public final class RelinkCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID")
  long id;

  @Option(
      names = "--under",
      required = true,
      paramLabel = "PARENT",
      description = "Gets a reference at the end of its list. The root is 0.")
  long parent;

  @Override
  int run(WinnowClient client, Screen screen) {
    long tid = client.operator().relink(id, parent);
    screen.result(
        CommitReply.newBuilder().setTid(tid).build(),
        () -> screen.line("Object " + parent + " refers to " + id + ", as of TID " + tid + "."));
    return 0;
  }
}
