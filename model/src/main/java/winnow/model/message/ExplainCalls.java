package winnow.model.message;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.log.JudgeRecord;

/** An operator's questions to the index. They only read. */
public final class ExplainCalls {
  /** The most commits on one page of a preview. */
  public static final int MOST_COMMITS = 1_000;

  private ExplainCalls() {}

  /** Asks about one object, from index copies that have applied the log through {@code need}. */
  @RequestId(value = 0x9a459ef8c3dc8df9L, cost = Cost.READ)
  public record Explain(int partition, long need, long lastCommit, long id)
      implements Request<Explanation> {
    /** For when the log ends with this commit. */
    public Explain(int partition, long lastCommit, long id) {
      this(partition, lastCommit, lastCommit, id);
    }
  }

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
      return unknown(top, 0);
    }

    public static Detachment unknown(long top, long commit) {
      return new Detachment(Cause.UNKNOWN, top, 0, commit);
    }
  }

  /**
   * Why an object is kept, or when it went. A TID is 0 where it is unknown or does not apply.
   *
   * @param path down to the object: from the root, or else from the top of what was detached. If
   *     that is too far, it begins lower
   * @param detachment of a reclaimed object, only the commit is known
   * @param lastUse the newest use of it or of anything above it, which starts its window
   * @param blank whether its row has no bytes and no references. The index cannot tell such an
   *     object from an id that an old import left dangling
   * @param sinceBuild whether {@code lastUse} is no commit, but the marker of the index's build
   * @param mark the commit under which the sweep limit counts a detached object. It is 0 until that
   *     is judged
   * @param keptBy another commit that is past the sweep limit, and whose orphans reach it; or 0
   */
  public record Explanation(
      Fate fate,
      long[] path,
      Detachment detachment,
      long lastUse,
      long reclaimedAt,
      boolean blank,
      boolean sinceBuild,
      long mark,
      @Since(6) long keptBy) {
    public Explanation(
        Fate fate, long[] path, Detachment detachment, long lastUse, long reclaimedAt) {
      this(fate, path, detachment, lastUse, reclaimedAt, false, false, 0, 0);
    }

    public static Explanation absent(long id) {
      return new Explanation(Fate.ABSENT, new long[0], Detachment.unknown(id), 0, 0);
    }

    public Explanation ofABlankRow() {
      return new Explanation(
          fate, path, detachment, lastUse, reclaimedAt, true, sinceBuild, mark, keptBy);
    }

    public Explanation ofAnIndexBuiltAt(long marker) {
      boolean isMarker = marker != 0 && lastUse == marker;
      return new Explanation(
          fate, path, detachment, lastUse, reclaimedAt, blank, isMarker, mark, keptBy);
    }

    public Explanation markedBy(long commit, long keeper) {
      return new Explanation(
          fate, path, detachment, lastUse, reclaimedAt, blank, sinceBuild, commit, keeper);
    }

    public long detachedBy() {
      return detachment.commit();
    }
  }

  /** Asks what the approval of a commit would let go. */
  @Since(6)
  @RequestId(value = 0x4be1d7306a92c5f8L, cost = Cost.READ)
  public record PlanApproval(int partition, long need, long commit)
      implements Request<ApprovalEffect> {}

  /**
   * An approval lets go all the orphans that the commit's own reach, less all that other questions'
   * orphans reach.
   *
   * @param leastObjects equals {@code mostObjects}, unless there was too much to look at
   * @param keptBy other questions whose orphans keep some of what this one's reach
   * @param stranded other questions that lose a former parent, so that no undo can bring them back
   */
  @Since(6)
  public record ApprovalEffect(long leastObjects, long mostObjects, IdSet keptBy, IdSet stranded) {}

  /** Asks for one page of what waits to be reclaimed. */
  @RequestId(value = 0xe989cb7b33a09ebaL, cost = Cost.READ)
  public record Preview(int partition, long need, long lastCommit, Selection selection)
      implements Request<Pending> {}

  /**
   * Which page of which list.
   *
   * @param since only commits after this TID
   * @param candidates about how many objects to examine, for an order by bytes and for the totals
   *     of less than the whole trash
   * @param commits the most on the page
   * @param only unless it is empty, just these commits
   */
  public record Selection(
      long since,
      int candidates,
      int commits,
      Cursor after,
      @Since(6) Sort sort,
      @Since(6) IdSet only) {
    public Selection(long since, int candidates, int commits, Cursor after) {
      this(since, candidates, commits, after, Sort.OBJECTS, new IdSet());
    }

    public Selection narrowedTo(IdSet marks) {
      return new Selection(since, candidates, commits, after, sort, marks);
    }

    public static Selection firstPage(long since, int candidates) {
      return new Selection(since, candidates, MOST_COMMITS, Cursor.START);
    }
  }

  /** What comes first in a preview: the most objects, the most bytes, or the newest commit. */
  public enum Sort {
    OBJECTS,
    BYTES,
    TIME;

    /** No rank is 0, which is that of the end. */
    public Cursor placeOf(JudgeRecord.Size size, long bytes) {
      return switch (this) {
        case OBJECTS -> Cursor.at(size);
        case BYTES -> new Cursor(1 + bytes, size.commit());
        case TIME -> new Cursor(1, size.commit());
      };
    }
  }

  /**
   * A commit's place in a preview: by how many objects it orphaned, or what a {@link Sort} puts in
   * their place, and then newest first.
   */
  public record Cursor(long objects, long commit) implements Comparable<Cursor> {
    public static final Cursor START = new Cursor(Long.MAX_VALUE, Long.MAX_VALUE);
    public static final Cursor END = new Cursor(0, 0);

    public static Cursor at(JudgeRecord.Size size) {
      return new Cursor(size.objects(), size.commit());
    }

    @Override
    public int compareTo(Cursor other) {
      return objects == other.objects
          ? Long.compare(other.commit, commit)
          : Long.compare(other.objects, objects);
    }
  }

  /** So many objects, with their bodies' bytes, that hang from so many tops. */
  public record Totals(long subtrees, long objects, long bytes) {
    public static final Totals NONE = new Totals(0, 0, 0);

    public Totals times(int factor) {
      return new Totals(factor * subtrees, factor * objects, factor * bytes);
    }

    public Totals plus(Totals other) {
      return new Totals(subtrees + other.subtrees, objects + other.objects, bytes + other.bytes);
    }
  }

  /**
   * One page of a preview.
   *
   * @param subtrees in the selection's order
   * @param complete false unless every orphan is known to be in the totals, and on some page
   * @param totals of all pages
   * @param judged what the commits after this TID detached is not yet counted
   * @param oldest if only some commits were selected: the oldest that each partition has in the
   *     period's trash, selected or not. 0 stands for a commit that is not known
   */
  public record Pending(
      List<Subtree> subtrees,
      boolean complete,
      Totals totals,
      long judged,
      Cursor next,
      @Since(6) IdSet oldest) {
    public Pending incomplete() {
      return new Pending(subtrees, false, totals, judged, next, oldest);
    }
  }

  /**
   * The orphans of one commit that hung from one top, and are neither reclaimed nor linked again.
   *
   * @param counted false while the judge searches the commit. It then has a running count of all
   *     its tops, which a path from the root may yet undo
   * @param mark the commit or, for garbage that an index was built with, the TID that stands for it
   * @param tops how many of the commit's tops are among the objects
   * @param weighed false while the bytes are being added up
   * @param keptBy another commit that is past the sweep limit, and whose orphans reach the top; or
   *     0
   */
  public record Subtree(
      Detachment detachment,
      long objects,
      long bytes,
      long lastUse,
      boolean counted,
      long mark,
      long tops,
      boolean weighed,
      @Since(6) long keptBy) {
    public static Subtree uncounted(long commit, long top, long objects) {
      return new Subtree(
          Detachment.unknown(top, commit), objects, 0, commit, false, commit, 0, false, 0);
    }

    public long top() {
      return detachment.top();
    }

    public long detachedBy() {
      return detachment.commit();
    }
  }
}
