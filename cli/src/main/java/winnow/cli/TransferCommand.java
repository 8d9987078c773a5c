package winnow.cli;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import winnow.server.backup.Progress;
import winnow.server.backup.Visit;

/** A command that moves objects between a file and a running cluster's stores. */
abstract class TransferCommand implements Runnable, Progress {
  private static final long NOTE_EVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  @Spec CommandSpec spec = CommandSpec.create();

  @ArgGroup @Nullable Nodes nodes;

  private long notedAt = System.nanoTime();

  /** Progress goes to standard error, to leave the result alone on standard output. */
  @Override
  public synchronized void at(String stage, long done, long total) {
    if (System.nanoTime() - notedAt >= NOTE_EVERY_NANOS) {
      notedAt = System.nanoTime();
      PrintWriter err = spec.commandLine().getErr();
      err.printf(
          "%s: %,d MiB%s%n", stage, done >> 20, total == 0 ? "" : " (" + done * 100 / total + "%)");
      err.flush();
    }
  }

  /** It is left open: the process ends next, and closing amid connects only makes noise. */
  Visit visit() {
    if (nodes == null) {
      throw new ParameterException(
          spec.commandLine(), "give either --dir, or --ledgers and --secret");
    }
    return new Visit(nodes.ledgers(), nodes.secret());
  }

  void say(String sentence) {
    spec.commandLine().getOut().println(sentence);
    spec.commandLine().getOut().flush();
  }
}
