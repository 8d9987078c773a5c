package winnow.ledger.overload;

/** The steps from a commit to free space. */
enum Stage {
  ANALYSIS(1, "analysis", 8_000, false),
  JUDGE(2, "the judge", 8_000, false),
  SWEEPS(4, "sweeps", 8_000, true),
  RELEASES(8, "releases", 8_000, true),

  /** A store gives its disk to commits first, until the freeing of space is two minutes late. */
  PURGING(16, "purging", 120_000, true);

  /** Stands for it in the log. */
  final int bit;

  final String words;

  /** Commits are slowed once it has fallen this far behind them, and so as to keep it there. */
  final long patienceMs;

  /** Whether a commit's work comes to it a window after the commit. */
  final boolean followsWindow;

  Stage(int bit, String words, long patienceMs, boolean followsWindow) {
    this.bit = bit;
    this.words = words;
    this.patienceMs = patienceMs;
    this.followsWindow = followsWindow;
  }
}
