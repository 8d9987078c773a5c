package winnow.cli.operator;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.client.WinnowClient;

@Command(
    name = "rebuild",
    description = "Builds the index afresh from the stores, while commits go on.")
public final class RebuildCommand extends ClusterCommand {
  @Option(
      names = "--partition",
      paramLabel = "N",
      split = ",",
      description = "Builds only these partitions, if the others can be kept.")
  private int[] partitions = {};

  @Override
  int run(WinnowClient client, Screen screen) {
    long tid = client.operator().rebuild(partitions);
    return screen.done(
        tid,
        "The index is being built; status says when it is done. Nothing is reclaimed until then.");
  }
}
