package winnow.simulator.workload;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import winnow.gateway.Refusal;
import winnow.model.Ids;
import winnow.model.log.Entry;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.message.Api;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Client;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.oracle.Life;
import winnow.simulator.oracle.Oracle;

/**
 * Editors, a reader, a subscriber and a watcher of the status, at work until they are told to stop.
 */
public final class Workload {
  private static final int ATTEMPTS = 4;

  private final Oracle oracle;
  private final Dice dice;
  private final Client client;
  private final Loop loop;
  private final Habits habits;
  private final Edits edits;
  private final Coordinator coordinator;
  private long followed;
  private boolean stopped;
  private int underWay;

  /** In a fiber of the client's loop. */
  public Workload(Fleet fleet, Client client, Habits habits) {
    this.client = client;
    this.habits = habits;
    oracle = fleet.oracle();
    dice = fleet.dice();
    loop = client.loop();
    edits = new Edits(oracle, dice, habits, client.insist(() -> client.allocate(Edits.IDS)));
    coordinator = new Coordinator(client, dice, edits, habits, this::later);
  }

  public void start() {
    resume();
    oracle.watch(this::react);
  }

  /** Goes on after a stop, once all is at rest. */
  public void resume() {
    stopped = false;
    for (int i = 0; i < habits.editors(); i++) {
      keepDoing(habits.thinkMs(), () -> submit(edits.any()));
    }
    keepDoing(600, this::look);
    keepDoing(800, this::fetch);
    keepDoing(1_000, client::status);
    keepDoing(500, this::follow);
    keepDoing(1_000, new Rescuer(oracle, dice, client, this::later)::step);
  }

  public void stop() {
    stopped = true;
  }

  /** Whether every action has ended. One that began before a stop still repeats its requests. */
  public boolean isIdle() {
    return underWay == 0;
  }

  /** In a fiber: orphans every object, unless a late commit gets in the way. */
  public void detachAll() {
    attempt(() -> client.commit(edits.detachingAll()));
  }

  private void keepDoing(long longestPauseMs, Runnable action) {
    loop.spawn(
        () -> {
          while (!stopped) {
            attempt(action);
            loop.sleep(1 + dice.random().nextLong(longestPauseMs));
          }
        });
  }

  /** The moments at which a commit is most likely to slip through: between a sweep's steps. */
  private void react(Entry entry) {
    boolean tempting =
        entry.record() instanceof SweepRecord || entry.record() instanceof Notice.Tick;
    if (stopped || !tempting) {
      return;
    }
    if (entry.record() instanceof SweepRecord.Execute && dice.chance(habits.reads() / 2)) {
      long[] dying = oracle.condemned().stream().mapToLong(Life::id).toArray();
      later(
          dice.spread(5),
          () -> {
            client.read(dying, 0);
            client.read(dying, 0);
          });
    }
    List<Life> targets =
        entry.record() instanceof Notice.Tick tick ? fallingDue(tick) : oracle.condemned();
    if (entry.record() instanceof SweepRecord.Condemn condemn) {
      targets = Arrays.stream(condemn.ids().toArray()).mapToObj(oracle.graph()::get).toList();
    }
    if (!targets.isEmpty() && dice.chance(habits.pounce() / 3)) {
      Api.Transaction transaction = edits.touching(targets);
      later(dice.spread(30), () -> submit(transaction));
    }
  }

  private List<Life> fallingDue(Notice.Tick tick) {
    long floor = oracle.window().time().floor();
    return oracle.graph().orphans().stream()
        .filter(life -> life.neededAt() > floor && life.neededAt() <= tick.floor())
        .toList();
  }

  private void submit(Api.Transaction transaction) {
    long[] named =
        transaction.writes().stream()
            .flatMapToLong(
                put -> LongStream.concat(LongStream.of(put.id()), Arrays.stream(put.refs())))
            .distinct()
            .toArray();
    if (dice.chance(habits.reads())) {
      // A gateway validates from what it has just read, however stale that has become.
      client.read(named, 0);
      loop.sleep(dice.spread(100));
    }
    if (dice.chance(habits.twoSteps())) {
      coordinator.submit(transaction);
      return;
    }
    if (dice.chance(habits.retries())) {
      later(dice.spread(3_000), () -> client.commit(transaction));
    }
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      try {
        client.commit(transaction);
        if (dice.chance(habits.reads())) {
          later(0, () -> client.read(named, 0));
        }
        if (dice.chance(habits.retries() / 4)) {
          client.commit(edits.impostor(transaction.requestId()));
        }
        return;
      } catch (Unavailable _) {
        loop.sleep(dice.spread(300));
      }
    }
  }

  private void look() {
    List<Life> known = dice.chance(0.7) ? oracle.graph().present() : oracle.graph().all();
    long[] ids =
        LongStream.generate(() -> dice.among(known).id() + (dice.chance(0.1) ? 1 : 0))
            .limit(1 + dice.spread(12))
            .toArray();
    switch (dice.below(11)) {
      case 0 -> client.allocate(1 + dice.spread(10_000));
      case 1, 2 ->
          client.referrers(
              ids[0], dice.chance(0.7) ? 0 : dice.among(known).id(), dice.oneOf(1, 2, 1_000));
      case 3, 4 -> client.read(ids, 0);
      case 5 -> client.explain(ids[0]);
      case 6 -> client.listCommits(pageStart(), dice.oneOf(1, 3, 100));
      case 7 -> client.listVersions(ids[0], pageStart(), dice.oneOf(1, 3, 100));
      default -> {
        List<Long> snapshots =
            oracle.window().recentCommits().stream()
                .map(tid -> Math.min(tid, client.known()))
                .toList();
        client.read(
            ids,
            snapshots.get(
                dice.below(dice.chance(0.5) ? snapshots.size() : Math.min(4, snapshots.size()))));
      }
    }
  }

  /** Mostly at the newest TID that a client has been given, which some copies have yet to reach. */
  private void fetch() {
    long highest = dice.chance(0.6) ? Long.MAX_VALUE : dice.among(oracle.window().recentCommits());
    long[] ids = {dice.chance(0.4) ? Ids.ROOT : dice.among(oracle.graph().present()).id()};
    var referents =
        new Api.Referents(
            dice.oneOf(0, 3, 100),
            dice.oneOf(200, Api.MAX_REFERENT_BYTES),
            dice.oneOf(50, Api.MAX_REFERENT_BYTES),
            new long[] {dice.among(oracle.graph().all()).id()});
    client.namedTidUpTo(highest).ifPresent(at -> client.fetch(ids, at, referents));
  }

  private long pageStart() {
    long tid = dice.among(oracle.window().recentCommits());
    return tid == 0 || dice.chance(0.4) ? 0 : tid + dice.below(2);
  }

  /** Now and then it goes back, as far as the log's start. */
  private void follow() {
    if (dice.chance(0.2)) {
      followed =
          dice.chance(0.2) ? 0 : Math.min(followed, dice.among(oracle.window().recentCommits()));
    }
    followed = client.changes(followed, dice.oneOf(1, 3, 1_000, 1_000), dice.oneOf(0L, 0L, 300L));
  }

  private void later(long millis, Runnable action) {
    loop.after(millis, () -> loop.spawn(() -> attempt(stopped ? () -> {} : action)));
  }

  private void attempt(Runnable action) {
    underWay++;
    try {
      action.run();
    } catch (Unavailable | Refusal _) {
      // The oracle has judged the answer, and any that passes will do.
    } finally {
      underWay--;
    }
  }
}
