package winnow.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;
import winnow.cli.operator.AbortCommand;
import winnow.cli.operator.AuditCommand;
import winnow.cli.operator.BackupPlace;
import winnow.cli.operator.CanStopCommand;
import winnow.cli.operator.DrainCommand;
import winnow.cli.operator.ExplainCommand;
import winnow.cli.operator.ForgetBackupsCommand;
import winnow.cli.operator.ForgetNodeCommand;
import winnow.cli.operator.GraceCommand;
import winnow.cli.operator.HoldCommand;
import winnow.cli.operator.LedgerCommand;
import winnow.cli.operator.LogCommand;
import winnow.cli.operator.MaintenanceCommand;
import winnow.cli.operator.PauseCommand;
import winnow.cli.operator.PreviewCommand;
import winnow.cli.operator.RebuildCommand;
import winnow.cli.operator.RelinkCommand;
import winnow.cli.operator.RepairAfterCommand;
import winnow.cli.operator.RestoreSubtreeCommand;
import winnow.cli.operator.ResumeCommand;
import winnow.cli.operator.StatusCommand;
import winnow.cli.operator.SweepCommand;
import winnow.cli.operator.TokenCommand;
import winnow.cli.operator.UndoCommand;
import winnow.cli.operator.UpgradeCommand;
import winnow.cli.operator.WaitCommand;
import winnow.platform.NativeLibraries;
import winnow.server.node.Durations;
import winnow.server.node.GivenPaths;

/** The winnow command. It exits with 1 when a command fails, and 2 when it was mistyped. */
@Command(
    name = "winnow",
    description = "An incremental garbage collector and the object database that it runs beside.",
    versionProvider = Main.Version.class,
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nIn a checkout, 'test' runs every test and 'release' builds the release archive.",
    subcommands = {
      DemoCommand.class,
      ServeCommand.class,
      UpCommand.class,
      SimulateCommand.class,
      DownCommand.class,
      UpgradeCommand.class,
      NodeCommand.class,
      StatusCommand.class,
      AuditCommand.class,
      ExplainCommand.class,
      PreviewCommand.class,
      LogCommand.class,
      UndoCommand.class,
      RelinkCommand.class,
      PauseCommand.class,
      ResumeCommand.class,
      RebuildCommand.class,
      HoldCommand.class,
      GraceCommand.class,
      SweepCommand.class,
      DrainCommand.class,
      LedgerCommand.class,
      MaintenanceCommand.class,
      RepairAfterCommand.class,
      ForgetNodeCommand.class,
      WaitCommand.class,
      CanStopCommand.class,
      AbortCommand.class,
      ForceRecoveryCommand.class,
      BackupCommand.class,
      ForgetBackupsCommand.class,
      RestoreCommand.class,
      PromoteCommand.class,
      RestoreSubtreeCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      SalvageCommand.class,
      CredentialsCommand.class,
      TokenCommand.class,
      RotateCommand.class,
      BenchCommand.class,
      ChaosCommand.class,
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @Option(
      names = "--stack-trace",
      scope = ScopeType.INHERIT,
      description = "Shows where a failure arose.")
  boolean stackTrace;

  @Option(names = "--version", versionHelp = true, description = "Shows the version.")
  boolean version;

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"winnow " + Objects.requireNonNullElse(version, "(not packaged)")};
    }
  }

  private Main() {}

  public static void main(String[] args) {
    try {
      CommandLine command = commandLine();
      int exitCode = command.execute(args);
      if (System.out.checkError()) {
        LostOutput.complaint(command.getParseResult(), LostOutput.goesIntoPipe())
            .ifPresent(complaint -> System.err.println("winnow: " + complaint));
        exitCode = Math.max(exitCode, CommandLine.ExitCode.SOFTWARE);
      }
      System.exit(exitCode);
    } catch (UnsatisfiedLinkError e) {
      System.err.println("winnow: " + NativeLibraries.advice(e));
      System.exit(CommandLine.ExitCode.SOFTWARE);
    } catch (OutOfMemoryError e) {
      System.err.printf(
          "winnow: %,d MiB of memory were too little. Give it more, as with WINNOW_JAVA_OPTS=-Xmx16g.%n",
          Runtime.getRuntime().maxMemory() >> 20);
      System.exit(CommandLine.ExitCode.SOFTWARE);
    }
  }

  static CommandLine commandLine() {
    Main main = new Main();
    return new CommandLine(main)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, converter(Durations::parse))
        .registerConverter(Path.class, converter(GivenPaths::parse))
        .registerConverter(BackupPlace.class, converter(BackupPlace::parse))
        .setParameterExceptionHandler((mistake, _) -> mistyped(mistake))
        .setExecutionExceptionHandler((failure, command, _) -> main.failed(failure, command));
  }

  private static <T> ITypeConverter<T> converter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  private static int mistyped(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    command.getErr().println("winnow: " + mistake.getMessage());
    UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    } else {
      command.usage(command.getErr());
    }
    return CommandLine.ExitCode.USAGE;
  }

  private int failed(Exception failure, CommandLine command) {
    command
        .getErr()
        .println("winnow: " + Objects.requireNonNullElse(failure.getMessage(), failure));
    if (stackTrace) {
      failure.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }
}
