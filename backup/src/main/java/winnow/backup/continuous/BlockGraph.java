package winnow.backup.continuous;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.backup.folder.Summary;
import winnow.backup.reach.ScratchGraph;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * A graph that is read from a backup only as far as a walk needs it, in whole blocks of ids. A walk
 * that keeps meeting new blocks gets all the rest in one last reading.
 */
final class BlockGraph implements AutoCloseable {
  /** Each reads the indexes again, and keeps a temporary file open. */
  static final int USUAL_READINGS = 256;

  private final int mostReadings;
  private final BiConsumer<Optional<IdSet>, ScratchGraph> reading;
  private final List<ScratchGraph> graphs = new ArrayList<>();
  private final Long2ObjectOpenHashMap<ScratchGraph> byBlock = new Long2ObjectOpenHashMap<>();
  private @Nullable ScratchGraph whole;

  /** {@code reading} adds the edges that leave some blocks or, without any, all edges. */
  BlockGraph(int mostReadings, BiConsumer<Optional<IdSet>, ScratchGraph> reading) {
    this.mostReadings = mostReadings;
    this.reading = reading;
  }

  /** To be called before these objects are visited. */
  void load(IdSet ids) {
    IdSet blocks = new IdSet();
    Summary.blocksOf(ids)
        .forEach(
            block -> {
              if (!byBlock.containsKey(block)) {
                blocks.add(block);
              }
            });
    if (whole != null || blocks.isEmpty()) {
      return;
    }
    ScratchGraph graph = new ScratchGraph();
    boolean isLast = graphs.size() == mostReadings;
    graphs.add(graph);
    reading.accept(isLast ? Optional.empty() : Optional.of(blocks), graph);
    graph.index();
    blocks.forEach(block -> byBlock.put(block, graph));
    whole = isLast ? graph : null;
  }

  void visit(long id, LongConsumer reference) {
    (whole != null ? whole : byBlock.get(Ids.block(id))).visit(id, reference);
  }

  @Override
  public void close() {
    graphs.forEach(ScratchGraph::close);
  }
}
