package winnow.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import winnow.backup.DirectClient;
import winnow.backup.Progress;
import winnow.backup.continuous.Follower;
import winnow.ledger.StandbyCalls.Stage;
import winnow.transfer.TransferFailure;

/** A command that moves objects between a file and a running cluster's stores. */
abstract class TransferCommand implements Runnable {

  @Spec CommandSpec spec = CommandSpec.create();

  @ArgGroup @Nullable Nodes nodes;

  Progress progress() {
    return new ProgressNotes(spec.commandLine().getErr());
  }

  DirectClient visit() {
    DirectClient cluster = connect();
    announceTo(cluster);
    return cluster;
  }

  DirectClient visitUnlessAStandby(String advice) {
    DirectClient cluster = visit();
    Stage stage = Follower.stageOf(cluster);
    if (stage == Stage.LOADING || stage == Stage.FOLLOWING) {
      throw new TransferFailure("this cluster is a standby; " + advice);
    }
    return cluster;
  }

  void announceTo(DirectClient cluster) {
    cluster.announce(String.join(" ", spec.root().commandLine().getParseResult().originalArgs()));
  }

  /** It is left open: the process ends next, and closing amid connects only makes noise. */
  private DirectClient connect() {
    if (nodes == null) {
      throw new ParameterException(
          spec.commandLine(), "give either --dir, or --ledgers and --secret");
    }
    return new DirectClient(nodes.ledgers(), nodes.secretFile());
  }

  void say(String sentence) {
    spec.commandLine().getOut().println(sentence);
    spec.commandLine().getOut().flush();
  }
}
