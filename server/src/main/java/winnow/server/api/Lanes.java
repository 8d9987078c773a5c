package winnow.server.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import winnow.gateway.Database;

/**
 * Carries calls from the server's threads to the gateway's loops. A call stays on its connection's
 * thread if a loop runs there, unless that has far more calls than the next in turn.
 */
public final class Lanes {
  private static final int SLACK_CALLS = 2;

  private record Lane(Database database, AtomicInteger openCalls) {}

  private final List<Lane> lanes;

  @SuppressWarnings("ThreadLocalUsage") // A process has one of these.
  private final ThreadLocal<Lane> ofThisThread = new ThreadLocal<>();

  private final AtomicInteger turn = new AtomicInteger();

  Lanes(List<Database> databases) {
    lanes = databases.stream().map(it -> new Lane(it, new AtomicInteger())).toList();
    lanes.forEach(lane -> lane.database.loop().execute(() -> ofThisThread.set(lane)));
  }

  /** Runs the work in a fiber. The future completes on the lane's thread. */
  public <T> CompletableFuture<T> run(Function<Database, T> work) {
    Lane own = ofThisThread.get();
    Lane next = lanes.get(Math.floorMod(turn.getAndIncrement(), lanes.size()));
    boolean stays = own != null && own.openCalls.get() <= 2 * next.openCalls.get() + SLACK_CALLS;
    return run(stays ? own : next, work);
  }

  /** The same, always on one lane, for calls that share their work. */
  public <T> CompletableFuture<T> runOnLast(Function<Database, T> work) {
    return run(lanes.getLast(), work);
  }

  private static <T> CompletableFuture<T> run(Lane lane, Function<Database, T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    lane.openCalls.incrementAndGet();
    lane.database
        .loop()
        .spawn(
            () -> {
              try {
                result.complete(work.apply(lane.database));
              } catch (RuntimeException e) {
                result.completeExceptionally(e);
              } finally {
                lane.openCalls.decrementAndGet();
              }
            });
    return result;
  }
}
