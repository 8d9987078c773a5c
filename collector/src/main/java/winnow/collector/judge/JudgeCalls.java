package winnow.collector.judge;

import java.util.List;
import winnow.collector.index.Links;
import winnow.collector.index.Row;
import winnow.collector.index.past.PastLinks;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchCalls;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.codec.Tag;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What the judge asks the index partitions. Each is about the commit of its view's lens. */
final class JudgeCalls {
  private JudgeCalls() {}

  /** A request that may be part of a {@link Round}. It leaves no state in a copy. */
  sealed interface Question {}

  sealed interface Answer {}

  /** For the copies on one node, which has this address. */
  @RequestId(value = 0xe36b08d5a1c4792fL, cost = Cost.PACED)
  record Questions(int partition, String node, List<Question> questions)
      implements Request<Answers> {}

  record Answers(List<Answer> answers) {}

  @Tag(0)
  record Unanswered() implements Answer {}

  /**
   * Asks which objects the unjudged commits through the lens's may have detached or linked again.
   * An addition below a living object needs no look, and most commits are only that.
   *
   * @param enough it stops after the commit at which it has so many
   * @param mostOfOne it stops before a commit that has more, and calls that large
   * @param everyDrop to list all that lost a reference or was created without one, whatever the
   *     marks. Only then does it go beyond the epoch, and it sends no rows
   * @param mostWeight it sends no further row once they {@link DatedRow#weight weigh} so much
   */
  @RequestId(value = 0x71d4e9a03c86b25fL, cost = Cost.PACED)
  @Tag(1)
  record GetEvents(
      int partition,
      Viewpoint view,
      long after,
      int enough,
      int mostOfOne,
      boolean everyDrop,
      long mostWeight)
      implements Question, Request<Events> {}

  /**
   * Each pair of arrays is in the order of the commits.
   *
   * @param through it has looked at every commit through this TID
   * @param large the next commit, if that has too many objects for a batch; otherwise 0
   * @param ids an object to look at, for each of {@code tids}
   * @param created how many objects were created here, for each of {@code creators}
   * @param rows of the objects, as far as they fit; none if it ends early
   * @param orphansInUse whether a commit has lately used an orphan here whose window was over
   */
  @Tag(1)
  record Events(
      long through,
      long large,
      long[] tids,
      long[] ids,
      long[] creators,
      int[] created,
      DatedRows rows,
      boolean orphansInUse)
      implements Answer {}

  /**
   * Rows of reclaimed objects that have been purged are left out.
   *
   * @param chains those of the ids below which it may send more of its rows
   * @param extended those that get up to {@code mostChanges} of their changes. Others get a few
   * @param mostWeight of those others, it reads no more once they weigh so much
   */
  @RequestId(value = 0xb2c85f1790ea436dL, cost = Cost.PACED)
  @Tag(2)
  record GetRows(
      int partition,
      Viewpoint view,
      long after,
      IdSet ids,
      IdSet chains,
      IdSet extended,
      int mostChanges,
      long mostWeight)
      implements Question, Request<DatedRows> {}

  /**
   * @param leaves objects that need no row, since each is reachable exactly when its support is.
   *     They have no mark, and through the lens's commit are linked to nothing but that support
   * @param unread those of the ids for which there was no room
   */
  @Tag(2)
  record DatedRows(List<DatedRow> rows, IdSet leaves, IdSet unread) implements Answer {
    static final int LEAVES_AS_A_ROW = 8;
  }

  /**
   * A row from which the object's references can be told, at any TID after the last verdict and
   * through {@code knownThrough}. Its rank, support and mark are as of that verdict.
   */
  record DatedRow(
      long id,
      Rank rank,
      long support,
      long likely,
      boolean marked,
      long knownThrough,
      Side referrers,
      Side referents) {
    static final int LINKS_AS_A_ROW = 16;
    private static final int CHANGES_AS_A_ROW = 4;

    int changes() {
      return referrers.changed().length + referents.changed().length;
    }

    /** The memory that it takes in a pass, where a row with few references counts as 1. */
    int weight() {
      int links = referrers.ids().length + referents.ids().length;
      return 1 + changes() / CHANGES_AS_A_ROW + links / LINKS_AS_A_ROW;
    }
  }

  /**
   * An object's referrers or referents.
   *
   * @param ids ascending, as of the row's last known TID
   * @param whole false if they must be read in pages. The ids are then only its hints
   * @param changed the other end of each change, oldest first
   * @param changedAt for each, twice its TID's distance from the verdict, plus 1 if it is a drop
   */
  record Side(long[] ids, boolean whole, long[] changed, long[] changedAt) {
    boolean isEmpty() {
      return whole && ids.length == 0;
    }

    boolean isOnly(long id) {
      return whole && ids.length == 1 && ids[0] == id;
    }

    long tidAt(int change) {
      return changedAt[change] / 2;
    }

    boolean isDropAt(int change) {
      return changedAt[change] % 2 == 1;
    }
  }

  @RequestId(value = 0x0c6f93b8e27d51a4L, cost = Cost.PACED)
  @Tag(3)
  record GetLinks(int partition, Viewpoint view, long id, boolean ofReferrers, long from, int limit)
      implements Question, Request<Linked> {}

  @Tag(3)
  record Linked(PastLinks.Page page) implements Answer {}

