package winnow.backup.continuous;

import java.util.Optional;
import java.util.stream.LongStream;
import winnow.backup.reach.ScratchGraph;
import winnow.model.IdSet;
import winnow.model.Ids;

/** Says which objects have ever referred to others since a state's base. */
final class FormerHolders implements AutoCloseable {
  /**
   * Without summaries each reading is of the whole history, but turning it round takes much disk.
   */
  private static final int READINGS_WITHOUT_SUMMARIES = 16;

  private final BackedUpState state;
  private final BlockGraph reversed;

  FormerHolders(BackedUpState state) {
    this.state = state;
    int readings = state.hasSummaries() ? BlockGraph.USUAL_READINGS : READINGS_WITHOUT_SUMMARIES;
    reversed = new BlockGraph(readings, this::readEdgesInto);
  }

  IdSet of(IdSet ids) {
    IdSet holders = new IdSet();
    reversed.load(ids);
    ids.forEach(id -> reversed.visit(id, holders::add));
    return holders;
  }

  private void readEdgesInto(Optional<IdSet> blocks, ScratchGraph graph) {
    state.readHistory(
        part -> blocks.isEmpty() || part.referred().intersects(blocks.get()),
        version ->
            LongStream.of(version.refs())
                .filter(ref -> blocks.isEmpty() || blocks.get().contains(Ids.block(ref)))
                .forEach(ref -> graph.add(ref, new long[] {version.id()}, 0)));
  }

  @Override
  public void close() {
    reversed.close();
  }
}
