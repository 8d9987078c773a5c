package winnow.model.log;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.ReferenceSet;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;

/**
 * The judge's findings: what each commit cut off from the root, and what it linked again.
 *
 * <p>A commit's orphans were reachable before it, or created by it, and are unreachable after it.
 * An object's mark is the last commit that orphaned it, until the root reaches it again.
 */
public sealed interface JudgeRecord extends CollectorRecord {
  /**
   * Judges the commits through {@code through}. It counts only if {@code after} names the last
   * verdict that counted, so a deposed judge changes nothing. Everyone who follows the log decides
   * that alike, with {@link Judged#isFollowedBy}.
   *
   * <p>First the pieces of its attempt take effect. Then the revived lose their marks, the lines
   * are applied, and the orphans get their marks.
   *
   * <p>From cluster version 6 on, a build may begin with verdicts that {@link #marksOverflow}.
   *
   * @param result what has been judged once it counts. A long search logs its lines as it goes, in
   *     verdicts that judge no further commit
   * @param attempt whose pieces it adopts, or keeps if it judges no further commit. It drops all
   *     others
   * @param sizes every commit in it that orphaned anything, in order
   * @param orphans those that are still detached after its last commit
   * @param revived objects that had a mark, and were reachable again at some commit in it
   * @param lines new ranks and supports. In an attempt, one that would raise a rank is ignored
   * @param raises whether an attempt's lines may raise ranks all the same
   * @param searched as in a {@link Piece}, if it lists the orphans of a commit that is swept early
   */
  @Tag(35)
  record Verdict(
      long after,
      Judged result,
      long attempt,
      List<Size> sizes,
      List<Orphans> orphans,
      IdSet revived,
      List<Lowered> lines,
      @Since(5) OfBuild ofBuild,
      @Since(7) boolean raises,
      @Since(7) List<SweepRecord.Searched> searched)
      implements JudgeRecord {
    public Verdict(
        long after,
        Judged result,
        long attempt,
        List<Size> sizes,
        List<Orphans> orphans,
        IdSet revived,
        List<Lowered> lines,
        OfBuild ofBuild) {
      this(after, result, attempt, sizes, orphans, revived, lines, ofBuild, false, List.of());
    }

    public Verdict(
        long after,
        Judged result,
        long attempt,
        List<Size> sizes,
        List<Orphans> orphans,
        IdSet revived,
        List<Lowered> lines) {
      this(after, result, attempt, sizes, orphans, revived, lines, OfBuild.NONE);
    }

    /**
     * Whether it marks only a part of a build's old garbage. It adopts its pieces, but judges no
     * commit, so the index goes on waiting for the rest.
     */
    public boolean marksOverflow() {
      return result.through() == 0 && !sizes.isEmpty();
    }

    /** Whether a line counts even if it raises a rank. */
    public boolean mayRaise() {
      return attempt == 0 || raises;
    }

    /** About how many objects and commits it names. */
    public long entries() {
      return sizes.size()
          + orphans.size()
          + revived.size()
          + lines.size()
          + orphans.stream().mapToLong(each -> each.ids().size()).sum();
    }
  }

  /**
   * What only the verdicts on a built index's old garbage say.
   *
   * @param madeUp the TIDs that stand for no real commit. Only the last of these verdicts has any,
   *     and it has at least one
   * @param formerParents references that the other commits took from their tops
   * @param overflowThrough the newest commit that the verdicts before the last have marked, or 0
   * @param dissolved the commits before that one whose orphans now belong to others
   */
  record OfBuild(
      IdSet madeUp,
      ReferenceSet formerParents,
      @Since(6) long overflowThrough,
      @Since(6) IdSet dissolved) {
    public static final OfBuild NONE = new OfBuild(new IdSet(), ReferenceSet.NONE, 0, new IdSet());

    /** What an index partition needs of it. */
    public OfBuild shareOf(int partition, int partitions) {
      return madeUp.isEmpty() && formerParents.ids().length == 0
          ? this
          : new OfBuild(
              madeUp,
              formerParents.onlyTo(id -> Ids.partition(id, partitions) == partition),
              0,
              new IdSet());
    }
  }

  /**
   * A part of the verdict on one large commit. It has no effect until that verdict adopts it, and
   * is ignored once the commit has been judged. An object in both sets ends without a mark.
   *
   * @param searched the copies that the judge has read so far. None of them may be the only witness
   *     of these orphans
   */
  @Tag(36)
  record Piece(long attempt, Orphans orphans, IdSet revived, List<SweepRecord.Searched> searched)
      implements JudgeRecord {
    public long setBytes() {
      return orphans.ids().bytes() + revived.bytes();
    }
  }

  /**
   * How far the judge has come.
   *
   * @param name of the last verdict: a random number. Before the first it is 0, or the marker of
   *     the index's build
   * @param through every commit up to this TID is judged
   * @param reachable how many objects had no mark after that commit, the root included
   * @param pins those that have not ended, and those that ended in the last verdict
   */
  record Judged(long name, long through, long reachable, List<Pin> pins) {
    public static final Judged NOTHING = new Judged(0, 0, 0, List.of());

    /** The state of an index that was built at this marker, whose old garbage has no mark yet. */
    public static Judged builtAt(long marker) {
      return new Judged(marker, 0, 0, List.of());
    }

    /** The same state under another name, so that no verdict which is on its way counts. */
    public Judged renamed(long marker) {
      return new Judged(marker, through, reachable, pins);
    }

    /** The state after a verdict with this name. */
    public Judged advanced(long verdict, long tid, long reachableThen) {
      return new Judged(verdict, tid, reachableThen, standingPins());
    }

    /** The pins under which an object may count as reachable although it is not. */
    public List<Pin> moves() {
      return pins.stream().filter(Pin::isMove).toList();
    }

    public List<Pin> standingPins() {
      return pins.stream().filter(pin -> pin.paste() > through).toList();
    }

    public boolean isFollowedBy(Verdict verdict) {
      return verdict.after() == name;
    }
  }

  /**
   * How much one commit orphaned.
   *
   * @param reachable how many objects were reachable before it
   */
  record Size(long commit, long objects, long reachable) {}

  /**
   * Some of a commit's orphans, which hang from one of its tops. A top is an orphan that the commit
   * dropped a reference to, or created outside its other orphans. If a large commit has very many,
   * one top stands for several.
   */
  record Orphans(long commit, long top, IdSet ids) {}

  /**
   * The judge takes the root to refer to the object, until the commit {@code paste}.
   *
   * @param cut 0 if the pin is {@link #proven}. Otherwise it is a move, which only 0.4.0 and older
   *     logged: that commit cut the object off, and counted as orphaning nothing
   */
  record Pin(long id, long cut, long paste) {
    /**
     * For an object that the root reaches after every unjudged commit through a TID, so that the
     * pin hides nothing. It needs cluster version 5.
     */
    public static Pin proven(long id, long through) {
      return new Pin(id, 0, through);
    }

    public boolean isMove() {
      return cut != 0;
    }

    public boolean holdsAt(long tid) {
      return cut <= tid && tid < paste;
    }
  }
}
