package winnow.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import winnow.platform.Libc;
import winnow.server.node.NodeJvm;
import winnow.server.node.NodeSettings;
import winnow.server.node.SettingsFile;

/** Becomes a node: this JVM is replaced by one with the heap and collector that the role needs. */
@Command(
    name = "node",
    sortOptions = false,
    modelTransformer = NodeCommand.SettingsAsOptions.class,
    description = "Runs one node of a cluster, in the foreground.")
final class NodeCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Lines such as 'role = store'. Flags override them.")
  @Nullable Path config;

  @Option(
      names = "--restored",
      description =
          "For each ledger member, if the folders are older copies: pauses reclaiming first.")
  boolean restored;

  @Override
  public Integer call() throws IOException {
    Map<String, String> text = config == null ? new TreeMap<>() : SettingsFile.read(config);
    for (String key : NodeSettings.help().keySet()) {
      String value = spec.findOption("--" + key).getValue();
      if (value != null) {
        text.put(key, value);
      }
    }
    if (restored) {
      text.put(NodeSettings.RESTORED, "true");
    }
    Libc.exec(NodeJvm.command(text, 1));
    return 1;
  }

  static final class SettingsAsOptions implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec command) {
      NodeSettings.help()
          .forEach(
              (key, help) ->
                  command.addOption(
                      OptionSpec.builder("--" + key)
                          .type(String.class)
                          .paramLabel("VALUE")
                          .description(help)
                          .build()));
      return command;
    }
  }
}
