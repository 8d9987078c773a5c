package winnow.model.message;

import java.util.List;
import winnow.model.codec.Tag;

/** How a gateway has a collector node run the audit. */
public final class AuditCalls {
  private AuditCalls() {}

  /** Starts the audit named by a random number, or asks how it is doing. */
  @RequestId(value = 0xc7c77701e09ef02bL, cost = Cost.PROMPT)
  public record Poll(long audit) implements Request<Progress> {}

  /** Asks whether this collector runs that audit or has its result. It starts nothing. */
  @RequestId(value = 0x5d1e83b7a94c26f1L, cost = Cost.PROMPT)
  public record Find(long audit) implements Request<Found> {}

  /** The answer to a {@link Find}. */
  public record Found(boolean here) {}

  /** The answer to a {@link Poll}. */
  public sealed interface Progress {}

  /**
   * How far an audit has come.
   *
   * @param stage in plain words
   * @param compared objects that the stores have read for the comparison, over all copies
   */
  @Tag(0)
  public record Running(String stage, long elapsedMs, long compared, long marked)
      implements Progress {}

  @Tag(1)
  public record Failed(String reason) implements Progress {}

  /**
   * What an audit found at one TID.
   *
   * @param reachable the root included
   * @param objects all that are not reclaimed
   * @param missedOrphans unreachable objects that no queued candidate leads to
   * @param replicaMismatches store copies that differ from another copy of their partition
   * @param examples some of the findings, in plain words
   */
  @Tag(2)
  public record Findings(
      long tid,
      long reachable,
      long objects,
      long missedOrphans,
      long danglingReferences,
      long indexMismatches,
      long replicaMismatches,
      List<String> examples)
      implements Progress {
    /** An index that is built from such stores may differ from them however often it is built. */
    public boolean storesAreWrong() {
      return danglingReferences + replicaMismatches > 0;
    }
  }
}
