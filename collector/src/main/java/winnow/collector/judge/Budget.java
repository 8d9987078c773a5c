package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import winnow.collector.index.CollectorTuning;
import winnow.runtime.Loop;

/**
 * What a pass may spend, and so where it ends. What holds at a TID never depends on later ones, so
 * the end can move back at any moment, and the work on earlier commits stays good.
 *
 * <p>Work on a set of TIDs is charged to the first. A commit that overruns its share is judged by
 * itself, after the pass. If all of them overrun together, the pass gives up the later half.
 *
 * <p>A row is charged as soon as a task wants it, so the pass is halved before the row is asked
 * for. What the row weighs beyond that is bounded by the {@link #weightOfEach request}.
 */
final class Budget {
  private static final int STEPS_A_ROW = 32;
  private static final int LOOKS_A_ROW = 8;
  private static final int WAITERS_A_ROW = 4;
  private static final int STEPS_A_TURN = 4_096;
  private static final int DEEP_ROUNDS = 12;
  private static final int NARROW_ROUND = 8;
  private static final int CHAINS_A_COMMIT = 24;
  private static final int LEAST_WEIGHT = 2;
  private static final double FIRST_HALVING = 2;
  private static final double BETWEEN_HALVINGS = 0.5;

  private static final class Spent {
    int rows;
    long weight;
    long wanted;
    long looks;
    int rounds;
    int chains;
    int lastRound = -1;
  }

  private final Agenda agenda;
  private final CollectorTuning limits;
  private final Loop loop;
  private final long after;
  private final PassSize size;
  private final double mostRows;
  private final int share;
  private final long mostLooks;
  private final Long2ObjectOpenHashMap<Spent> byCommit = new Long2ObjectOpenHashMap<>();
  private double nextHalving = FIRST_HALVING;
  private long lastCharged = -1;
  private Spent lastSpent = new Spent();
  private double peak;
  private long rows;

  /** For the next round: the rows that are wanted, and the tasks that wait. */
  private long wanted;

  private long waiters;
  private long steps;
  private long turnBegan;
  private int rounds;
  private boolean wasHalved;

  Budget(RowSource source, Agenda agenda, PassSize size, int share) {
    this.share = share;
    this.size = size;
    this.agenda = agenda;
    limits = source.limits();
    loop = source.replica().loop();
    after = source.after();
    mostRows = size.rows();
    mostLooks = Math.max(limits.commitLooks(), (long) LOOKS_A_ROW * share);
  }

  /** The rows that one commit may take. */
  int share() {
    return share;
  }

  /** Whether a commit that is still in the pass took more than it usually may. */
  boolean tookAMidSizedCommit() {
    return kept().anyMatch(it -> it.rows > limits.probeRows() || it.looks > limits.commitLooks());
  }

  int rounds() {
    return rounds;
  }

  boolean wasHalved() {
    return wasHalved;
  }

  /** About what its {@link #fullness} would be without the commits that it has given up. */
  double fullnessOfTheRest() {
    double all = byCommit.values().stream().mapToLong(it -> it.looks).sum();
    return fullness() * (1 + kept().mapToLong(it -> it.looks).sum()) / (1 + all);
  }

  private Stream<Spent> kept() {
    return byCommit.long2ObjectEntrySet().stream()
        .filter(commit -> commit.getLongKey() <= end())
        .map(Map.Entry::getValue);
  }

  long end() {
    return agenda.through();
  }

  /** The most that it has held or spent at once, as a share of what a pass should. */
  double fullness() {
    return Math.max(peak, fullnessNow());
  }

  private double fullnessNow() {
    return Math.max(
        Math.max(charged(), steps / STEPS_A_ROW) / mostRows,
        rounds / (double) limits.commitRounds());
  }

  /** The TIDs, or none if they all lie beyond the end. */
  long[] within(long[] times) {
    return Times.isEmpty(times) || times[0] > end() ? Times.NONE : times;
  }

