package winnow.consensus.restart;

import java.util.random.RandomGenerator;

/**
 * An old disk of a member that was once alone can lead by itself, unheard by the others. These gaps
 * between terms let Raft tell what it then wrote from the ledger's log, and rank it lower. See
 * journal/bugs/once-lone-member-undid-commits.md.
 */
public final class LoneTerms {
  /** So many terms are skipped as a ledger of one gets a second member, or one of two restarts. */
  public static final long LEAP = 1L << 34;

  private LoneTerms() {}

  /** A lone member skips so many at each start, so that two starts of one disk share no term. */
  static long skip(RandomGenerator random) {
    return random.nextLong(1L << 20);
  }
}
