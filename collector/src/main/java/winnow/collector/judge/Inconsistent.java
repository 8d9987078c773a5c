package winnow.collector.judge;

/**
 * What the judge has read cannot all be true: the index is wrong, or another judge has changed it.
 */
final class Inconsistent extends RuntimeException {
  private static final long serialVersionUID = 1;

  Inconsistent(long commit) {
    super("commit " + commit + " linked objects again that the root does not reach");
  }
}
