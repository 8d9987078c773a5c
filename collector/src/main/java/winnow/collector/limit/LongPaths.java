package winnow.collector.limit;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.runtime.Promise;

/**
 * Follows long paths to the root, and remembers some objects on each. It is soft state of one copy,
 * which spares each deletion from a live list a walk along the whole of it.
 *
 * <p>A path that was read after a commit shows that its objects are no orphans of that commit or of
 * any earlier one, whatever happens to it later. So one walk serves for all commits that were made
 * before it began, however long it takes and however many of them wait.
 *
 * <p>A walk takes a round trip a link. A long one starts a {@link RootSurvey} beside it, and then
 * ends at the next sample that the survey has reached.
 */
public final class LongPaths {
  /** One object in so many of a path is remembered. */
  private static final int SPACING = 16;

  private static final int MOST_REMEMBERED = 1 << 17;

  /** A walk that has gone so many times the distance between samples has most likely met one. */
  private static final int SAMPLES_MISSED = 8;

  private static final int FREE_FORKS = 64;
  private static final int STEPS_A_FORK = 16;

  /** For each id, a position at or after which all references of a path from the root existed. */
  private final Long2LongOpenHashMap provenAt = new Long2LongOpenHashMap();

  private final ClimbedPaths climbed = new ClimbedPaths(this::provenAt);

  private Neighbours.Surveyed newestSurvey = Neighbours.Surveyed.NEVER;

  /**
   * Whether the root is known to reach the object, if references dropped after the commit count.
   */
  boolean reaches(long id, long commit) {
    return id == Ids.ROOT || provenAt(id) >= commit;
  }

  /** These paths, and the everyday ones that counts have read. */
  ClimbedPaths climbed() {
    return climbed;
  }

  long provenAt(long id) {
    return provenAt.getOrDefault(id, -1);
  }

  /**
   * In a fiber: whether it has found a path from the root to the object. False proves nothing. It
   * goes depth first, since a live list has many dead ends in the links that were deleted lately.
   *
   * @param commit no later than the position of the neighbours
   * @param mayEnter is asked about each referrer that the walk would go on to
   */
  boolean find(long start, long commit, Neighbours neighbours, LongPredicate mayEnter) {
    return new Walk(start, commit, neighbours).run(mayEnter, false);
  }

  /**
   * The same, but it gives up in a tangle, and where a survey has reached nothing, as on a long
   * dead chain.
   *
   * @param dead objects that it does not enter, since so long a dead end would make it give up
   */
  boolean findSoon(long start, long commit, Neighbours neighbours, IdSet dead) {
    IdSet entered = IdSet.of(start);
    return reaches(start, commit)
        || new Walk(start, commit, neighbours)
            .run(id -> !dead.contains(id) && entered.add(id), true);
  }

  Neighbours.Surveyed newestSurvey() {
    return newestSurvey;
  }

  void remember(IdSet reached, Neighbours.Surveyed survey) {
    newestSurvey = newestSurvey.orNewer(survey);
    makeRoomFor(reached.size());
    reached.forEach(id -> provenAt.mergeLong(id, survey.position(), Math::max));
  }

  private void remember(LongArrayList path, long position) {
    makeRoomFor(path.size() / SPACING);
    for (int i = 0; i < path.size() && i / SPACING < MOST_REMEMBERED; i += SPACING) {
      provenAt.mergeLong(path.getLong(i), position, Math::max);
    }
  }

  private void makeRoomFor(long ids) {
    if (provenAt.size() + ids > MOST_REMEMBERED) {
      provenAt.clear();
    }
  }

  private final class Walk {
    private final LongArrayList path;
    private final long commit;
    private final Neighbours neighbours;
    private final long began;
    private @Nullable Promise<Boolean> survey;
    private long steps;
    private long stepsBack;
    private long forks;
    private long stepsSinceSurvey;
    private boolean ended;

    Walk(long start, long commit, Neighbours neighbours) {
      path = LongArrayList.of(start);
      this.commit = commit;
      this.neighbours = neighbours;
      began = neighbours.position();
    }

    /** Gives up once it has gone back more than ahead, as it soon does in a wide detached set. */
    boolean run(LongPredicate mayEnter, boolean impatient) {
      try {
        while (!path.isEmpty() && stepsBack <= path.size() + SPACING) {
          long since = step(mayEnter);
          if (since >= commit) {
            remember(path, Math.min(began, since));
            return true;
          }
          surveyIfLong();
          if (impatient && (isInATangle() || hasMissedTheSurvey())) {
            return false;
          }
        }
        return false;
      } finally {
        ended = true;
      }
    }

    /** If the path's end is known to be reachable, returns since when. Otherwise it moves on. */
    private long step(LongPredicate mayEnter) {
      List<Neighbours.Above> rows = neighbours.above(IdSet.of(path.topLong()));
      long[] referrers = rows.isEmpty() ? LongArrays.EMPTY_ARRAY : rows.getFirst().referrers();
      long since = rows.isEmpty() ? -1 : rows.getFirst().provenAt();
      for (long referrer : referrers) {
        since = Math.max(since, referrer == Ids.ROOT ? began : provenAt(referrer));
      }
      if (since < commit) {
        long below = path.getLong(Math.max(0, path.size() - 2));
        forks += Arrays.stream(referrers).filter(id -> id != below).count() > 1 ? 1 : 0;
        Arrays.stream(referrers)
            .filter(mayEnter)
            .findFirst()
            .ifPresentOrElse(path::push, this::stepBack);
      }
      return since;
    }

    private void stepBack() {
      path.popLong();
      stepsBack++;
    }

    /** A survey that has failed is begun again. */
    private void surveyIfLong() {
      boolean hasNone = survey == null || (survey.isDone() && !survey.succeeded());
      if (++steps % neighbours.surveyAfter() == 0 && hasNone) {
        survey = neighbours.survey(() -> !ended);
      }
    }

    /** A list forks only where links were deleted lately. A tangle is left to a sift. */
    private boolean isInATangle() {
      return forks > FREE_FORKS + steps / STEPS_A_FORK;
    }

    private boolean hasMissedTheSurvey() {
      Neighbours.Surveyed newest = neighbours.newestSurvey();
      return newest.position() >= commit
          && ++stepsSinceSurvey > (long) SAMPLES_MISSED * newest.every();
    }
  }
}
