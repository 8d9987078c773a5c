package winnow.collector.rebuild;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.rebuild.hints.HintCalls;
import winnow.model.message.Request;
import winnow.replica.RefillCalls;
import winnow.replica.Replica;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** An index copy's part in each {@link HintFlood}: as its walker, or as a walker's sibling. */
public final class HintSetter {
  private static final long FORGET_CHECK_MS = 5_000;

  private final Replica replica;
  private final Index index;
  private final SupportCensus census;
  private final DeduplicatedWork<Boolean> batches;
  private @Nullable HintWalker walker;

  /** Of the build's flood, since the copy was opened. */
  private long batchesNoted;

  /** Serves for as long as the copy lives. */
  public static void serve(Replica replica, Index index) {
    HintSetter setter = new HintSetter(replica, index);
    Network network = replica.network();
    int partition = replica.partition();
    network.serve(HintCalls.GetLack.class, partition, setter::lack);
    network.serve(HintCalls.Enlist.class, partition, setter::enlist);
    network.serve(HintCalls.Reach.class, partition, setter::reach);
    network.serve(HintCalls.Step.class, partition, ask -> setter.walker(ask.memory()).step(ask));
    network.serve(
        HintCalls.GetLines.class, partition, ask -> setter.walker(ask.memory()).lines(ask));
    network.serve(HintCalls.SetHints.class, partition, setter::setHints);
    network.serve(HintCalls.End.class, partition, setter::end);
    replica.loop().repeat(FORGET_CHECK_MS, setter::forgetOnceBuilt);
  }

  private HintSetter(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
    census = new SupportCensus(replica, index);
    batches = new DeduplicatedWork<>(replica.loop());
  }

  private HintCalls.Lack lack(HintCalls.GetLack request) {
    replica.awaitPosition(request.position());
    return new HintCalls.Lack(census.isLacking());
  }

  private HintCalls.Enlisted enlist(HintCalls.Enlist request) {
    if (request.marker() != (index.marks().awaitsOldGarbage() ? index.marks().builtAt() : 0)) {
      throw ofAnotherBuild();
    }
    if (walker == null || walker.flood() != request.flood()) {
      forget();
      walker = new HintWalker(replica, index, request, this::note);
    }
    return new HintCalls.Enlisted(walker.memory());
  }

  private Request.Done reach(HintCalls.Reach request) {
    if (walker == null || walker.flood() != request.flood()) {
      throw forgotten();
    }
    walker.reach(request);
    return new Request.Done();
  }

  private HintWalker walker(long memory) {
    if (walker == null || walker.memory() != memory) {
      throw forgotten();
    }
    return walker;
  }

  private Request.Done end(HintCalls.End request) {
    walker(request.memory());
    forget();
    census.note(request.outcome());
    return new Request.Done();
  }

  private RefillCalls.Progress setHints(HintCalls.SetHints request) {
    if (request.marker() != index.marks().builtAt()) {
      throw ofAnotherBuild();
    }
    return new RefillCalls.Progress(
        !batches.attend(request.number(), () -> note(request)).isEmpty());
  }

  private boolean note(HintCalls.SetHints request) {
    var view = new Viewpoint(request.marker(), 0, true, replica.time().clockMs());
    Reading reading =
        new Reading(replica, index, view, HintWalker.ROWS_READ)
            .expecting(LongStream.of(request.ids()));
    for (int i = 0; i < request.ids().length; i++) {
      Row row = reading.stored(request.ids()[i]);
      if (row != null) {
        index.noteParent(row, request.parents()[i]);
      }
    }
    boolean hasAll = ++batchesNoted == request.number() && index.marks().awaitsOldGarbage();
    if (request.isLast() && hasAll) {
      census.finish();
    }
    return true;
  }

  /** The owner of the build may have died in its flood. */
  private void forgetOnceBuilt() {
    if (walker != null && !walker.mends() && !index.marks().awaitsOldGarbage()) {
      forget();
    }
  }

  private void forget() {
    if (walker != null) {
      walker.stop();
    }
    walker = null;
  }

  private Unavailable forgotten() {
    return new Unavailable("partition " + replica.partition() + " has forgotten the flood");
  }

  private Unavailable ofAnotherBuild() {
    return new Unavailable(
        "this copy of partition " + replica.partition() + " is of another build");
  }
}