  /** Charges a look at an object, and returns the TIDs that are still in the pass. */
  long[] look(long[] times, boolean isAtANewRow) {
    step(1 + times.length / Long.BYTES);
    if (!Times.isEmpty(within(times))) {
      Spent spent = spentBy(times[0]);
      spent.rows += isAtANewRow ? 1 : 0;
      if (++spent.looks > mostLooks || spent.rows > share) {
        agenda.endBeforeLarge(times[0]);
      }
    }
    return within(times);
  }

  /** Charges a task that will wait for the next round, and its row unless another has. */
  void want(long tid, boolean isANewRow) {
    wanted += isANewRow ? 1 : 0;
    spentBy(tid).wanted += isANewRow ? 1 : 0;
    waiters++;
    halveIfFull();
  }

  /** The wanted rows are about to be fetched, as far as their commits are still in the pass. */
  void beginRound() {
    peak = fullness();
    wanted = 0;
    waiters = 0;
  }

  /**
   * In a fiber, before so many rows are asked for: what each may weigh on average. A reply that
   * comes to more is cut short, and the pass may be halved before the rest is asked for again.
   */
  long weightOfEach(long count) {
    size.beforeHolding(rows + count);
    return Math.max(LEAST_WEIGHT, (long) mostRows / Math.max(1, count));
  }

  /** Charges the next round to a commit that waits for it. */
  void waits(long tid) {
    Spent spent = spentBy(tid);
    spent.rounds += spent.lastRound == rounds ? 0 : 1;
    spent.lastRound = rounds;
    spent.wanted = 0;
    if (spent.rounds > limits.commitRounds()) {
      agenda.endBeforeLarge(tid);
    }
  }

  /**
   * Whether a commit that goes down should get the rows further below too. A long run of rounds is
   * likely to be a chain: its own, or one that a few commits hand on, as in a queue.
   */
  boolean readsAhead(long tid, int waiting) {
    Spent spent = spentBy(tid);
    return (waiting <= NARROW_ROUND ? rounds : spent.rounds) > DEEP_ROUNDS
        && spent.chains++ < CHAINS_A_COMMIT;
  }

  void step(long count) {
    steps += count;
  }

  void hold(long moreRows) {
    rows += moreRows;
  }

  /** Halving cannot help against one commit, so one that has many heavy rows is large too. */
  void weigh(long tid, int weight) {
    Spent spent = spentBy(tid);
    spent.weight += weight;
    if (spent.rows > limits.probeRows() && spent.weight > FIRST_HALVING * mostRows) {
      agenda.endBeforeLarge(tid);
    }
  }

  void endRound() {
    rounds++;
    nextHalving = Math.clamp(fullnessNow() + BETWEEN_HALVINGS, FIRST_HALVING, nextHalving);
  }

  /** For work from a TID on, with a row that is known only through another. */
  void endWith(long knownThrough, long first) {
    long last = Math.max(knownThrough, first - 1);
    if (last > after) {
      agenda.endAt(last);
    } else {
      agenda.endBeforeLarge(after + 1);
    }
  }

  /** In a fiber, between two tasks. */
  void pause() {
    halveIfFull();
    if (steps - turnBegan > STEPS_A_TURN) {
      turnBegan = steps;
      loop.giveWay();
    }
  }

  private long charged() {
    return rows + wanted + waiters / WAITERS_A_ROW;
  }

  private void halveIfFull() {
    if (fullnessNow() > nextHalving) {
      long[] commits = byCommit.keySet().longStream().filter(tid -> tid <= end()).toArray();
      Arrays.sort(commits);
      agenda.endAt(commits.length == 0 ? end() : commits[(commits.length - 1) / 2]);
      wasHalved |= commits.length > 1;
      wanted = Math.min(wanted, kept().mapToLong(it -> it.wanted).sum());
      nextHalving = Math.max(FIRST_HALVING, fullnessNow() + BETWEEN_HALVINGS);
    }
  }

  private Spent spentBy(long tid) {
    if (tid != lastCharged) {
      lastCharged = tid;
      lastSpent = byCommit.computeIfAbsent(tid, _ -> new Spent());
    }
    return lastSpent;
  }
}
