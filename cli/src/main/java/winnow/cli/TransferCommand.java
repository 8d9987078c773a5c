package winnow.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import winnow.backup.DirectClient;
import winnow.backup.Progress;
import winnow.backup.continuous.Follower;
import winnow.ledger.StandbyCalls.Stage;
import winnow.transfer.TransferClient;
import winnow.transfer.TransferFailure;

/** A command that moves objects between a file and a running cluster's stores. */
abstract class TransferCommand implements Runnable {

  @Spec CommandSpec spec = CommandSpec.create();

  @ArgGroup @Nullable Nodes nodes;

  Progress progress() {
    return new ProgressNotes(spec.commandLine().getErr());
  }

  /** The client is left open: the process ends next, and closing amid connects only makes noise. */
  DirectClient visit() {
    if (nodes == null) {
      throw new ParameterException(
          spec.commandLine(), "give either --dir, or --ledgers and --secret");
    }
    DirectClient cluster = new DirectClient(answerTo(nodes::ledgers), nodes.secretFile());
    if (waitsForItsCluster()) {
      var _ = answerTo(() -> cluster.call(TransferClient::partitions));
    }
    String command = String.join(" ", spec.root().commandLine().getParseResult().originalArgs());
    return answerTo(
        () -> {
          cluster.announce(command);
          return cluster;
        });
  }

  /** Whether it runs as a service, which may start before its cluster does. */
  boolean waitsForItsCluster() {
    return false;
  }

  DirectClient visitUnlessAStandby(String advice) {
    DirectClient cluster = visit();
    Stage stage = Follower.stageOf(cluster);
    if (stage == Stage.LOADING || stage == Stage.FOLLOWING) {
      throw new TransferFailure("this cluster is a standby; " + advice);
    }
    return cluster;
  }

  private <T> T answerTo(Supplier<T> question) {
    List<T> answer = new ArrayList<>();
    if (waitsForItsCluster()) {
      BackupCommand.awaitAnswer(() -> answer.add(question.get()), this::say);
      return answer.getFirst();
    }
    return question.get();
  }

  void say(String sentence) {
    spec.commandLine().getOut().println(sentence);
    spec.commandLine().getOut().flush();
  }
}
