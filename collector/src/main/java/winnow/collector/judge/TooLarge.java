package winnow.collector.judge;

/** A commit takes more rows or round trips than one of a batch may. */
final class TooLarge extends RuntimeException {
  private static final long serialVersionUID = 1;

  TooLarge() {
    super(null, null, false, false);
  }
}
