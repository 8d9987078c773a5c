package winnow.audit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord.OfBuild;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.log.LedgerRecord.AskApproval;
import winnow.model.message.BuildCalls;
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
 * <p>A question always keeps its orphans. The other commits do not if some commits were never
 * judged, since those may have linked their orphans and detached them again.
 *
 * <p>It holds the questions, and as many of the newest other commits as the build's last verdict
 * has room for. The rest are the {@link Overflow}.
 */
final class FormerMarks {
  private final Cluster cluster;
  private final BuildCalls.Build build;
  private final LimitCalls.Terms terms;

  private final IdSet unlisted;
  private final IdSet kept = new IdSet();
  private final DetachBatch batch;
  private final Overflow overflow;
  private final IdSet dissolved = new IdSet();
  private final List<AskApproval> inMoves = new ArrayList<>();

  /** By the commit of a question that does not keep its marks. */
  private final Map<Long, IdSet> unkept = new TreeMap<>();

  private boolean hasReadAny;

  /** In a fiber. */
  FormerMarks(
      Cluster cluster,
      AuditTuning tuning,
      BuildCalls.Build build,
      LimitCalls.Terms terms,
      IdSet garbage) {
    this.cluster = cluster;
    this.build = build;
    this.terms = terms;

    batch = new DetachBatch(tuning, cluster.topology().partitions());
    overflow = new Overflow(cluster, tuning, build.marker());
    unlisted = garbage.copy();

    read(build.base(), 1, this::take);
    terms.questions().stream()
        .filter(it -> it.commit() > build.base())
        .forEach(this::readIfInAMove);
  }

  /** A question's may have no orphans. */
  Collection<DetachBatch.Detach> detaches() {
    return batch.detaches();
  }

  Overflow overflow() {
    return overflow;
  }

  boolean has(long commit) {
    return batch.has(commit) || overflow.has(commit);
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

  /** What the build's last verdict says beside its marks. */
  OfBuild ofBuild(IdSet madeUp) {
    long older = overflow.newest();
    return new OfBuild(madeUp, batch.formerParents(), older, dissolved.copy().takeThrough(older));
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
      batch.open(part);
    }
    boolean fits = batch.hasRoomFor(size);
    boolean keeps = batch.has(size.commit()) || mayKeep(part);
    for (Orphans group : part.groups()) {
      IdSet ids = group.ids().and(unlisted);
      if (ids.isEmpty()) {
        continue;
      }
      unlisted.removeAll(ids);
      if (!keeps) {
        dissolve(size.commit(), ids);
        continue;
      }
      kept.addAll(ids);
      if (fits) {
        batch.add(part, group.top(), ids);
      } else {
        overflow.add(size.commit(), group.top(), ids);
      }
    }
    return !unlisted.isEmpty();
  }

  private void dissolve(long commit, IdSet ids) {
    dissolved.add(commit);
    if (terms.question(commit).isPresent()) {
      unkept.computeIfAbsent(commit, _ -> new IdSet()).addAll(ids);
    }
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
    return !hasEnded && !build.unjudged() && part.origin() != Origin.MADE_UP;
  }
}
