package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import winnow.collector.index.CollectorTuning;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.message.Api;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.model.message.SweepStep;
import winnow.simulator.cluster.Layout;
import winnow.world.Wires;

/**
 * Editors who each keep replacing a folder, at about 60 commits a second in all. Work takes no time
 * in the simulator, so the collector's batches are small, and a stage is made slow by delaying one
 * of its messages. The oracle walks the whole graph for each record, and cannot follow so many.
 */
public final class SteadyLoad {
  private static final int EDITORS = 15;
  private static final int FOLDER_OBJECTS = 10;

  /** Each leaves the stage able to follow about a third of the editors' commits. */
  public enum Bottleneck implements ToLongFunction<Wires.Message> {
    JUDGE,
    SWEEPS,
    RELEASES;

    @Override
    public long applyAsLong(Wires.Message message) {
      Object sent =
          message.request() instanceof LedgerCalls.Submit submit
              ? submit.record()
              : message.request();
      return message.reply() != null
          ? 0
          : switch (this) {
            case JUDGE -> sent instanceof JudgeRecord.Verdict ? 200 : 0;
            case SWEEPS ->
                sent instanceof SweepStep step && step.step() instanceof SweepStep.Condemn set
                    ? 15 * set.ids().size()
                    : 0;
            case RELEASES -> sent instanceof CollectorRecord.Release ? 1_200 : 0;
          };
    }
  }

  public final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, Story.PARTITIONS, Story.GRACE_MS, smallBatches()));

  private final Database gateway = story.fleet.nodes(Role.GATEWAY).getFirst().lanes().getFirst();
  private final Map<Long, Long> versions =
      new HashMap<>(Map.of(Ids.ROOT, story.oracle.lastCommit()));
  private final LongArrayList homes = new LongArrayList();
  private long requests;
  private long pauseMs = 250;
  private boolean stopped;

  public SteadyLoad() {
    story.fleet.dismissOracle();
  }

  public void start() {
    for (int editor = 0; editor < EDITORS; editor++) {
      long home = newHome();
      gateway.loop().spawn(() -> edit(home));
    }
  }

  public void setPauseMs(long pauseMs) {
    this.pauseMs = pauseMs;
  }

  public void slowTheSweepsOfOneCollector() {
    String slow = story.fleet.nodes(Role.COLLECTOR).getLast().name();
    story
        .world
        .wires()
        .delay(
            message ->
                message.from().equals(slow)
                    ? Math.min(4_800, 3 * Bottleneck.SWEEPS.applyAsLong(message))
                    : 0);
  }

  /** Commits an empty object under the root. */
  public long newHome() {
    long home = story.newId();
    homes.add(home);
    commit(List.of(put(Ids.ROOT, homes.toLongArray()), put(home)));
    return home;
  }

  /** Commits a home with a new tree of so many objects. */
  public long newHomeOf(int objects, int fanOut) {
    long home = newHome();
    commit(tree(home, objects, fanOut));
    return home;
  }

  public long empty(long home) {
    return commit(List.of(put(home)));
  }

  public Api.Put put(long id, long... refs) {
    return new Api.Put(id, versions.getOrDefault(id, 0L), refs, new byte[16]);
  }

  public Api.Transaction transaction(List<Api.Put> puts) {
    return new Api.Transaction("load-" + ++requests, puts, List.of());
  }

  /** Repeats the call until it is answered. */
  public <T> T ask(Function<Database, T> call) {
    return story.world.call(gateway.loop(), () -> insist(call));
  }

  public Status status() {
    return ask(Database::status);
  }

  public void order(Order order) {
    ask(database -> database.order(Optional.of(database.newTicket()), order));
  }

  /** Lets time pass, and returns the reclaim lag of each second. */
  public LongSummaryStatistics lagsOver(int seconds) {
    return lagsOver(seconds, Status::reclaimLagMs);
  }

  public LongSummaryStatistics lagsOver(int seconds, ToLongFunction<Status> lag) {
    LongSummaryStatistics lags = new LongSummaryStatistics();
    for (int second = 0; second < seconds; second++) {
      story.world.runFor(1_000);
      lags.accept(lag.applyAsLong(status()));
    }
    return lags;
  }

  /** Checks that exactly the garbage goes. */
  public void stopAndSettle() {
    stopped = true;
    story.world.wires().heal();
    story.world.runFor(8_000);
    for (int second = 0; second < 60 && status().reclaimLagMs() > 1_000; second++) {
      story.world.runFor(1_000);
    }
    long live = 1L + homes.size() + EDITORS * FOLDER_OBJECTS;
    assertThat(status().objectsReclaimed()).isEqualTo(versions.size() - live);
  }

  private void edit(long home) {
    while (!stopped) {
      story.takeMoreIdsIfShort(count -> insist(database -> database.allocate(count)));
      insist(committing(tree(home, FOLDER_OBJECTS, FOLDER_OBJECTS)));
      gateway.loop().sleep(story.world.random().nextLong(pauseMs / 2, pauseMs * 3 / 2));
    }
  }

  private List<Api.Put> tree(long home, int objects, int fanOut) {
    long[] ids = story.newIds(objects);
    List<Api.Put> puts = new ArrayList<>(List.of(put(home, ids[0])));
    for (int i = 0; i < objects; i++) {
      int first = Math.min(objects, 1 + i * fanOut);
      puts.add(put(ids[i], Arrays.copyOfRange(ids, first, Math.min(objects, first + fanOut))));
    }
    return puts;
  }

  private long commit(List<Api.Put> puts) {
    return ask(committing(puts));
  }

  private Function<Database, Long> committing(List<Api.Put> puts) {
    Api.Transaction transaction = transaction(puts);
    return database -> {
      long tid = database.commit(transaction);
      puts.forEach(put -> versions.put(put.id(), tid));
      return tid;
    };
  }

  private <T> T insist(Function<Database, T> call) {
    while (true) {
      try {
        return call.apply(gateway);
      } catch (Refusal refusal) {
        assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(Refusal.Code.UNAVAILABLE);
        gateway.loop().sleep(50);
      }
    }
  }

  private static CollectorTuning smallBatches() {
    CollectorTuning usual = CollectorTuning.STANDARD;
    return new CollectorTuning(
        64,
        256,
        24,
        16_384,
        50_000,
        32_768,
        131_072,
        64,
        2 << 20,
        usual.paging(),
        usual.searching(),
        new CollectorTuning.Sweeping(1, 2_048, 40, 2_000, 64, 16, 8),
        usual.early(),
        usual.spreading(),
        usual.storage());
  }
}