  /**
   * Asks what referred to the objects, and when, from the commit {@code first} through the lens's.
   * The reply has at least one of them.
   *
   * @param ahead it may add so many of their referrers, which saves round trips on a chain
   */
  @RequestId(value = 0xc4172a9e65d8f03bL, cost = Cost.PACED)
  @Tag(4)
  record GetSpans(int partition, Viewpoint view, long first, IdSet ids, int ahead)
      implements Question, Request<Spans> {}

  @Tag(4)
  record Spans(List<Referred> rows, long changesRead) implements Answer {}

  /** All but the spans is as it is now. A row that has been purged is empty. */
  record Referred(
      long id,
      long used,
      boolean reclaimed,
      Rank rank,
      long support,
      Links referrers,
      Links referents,
      List<Span> spans) {
    static Referred of(Row row, boolean reclaimed, List<Span> spans) {
      return new Referred(
          row.id(),
          row.used(),
          reclaimed,
          row.rank(),
          row.hints().support(),
          row.referrers(),
          row.referents(),
          spans);
    }
  }

  /** Of the TIDs asked about, the reference was there from one until just before another. */
  record Span(long referrer, long from, long until) {
    boolean covers(long tid) {
      return from <= tid && tid < until;
    }
  }

  /**
   * Has the leading copy reclaim what it can of the orphans of some due commits.
   *
   * @param position of the log, at which they are due
   */
  @RequestId(value = 0x9a47c2e15b0d63f8L, cost = Cost.PACED)
  record Overtake(int partition, long position, long after, long through)
      implements Request<Overtaken> {}

  /** It has dealt with the commits through this TID, of which so many dropped something. */
  record Overtaken(long through, int commits) {}

  /**
   * Asks which of these referrers no longer matter to a set with this horizon: they are reclaimed,
   * and not for a later commit that is still unjudged.
   */
  @RequestId(value = 0x83d1f64b2a97c05eL, cost = Cost.PACED)
  record FindGone(int partition, Viewpoint view, long horizon, IdSet ids)
      implements Request<Gone> {}

  record Gone(IdSet ids) {}

  /** Asks what one large commit did. */
  @RequestId(value = 0x5f3edd61a542fe21L, cost = Cost.PACED)
  record GetTouched(int partition, Viewpoint view) implements Request<Touched> {}

  /**
   * Marks are as the lens shows them.
   *
   * @param doubtful unmarked objects that lost a reference or were created without one, and all
   *     that marked ones gained as referents
   * @param linkers the referrers that marked objects gained
   */
  record Touched(long created, IdSet doubtful, IdSet linkers) {}

  /** Asks about the supports of those of the objects that the lens shows. */
  @RequestId(value = 0x6255e4c182f7169aL, cost = Cost.PACED)
  record GetSupports(int partition, Viewpoint view, IdSet ids, IdSet fallen)
      implements Request<Supports> {}

  /**
   * What the objects rest on.
   *
   * @param lacking those with no support, or with one of the fallen
   * @param supports those of the others
   */
  record Supports(IdSet lacking, List<Resting> supports) {}

  /** Something of this rank has that support. */
  record Resting(long support, Rank rank) {}

  /** Asks which of the supports the lens does not show, or do not rank below what rests on them. */
  @RequestId(value = 0xb797cf5b465b01a3L, cost = Cost.PACED)
  record FindFallen(int partition, Viewpoint view, List<Resting> supports, Trust trust)
      implements Request<Fallen> {}

  /** Which supports are taken to be unmarked and lower, so that their rows need not be read. */
  enum Trust {
    NONE,
    /** For objects that were well seated before the orphans of the lens's attempt fell. */
    ALL_BUT_THE_PIECES
  }

  /** Has a copy make a {@link SupportCheck} for the judge, of objects in any partitions. */
  @RequestId(value = 0x2f1c7be09a4d53e7L, cost = Cost.PACED)
  record FindUnseated(int partition, Viewpoint view, IdSet ids, Trust trust)
      implements Request<Unseated> {}

  record Unseated(IdSet ids) {}

  /** Has a copy find {@link Raises} for the judge, for objects in any partitions. */
  @RequestId(value = 0x8d3b61f7c2a90e54L, cost = Cost.PACED)
  record FindRaises(int partition, Viewpoint view, IdSet ids, int room)
      implements Request<Raises.Found> {}

  record Fallen(IdSet ids) {}

  /** Each lists at most so many referrers, and no referents if it has more than so many. */
  @RequestId(value = 0xa35f08d9e47c612bL, cost = Cost.PACED)
  @Tag(5)
  record GetSketches(int partition, Viewpoint view, IdSet ids, int referrers, int referents)
      implements Question, Request<Sketches> {}

  @Tag(5)
  record Sketches(List<SearchCalls.Sketch> rows) implements Answer {}

  /** For {@link SupportChains}. The partition follows its own supports for {@code budget} rows. */
  @RequestId(value = 0x47e9c03b8a15d6f2L, cost = Cost.PACED)
  @Tag(6)
  record GetChains(int partition, Viewpoint view, IdSet ids, int budget)
      implements Question, Request<Chains> {}

  /** Pairs of an object and what comes next: its support, the root, or an end. */
  @Tag(6)
  record Chains(long[] pairs) implements Answer {}
}
