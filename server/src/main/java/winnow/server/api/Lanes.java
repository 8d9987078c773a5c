package winnow.server.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import winnow.gateway.Database;

/** Carries calls from the server's threads to the gateway's loops, in turn. */
public final class Lanes {
  private final List<Database> lanes;
  private final AtomicInteger turn = new AtomicInteger();

  Lanes(List<Database> lanes) {
    this.lanes = List.copyOf(lanes);
  }

  /** Runs the work in a fiber. The future completes on the lane's thread. */
  public <T> CompletableFuture<T> run(Function<Database, T> work) {
    return run(lanes.get(Math.floorMod(turn.getAndIncrement(), lanes.size())), work);
  }

  /** The same, always on one lane, for calls that share their work. */
  public <T> CompletableFuture<T> runOnLast(Function<Database, T> work) {
    return run(lanes.getLast(), work);
  }

  private static <T> CompletableFuture<T> run(Database lane, Function<Database, T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    lane.loop()
        .spawn(
            () -> {
              try {
                result.complete(work.apply(lane));
              } catch (RuntimeException e) {
                result.completeExceptionally(e);
              }
            });
    return result;
  }
}
