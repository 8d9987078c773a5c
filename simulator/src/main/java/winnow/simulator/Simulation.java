package winnow.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Refusal;
import winnow.model.codec.Codec;
import winnow.model.message.ExplainCalls;
import winnow.model.message.Order;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Client;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Layout;
import winnow.simulator.fault.Alarms;
import winnow.simulator.fault.Fault;
import winnow.simulator.fault.Nemesis;
import winnow.simulator.oracle.Violation;
import winnow.simulator.workload.Exporter;
import winnow.simulator.workload.Workload;
import winnow.transfer.TransferClient;
import winnow.world.World;

/** One seed's run: a cluster is founded, worked and tormented, and must then come to rest. */
public final class Simulation {
  /**
   * What a clean run did. Runs of one seed give equal results.
   *
   * @param reached the nodes' counters that moved while the faults went on
   */
  public record Result(
      long fingerprint,
      long steps,
      long virtualMs,
      Map<String, Long> records,
      Set<String> reached) {}

  /** A run that broke a promise or threw. */
  public static final class Failure extends AssertionError {
    Failure(long seed, long virtualMs, Throwable cause) {
      super(
          "seed %d fails at %.3f s: %s%nReplay it with: ./winnow simulate --first %d --seeds 1 --trace"
              .formatted(
                  seed,
                  virtualMs / 1e3,
                  cause instanceof Violation ? cause.getMessage() : cause,
                  seed),
          cause);
    }
  }

  private static final int PREVIEWS = 6;
  private static final int PREVIEW_CANDIDATES = 10_000;
  private static final long PREVIEW_GAP_MS = 150;
  private static final double EXPORT_SHARE = 0.3;
  private static final double REBOOT_SHARE = 0.2;

  /**
   * One seed in so many has many rebuilds, and previews while its faults go on. Another has partial
   * ones.
   */
  private static final int REBUILDING_EVERY = 8;

  /** In one seed in so many, every machine's page cache is emptied each second. */
  private static final int COLD_EVERY = 3;

  /**
   * A seed's millions add to the life that its other digits draw. With 1 or 3, it begins at the
   * last release's cluster version, and finalizes in mid-run. With 2 or 3, it goes on after a
   * recovery that loses commits.
   */
  private static final long MILLION = 1_000_000;

  private static final long AFTER_A_LOSS_MS = 4_000;
  private static final long MISS_MICROS = 200;

  private Simulation() {}

  /** Throws {@link Failure}. The listener, if any, hears the whole story. */
  public static Result run(long seed, @Nullable Consumer<String> listener) {
    World world = new World(seed % MILLION);
    try {
      return run(world, new Trace(world, listener), seed);
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      throw new Failure(seed, world.millis(), e);
    }
  }

