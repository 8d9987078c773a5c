package winnow.collector.judge;

/**
 * How many TIDs the next pass over a backlog should span. One that is too long holds more rows than
 * it can use. Each pass waits until the busiest partition has applied the verdict before it, so
 * short ones cannot keep up.
 */
final class BatchSpan {
  /** With many partitions a round waits long for the slowest, so passes come nearer their bound. */
  private static final double BEST_FULLNESS_OF_MANY = 1.6;

  /** A pass that was so full shows how dense the commits are. */
  private static final double TELLING_FULLNESS = 0.1;

  private static final double GROWTH_IF_TOLD = 4;
  private static final double AFTER_TOO_LONG = 0.7;
  private static final double GROWTH = 1.3;

  /** Each partition bounds only its own list, so with more a blind guess lists far too much. */
  static final int FEW_PARTITIONS = 64;

  /** A TID is about a microsecond. */
  private static final double SHORT_GUESS = 500_000;

  private static final double LEAST = 10_000;
  private static final double LONG_GUESS = 3_000_000;
  private static final double GROWTH_AFTER_FAILURE = 2;
  private static final double LEAST_AFTER_FAILURE = 50_000;

  private static final double AFTER_LARGE = 250_000;

  private static final double LONGEST_GUESS = 20_000_000;

  private final boolean few;
  private final double bestFullness;
  private double longGuess = LONG_GUESS;
  private double tids;
  private double growth = GROWTH;
  private long tried;

  /** Whether something else than a pass's size has ended one, as a busy partition's epoch does. */
  private boolean endsBeforeFull;

  BatchSpan(int partitions) {
    few = partitions <= FEW_PARTITIONS;
    bestFullness = few ? 1 : BEST_FULLNESS_OF_MANY;
    tids = guess(0);
  }

  long end(long after, long lastCommit) {
    tried = tids < lastCommit - after ? (long) Math.ceil(tids) : lastCommit - after;
    return after + tried;
  }

  /** It grows ever faster while batches fit, so that a quiet night takes only a few. */
  void took(long span, boolean wasTooLong, double fullness) {
    boolean tells = !few && fullness >= TELLING_FULLNESS;
    endsBeforeFull |= wasTooLong;
    double most = tells && !endsBeforeFull ? Math.max(growth, GROWTH_IF_TOLD) : growth;
    double factor = Math.min(wasTooLong ? AFTER_TOO_LONG : most, bestFullness / fullness);
    tids = Math.max(LEAST, span * factor);
    longGuess = tells ? Math.clamp(tids, LONG_GUESS, LONGEST_GUESS) : longGuess;
    growth = factor < growth ? GROWTH : growth * GROWTH;
  }

  /** The batch gave up its later commits, and those that it kept filled so much of a pass. */
  void overran(long keptSpan, double keptFullness) {
    tids = Math.max(LEAST, Math.min(tried / 2.0, keptSpan * bestFullness / keptFullness));
    growth = GROWTH;
  }

  /** The batch ended at the newest commit, so the next may be longer. */
  void caughtUp(long span, double fullness) {
    endsBeforeFull = false;
    tids = guess(span * bestFullness / fullness);
    growth = GROWTH;
  }

  /**
   * The batch ended at a large commit, so what it listed and read beyond that was wasted. Large
   * commits often come in runs.
   */
  void metLarge(long span) {
    tids = Math.min(tids, Math.max(GROWTH_AFTER_FAILURE * span, AFTER_LARGE));
    growth = GROWTH_AFTER_FAILURE;
  }

  /** The batch may have been too long to be answered in time. */
  void failed() {
    longGuess = LONG_GUESS;
    tids = Math.clamp(tried / 2.0, LEAST_AFTER_FAILURE, few ? Double.MAX_VALUE : SHORT_GUESS);
    growth = GROWTH_AFTER_FAILURE;
  }

  private double guess(double fitting) {
    return few ? Double.POSITIVE_INFINITY : Math.clamp(fitting, SHORT_GUESS, longGuess);
  }
}
