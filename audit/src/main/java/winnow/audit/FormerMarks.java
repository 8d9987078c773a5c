package winnow.audit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.log.LedgerRecord.AskApproval;
import winnow.model.message.BuildCalls;
import winnow.model.message.DetachCalls;
import winnow.model.message.LimitCalls;
import winnow.model.message.LimitCalls.Question;
import winnow.model.message.MarkCalls;
import winnow.model.message.MarkCalls.Origin;
import winnow.model.message.MarkCalls.Part;
import winnow.model.message.MarkCalls.Place;
import winnow.replica.Cluster;

/**
 * The marks that a build's old garbage had in the last index. Each object belongs to the newest
 * commit that lists it in the ledger's history.
 *
 * <p>A question always keeps its orphans. One verdict must hold all the marks, so of the other
 * commits only the newest do. None of those does if some commits were never judged, since they may
 * have linked its orphans and detached them again.
 */
final class FormerMarks {
  /** Past so many groups of one commit, one top stands for several. */
  static final int MOST_GROUPS = 128;

  private static final int MOST_LARGE_DETACHES = 64;

  // For all the small detaches together.
  private static final int MOST_SMALL_GROUPS = 16_384;
  private static final int MOST_SMALL_OBJECTS = 100_000;
  private static final int MOST_PARENTS = 32_768;

  /** Every partition is sent the size of every commit. */
  private static final int MOST_SIZES_SENT = 1 << 18;

  /**
   * One commit's orphans.
   *
   * @param dropped as in a {@link Part}
   */
  record Detach(Size size, boolean isMadeUp, List<Orphans> groups, ReferenceSet dropped) {
    /** Returns how many groups that adds. */
    private int add(long top, IdSet ids) {
      for (int i = 0; i < groups.size(); i++) {
        if (groups.get(i).top() == top || i == MOST_GROUPS - 1) {
          groups.get(i).ids().addAll(ids);
          return 0;
        }
      }
      groups.add(new Orphans(size.commit(), top, ids));
      return 1;
    }

    private boolean has(long id) {
      return groups.stream().anyMatch(group -> group.ids().contains(id));
    }
  }

  private final Cluster cluster;
  private final BuildCalls.Build build;
  private final LimitCalls.Terms terms;

  private final int mostSmallGroups;
  private final IdSet unlisted;
  private final IdSet kept = new IdSet();
  private final Map<Long, Detach> detaches = new TreeMap<>();
  private final List<AskApproval> inMoves = new ArrayList<>();

  /** By the commit of a question that does not keep its marks. */
  private final Map<Long, IdSet> unkept = new TreeMap<>();

  private boolean hasReadAny;
  private int largeDetaches;
  private int smallGroups;
  private long smallObjects;

  /** In a fiber. */
  FormerMarks(Cluster cluster, BuildCalls.Build build, LimitCalls.Terms terms, IdSet garbage) {
    this.cluster = cluster;
    this.build = build;
    this.terms = terms;

    mostSmallGroups =
        Math.min(MOST_SMALL_GROUPS, MOST_SIZES_SENT / cluster.topology().partitions());
    unlisted = garbage.copy();

    read(build.base(), 1, this::take);
    terms.questions().stream()
        .filter(it -> it.commit() > build.base())
        .forEach(this::readIfInAMove);
  }

  /** A question's may have no orphans. */
  Collection<Detach> detaches() {
    return detaches.values();
  }

  boolean has(long commit) {
    return detaches.containsKey(commit);
  }

  /** For a question that does not keep its marks. Empty unless the ledger knows them exactly. */
  Optional<IdSet> unkeptOrphansOf(Question question) {
    long commit = question.commit();
    return hasReadAny && terms.recordedFrom() != 0 && commit >= terms.recordedFrom()
        ? Optional.of(unkept.getOrDefault(commit, new IdSet()))
        : Optional.empty();
  }

