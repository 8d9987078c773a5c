package winnow.collector.judge;

/**
 * How many TIDs the next batch of a backlog should span. One that is too long is listed twice, or
 * holds more rows than it can use. One that is too short costs a record for a few commits.
 */
final class Stride {
  private static final double BEST_FULLNESS = 0.5;
  private static final double AFTER_TOO_LONG = 0.7;
  private static final double GROWTH = 1.1;

  private double tids = Double.POSITIVE_INFINITY;
  private double growth = GROWTH;

  long end(long after, long lastCommit) {
    return tids < lastCommit - after ? after + (long) Math.ceil(tids) : lastCommit;
  }

  /** It grows ever faster while batches fit, so that a quiet night takes only a few. */
  void took(long span, boolean wasTooLong, double fullness) {
    double factor = Math.min(wasTooLong ? AFTER_TOO_LONG : growth, BEST_FULLNESS / fullness);
    tids = span * factor;
    growth = factor < growth ? GROWTH : growth * GROWTH;
  }
}
