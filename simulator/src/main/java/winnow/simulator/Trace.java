package winnow.simulator;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.message.Api;
import winnow.world.World;

/** The story of a run in words. Nothing is formatted unless someone listens. */
public final class Trace {
  private final World world;
  private final @Nullable Consumer<String> listener;

  public Trace(World world, @Nullable Consumer<String> listener) {
    this.world = world;
    this.listener = listener;
  }

  public void note(Supplier<String> event) {
    if (listener != null) {
      listener.accept("%9.3f  %s".formatted(world.nanos() / 1e9, event.get()));
    }
  }

  public static String describe(LogRecord record) {
    return switch (record) {
      case Commit commit ->
          "Commit "
              + commit.writes().stream()
                  .map(write -> write.id() + "->" + Arrays.toString(write.refs()))
                  .toList();
      case LedgerRecord.Prepared prepared ->
          "Prepared %s until %d: %s"
              .formatted(prepared.requestId(), prepared.untilMs(), describe(prepared.commit()));
      case LedgerRecord.Placement(Topology topology) ->
          "Placement stores=%s collectors=%s down=%s"
              .formatted(
                  copies(topology, Role.STORE),
                  copies(topology, Role.COLLECTOR),
                  names(topology.nodes().stream().filter(node -> !node.up()).toList()));
      // An array prints as its address, which differs from run to run.
      default -> record.toString().replaceAll("(, )?\\w+=\\[[BIJ]@\\w+", "");
    };
  }

  public static String describe(Api.Transaction transaction) {
    return transaction.requestId()
        + " "
        + transaction.writes().stream()
            .map(put -> put.id() + "@" + put.version() + "->" + Arrays.toString(put.refs()))
            .toList()
        + " "
        + transaction.edits().stream()
            .map(it -> it.id() + "+" + Arrays.toString(it.add()) + "-" + Arrays.toString(it.drop()))
            .toList()
        + " "
        + transaction.checks();
  }

  private static List<List<String>> copies(Topology topology, Role role) {
    return IntStream.range(0, topology.placement(role).size())
        .mapToObj(partition -> names(topology.copies(role, partition)))
        .toList();
  }

  private static List<String> names(List<Topology.Node> nodes) {
    return nodes.stream().map(node -> node.member().name()).toList();
  }
}
