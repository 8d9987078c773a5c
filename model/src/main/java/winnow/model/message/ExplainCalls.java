package winnow.model.message;

import java.util.List;
import java.util.function.LongFunction;

/** An operator's questions to the index. They only read. */
public final class ExplainCalls {
  /** A preview lists this many subtrees, and looks for the former parents of no more. */
  public static final int MOST_SUBTREES = 1_000;

  /** A preview stops looking after this long, and says that it is incomplete. */
  public static final long PREVIEW_MS = 60_000;

  private ExplainCalls() {}

  /** Asks about one object, from index copies that have applied the log through {@code need}. */
  @RequestId(0x9a459ef8c3dc8df9L)
  public record Explain(int partition, long need, long id) implements Request<Explanation> {}

  /** What became of an object. */
  public enum Fate {
    REACHABLE,
    DETACHED,
    /** No path from the root was found, but there was no time to look everywhere. */
    UNDECIDED,
    RECLAIMED,
    ABSENT
  }

  /** How much is known of what detached an object. */
  public enum Cause {
    UNKNOWN,
    /** The commit created the top, and nothing has linked it since. */
    NEVER_LINKED,
    /** The commit dropped the parent's reference to the top. The root may not reach the parent. */
    DROPPED,
    /** The same, and the root reaches the parent: linking the top there undoes the detach. */
    CUT_OFF
  }

  /**
   * Where something was detached.
   *
   * @param top if the cause is unknown, the highest object that was found
   * @param parent has a meaning only if a reference was dropped
   * @param commit 0 if it is unknown
   */
  public record Detachment(Cause cause, long top, long parent, long commit) {
    public static Detachment unknown(long top) {
      return new Detachment(Cause.UNKNOWN, top, 0, 0);
    }

    public Detachment byAnUnknownCommit() {
      return new Detachment(cause, top, parent, 0);
    }

    /** A drop is the cut if the root still reaches the parent. Only then is its fate asked for. */
    public Detachment judgingParent(LongFunction<Fate> fateOf) {
      return cause == Cause.DROPPED && fateOf.apply(parent) == Fate.REACHABLE
          ? new Detachment(Cause.CUT_OFF, top, parent, commit)
          : this;
    }
  }

  /**
   * Why an object is kept, or when it went. A TID is 0 where it is unknown or does not apply.
   *
   * @param path down to the object: from the root, or else from the top of what was detached
   * @param detachment of a reclaimed object, only the commit is known
   * @param lastUse the newest use of it or of anything above it, which starts its window
   * @param blank whether its row has no bytes and no references. The index cannot tell such an
   *     object from an id that an old import left dangling
   * @param sinceBuild whether {@code lastUse} is no commit, but the marker of the index's build
   */
  public record Explanation(
      Fate fate,
      long[] path,
      Detachment detachment,
      long lastUse,
      long reclaimedAt,
      boolean blank,
      boolean sinceBuild) {
    public Explanation(
        Fate fate, long[] path, Detachment detachment, long lastUse, long reclaimedAt) {
      this(fate, path, detachment, lastUse, reclaimedAt, false, false);
    }

    public static Explanation absent(long id) {
      return new Explanation(Fate.ABSENT, new long[0], Detachment.unknown(id), 0, 0);
    }

    public Explanation ofABlankRow() {
      return new Explanation(fate, path, detachment, lastUse, reclaimedAt, true, sinceBuild);
    }

    public Explanation ofAnIndexBuiltAt(long marker) {
      boolean isMarker = marker != 0 && lastUse == marker;
      return new Explanation(fate, path, detachment, lastUse, reclaimedAt, blank, isMarker);
    }

    public long detachedBy() {
      return detachment.commit();
    }
  }

  /** Looks at up to {@code limit} candidates that were queued after the TID {@code since}. */
  @RequestId(0xe989cb7b33a09ebaL)
  public record Preview(int partition, long need, long since, int limit, List<CountedSet> sets)
      implements Request<Pending> {}

  /** A closed set that waits for its window to end, as the ledger has counted it. */
  public record CountedSet(long sweep, long horizon, long objects, long bytes) {}

  /** Largest first. {@code complete} is false unless every orphan is known to be in a subtree. */
  public record Pending(List<Subtree> subtrees, boolean complete) {}

  /**
   * Objects that will go together, unless they are linked again.
   *
   * @param counted false if it was too large to walk: it has at least so many objects and bytes,
   *     unless a path from the root lies in the part that was not seen
   */
  public record Subtree(
      Detachment detachment, long objects, long bytes, long lastUse, boolean counted) {
    public long top() {
      return detachment.top();
    }

    public long detachedBy() {
      return detachment.commit();
    }
  }
}