  /** The objects that keep their marks. */
  IdSet kept() {
    return kept;
  }

  /**
   * Makes a top of every orphan of a question that was asked inside a move. The ledger then keeps
   * them, whichever commit a replay gives them to.
   */
  List<AskApproval> questionsInMoves() {
    return inMoves;
  }

  /** For each detach, the references that it took from its tops: all of them, or none. */
  ReferenceSet formerParents() {
    ReferenceSet.Builder parents = new ReferenceSet.Builder();
    int room = MOST_PARENTS;
    for (Detach detach : detaches.values()) {
      long[] ids = detach.dropped().ids();
      if (detach.groups().size() < MOST_GROUPS && ids.length <= room) {
        for (int i = 0; i < ids.length; i++) {
          if (detach.has(ids[i])) {
            parents.add(detach.dropped().parents()[i], ids[i]);
            room--;
          }
        }
      }
    }
    return parents.build();
  }

  private void readIfInAMove(Question question) {
    read(
        question.commit(),
        question.commit(),
        part -> {
          if (part.origin() != Origin.JUDGED_IN_A_MOVE) {
            return false;
          }
          for (Orphans group : part.groups()) {
            inMoves.add(
                new AskApproval(
                    question.commit(), question.mostObjects(), group.ids(), question.reachable()));
          }
          return true;
        });
  }

  /** It goes on for as long as the reader wants more. */
  private void read(long newest, long oldest, Predicate<Part> reader) {
    for (Place place = new Place(newest, 0); !place.equals(Place.END); ) {
      MarkCalls.Page page =
          cluster.askLedger(new MarkCalls.GetMarks(build.marker(), place, oldest));
      for (Part part : page.parts()) {
        if (!reader.test(part)) {
          return;
        }
      }
      place = page.next();
    }
  }

  private boolean take(Part part) {
    hasReadAny = true;
    Size size = part.size();
    if (hasQuestion(size.commit())) {
      open(part);
    }
    for (Orphans group : part.groups()) {
      IdSet ids = group.ids().and(unlisted);
      unlisted.removeAll(ids);
      if (!ids.isEmpty() && (has(size.commit()) || mayKeep(part))) {
        int groups = open(part).add(group.top(), ids);
        kept.addAll(ids);
        smallGroups += isLarge(size) ? 0 : groups;
        smallObjects += isLarge(size) ? 0 : ids.size();
      } else if (terms.question(size.commit()).isPresent()) {
        unkept.computeIfAbsent(size.commit(), _ -> new IdSet()).addAll(ids);
      }
    }
    return !unlisted.isEmpty();
  }

  private Detach open(Part part) {
    return detaches.computeIfAbsent(
        part.size().commit(),
        _ -> {
          largeDetaches += isLarge(part.size()) ? 1 : 0;
          boolean isMadeUp = part.origin() == Origin.MADE_UP;
          return new Detach(part.size(), isMadeUp, new ArrayList<>(), part.dropped());
        });
  }

  private boolean hasQuestion(long commit) {
    return (build.unjudged() ? terms.standing(commit) : terms.question(commit)).isPresent();
  }

  /**
   * A commit whose question has ended is not asked about again. Its orphans have been linked since
   * the base, as the replay will find.
   */
  private boolean mayKeep(Part part) {
    Size size = part.size();
    boolean hasEnded =
        terms.forgotten().reviewed() && terms.limit().isPassedBy(size.objects(), size.reachable());
    boolean hasRoom =
        isLarge(size)
            ? largeDetaches < MOST_LARGE_DETACHES
            : smallGroups < mostSmallGroups && smallObjects < MOST_SMALL_OBJECTS;
    return hasRoom && !hasEnded && !build.unjudged() && part.origin() != Origin.MADE_UP;
  }

  private static boolean isLarge(Size size) {
    return size.objects() >= DetachCalls.LEAST_LISTED;
  }
}
