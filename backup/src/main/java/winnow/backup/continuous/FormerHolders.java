package winnow.backup.continuous;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.backup.reach.ScratchGraph;
import winnow.model.IdSet;

/**
 * Says which objects have ever referred to others since a state's base. Each of the first questions
 * reads the history. For a deep graph it then turns the history round once, which takes much disk.
 */
final class FormerHolders implements AutoCloseable {
  private static final int READINGS = 16;

  private final BackedUpState state;
  private int readings;
  private @Nullable ScratchGraph reversed;

  FormerHolders(BackedUpState state) {
    this.state = state;
  }

  IdSet of(IdSet ids) {
    IdSet holders = new IdSet();
    if (readings < READINGS) {
      readings++;
      state.readHistory(
          version -> {
            if (LongStream.of(version.refs()).anyMatch(ids::contains)) {
              holders.add(version.id());
            }
          });
    } else {
      ScratchGraph graph = reversed();
      ids.forEach(id -> graph.visit(id, holders::add));
    }
    return holders;
  }

  private ScratchGraph reversed() {
    if (reversed == null) {
      ScratchGraph graph = new ScratchGraph();
      reversed = graph;
      state.readHistory(
          version ->
              LongStream.of(version.refs())
                  .forEach(ref -> graph.add(ref, new long[] {version.id()}, 0)));
      graph.index();
    }
    return reversed;
  }

  @Override
  public void close() {
    if (reversed != null) {
      reversed.close();
    }
  }
}