  private static Result run(World world, Trace trace, long wholeSeed) {
    long seed = wholeSeed % MILLION;
    boolean manyRebuilds = seed % REBUILDING_EVERY == REBUILDING_EVERY - 1;
    boolean partialRebuilds = seed % REBUILDING_EVERY == REBUILDING_EVERY / 2;
    Recipe recipe = Recipe.draw(new Dice(world.random()));
    trace.note(recipe::toString);
    recipe.tunings().forEach(world::tune);
    boolean upgrading = wholeSeed / MILLION % 2 == 1;
    boolean losing = wholeSeed / MILLION % 4 >= 2;
    Layout layout =
        upgrading ? recipe.layout().atClusterVersion(Codec.SCHEMA - 1) : recipe.layout();
    Fleet fleet = new Fleet(world, layout, recipe.heapBytes(), trace);
    Map<String, Long> records = new TreeMap<>();
    fleet
        .oracle()
        .watch(entry -> records.merge(entry.record().getClass().getSimpleName(), 1L, Long::sum));
    Client client = new Client(fleet);
    Rest rest = new Rest(fleet, client);
    LostStretch loss = new LostStretch(fleet, client, rest);
    Alarms.forbid(fleet, recipe.mischief(), loss::hasBegun);

    Workload workload =
        rest.within("the first ids", () -> new Workload(fleet, client, recipe.habits()));
    rest.awaitPlacement();
    Nemesis nemesis =
        new Nemesis(
            fleet, client, manyRebuilds ? recipe.mischief().withManyRebuilds() : recipe.mischief());
    Promise<Boolean> export =
        fleet.dice().chance(EXPORT_SHARE) ? export(fleet, recipe) : Promise.of(true);
    Promise<Boolean> upgrade = upgrading ? finalizeLater(fleet, client, recipe) : Promise.of(true);
    workload.start();
    nemesis.start();
    Set<String> reached = new TreeSet<>();
    long rebootMs = recipe.layout().stores() >= 3 && fleet.dice().chance(REBOOT_SHARE) ? 1_000 : -1;
    List<Promise<Boolean>> previews = new ArrayList<>();
    Runnable preview = () -> previews.add(client.loop().fork(() -> previewNowAndThen(client)));
    for (long ms = 0; ms < recipe.busyMs(); ms += 1_000) {
      if (manyRebuilds || partialRebuilds) {
        preview.run();
      }
      if (partialRebuilds) {
        nemesis.mayRebuildAPartition();
      }
      if (seed % COLD_EVERY == 1) {
        fleet.nodes().forEach(node -> node.machine().disk().cache().evict(MISS_MICROS));
      }
      if (ms == rebootMs) {
        nemesis.reboot();
      }
      world.runFor(1_000);
      fleet.nodes().forEach(node -> reached.addAll(node.countersAboveZero()));
    }
    workload.stop();
    nemesis.stop();
    preview.run();

    rest.await("the operator's answers", nemesis::isOver);
    rest.await("the export", export::isDone);
    rest.await("the upgrade to be finalized", upgrade::isDone);
    if (fleet.dice().chance(0.5)) {
      rest.checkNothingIsLate();
    }
    boolean mayCommitLate = !workload.isIdle();
    rest.check();
    rest.await("the previews", () -> previews.stream().allMatch(Promise::isDone));
    Promise.awaitAll(previews);
    if (recipe.mischief().faults().contains(Fault.DAMAGE) && fleet.dice().chance(0.3)) {
      nemesis.replaceStoresInTurn(() -> rest.await("health", () -> client.status().healthy()));
      rest.check();
    }
    if (losing || mayCommitLate) {
      rest.await("the last requests and audits", () -> workload.isIdle() && !nemesis.isAuditing());
      rest.check();
    }
    // Damage may lie unnoticed on the one store that the recovery leaves.
    if (losing && !recipe.mischief().faults().contains(Fault.DAMAGE) && loss.play()) {
      workload.resume();
      world.runFor(AFTER_A_LOSS_MS);
      workload.stop();
      rest.check();
      reached.add("commits_lost");
    }
    if (rebootMs >= 0) {
      rest.checkTotals();
      rest.checkErasure();
    }
    if (recipe.thorough()) {
      rest.checkErasure();
      rest.await(
          "a last commit",
          () -> {
            workload.detachAll();
            return true;
          });
      rest.check();
      rest.checkSpace();
      rest.checkErasure();
    }
    return new Result(world.fingerprint(), world.steps(), world.millis(), records, reached);
  }

  private static Promise<Boolean> finalizeLater(Fleet fleet, Client client, Recipe recipe) {
    long beginMs = fleet.dice().below((int) recipe.busyMs());
    return client
        .loop()
        .fork(
            () -> {
              for (client.loop().sleep(beginMs); ; client.loop().sleep(500)) {
                try {
                  client.order(new Order.FinalizeUpgrade(Codec.SCHEMA));
                  return true;
                } catch (Unavailable | Refusal _) {
                  // It is refused while a node is down.
                }
              }
            });
  }

  /** While orphans wait and go. The client has each judged. */
  private static boolean previewNowAndThen(Client client) {
    for (int left = PREVIEWS; left > 0; left--) {
      try {
        int commits =
            left % 2 == 0 ? ExplainCalls.MOST_COMMITS : 1; // Makes it use its running totals.
        client.preview(
            new ExplainCalls.Selection(0, PREVIEW_CANDIDATES, commits, ExplainCalls.Cursor.START));
      } catch (Unavailable _) {
        // The cluster may still be recovering.
      }
      client.loop().sleep(PREVIEW_GAP_MS);
    }
    return true;
  }

  /** It begins while the faults go on. It may fail, but what it ends with must be right. */
  private static Promise<Boolean> export(Fleet fleet, Recipe recipe) {
    TransferClient transferClient = Exporter.visitor(fleet);
    Loop loop = transferClient.loop();
    long beginMs = fleet.dice().below((int) recipe.busyMs());
    int slowestBatchMs = fleet.dice().oneOf(1, 50, 500);
    return loop.fork(
        () -> {
          loop.sleep(beginMs);
          Exporter.take(transferClient, _ -> loop.sleep(loop.random().nextInt(slowestBatchMs)))
              .check(fleet.oracle());
          return true;
        });
  }
}
