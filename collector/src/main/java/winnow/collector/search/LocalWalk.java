package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;
import winnow.collector.index.Hints;
import winnow.collector.index.Links;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.collector.search.SearchCalls.Along;
import winnow.collector.search.SearchCalls.Halt;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.replica.Replica;

/** A partition's part in a flood: it follows the edges that stay here, and reports the others. */
final class LocalWalk {
  private final Replica replica;
  private final Reading reading;

  private final SearchCalls.Follow request;
  private final VisitedSets.Open trail;
  private final LongArrayList stack = new LongArrayList();
  private final IdBits visited = new IdBits();
  private final IdBits next = new IdBits();
  private final IdBits leads = new IdBits();
  private final IdBits aside = new IdBits();
  private final IdSet spared = new IdSet();
  private final IdSet left = new IdSet();
  private final LongArrayList pairs = new LongArrayList();

  /** Rows that are in use, or have several referrers, not all of them known to be dead so far. */
  private final Long2ObjectLinkedOpenHashMap<Row> shared = new Long2ObjectLinkedOpenHashMap<>();

  /** Whether edges to other blocks are reported too, so that they come back sorted. */
  private final boolean inOrder;

  private Halt halt = Halt.NONE;
  private long keeper;
  private Rank rank = Rank.TOP;
  private long due = Long.MAX_VALUE;
  private int budget;

  LocalWalk(
      Replica replica,
      Reading reading,
      SearchCalls.Follow request,
      VisitedSets.Open trail,
      int orderedIds) {
    this.replica = replica;
    this.reading = reading;

    this.request = request;
    this.trail = trail;
    budget = request.budget();
    inOrder =
        (request.along().maySpread() || request.along().isOfAFall())
            && request.ids().size() >= orderedIds;
  }

  SearchCalls.Followed run(VisitedSets trails) {
    reading.expecting(request.leads());
    request.leads().forEach(this::walkFrom);
    reading.expecting(request.ids());
    request.ids().forEach(this::walkFrom);
    if (halt == Halt.NONE && request.along().isContested() && !request.view().judges()) {
      contest(trails);
    }
    for (Row row : shared.values()) {
      pairs.add(row.id());
      if (request.view().judges()) {
        spared.add(row.id());
        pairs.add(row.lead());
      } else {
        // Another copy may not have a newer row yet. As its own lead, it is never confirmed.
        pairs.add(row.used() > request.view().position() ? row.id() : row.lead());
      }
    }
    IdBits known = trail.visited();
    IdSet onward = next.without(known);
    return new SearchCalls.Followed(
        trail.name(),
        halt,
        keeper,
        rank,
        visited.toSet(),
        spared,
        due,
        onward,
        leads.without(known),
        request.along() == Along.REFERRERS || request.along() == Along.ABOVE
            ? aside.without(known).without(onward)
            : aside.without(known),
        left,
        pairs.toLongArray());
  }

  private void contest(VisitedSets trails) {
    trails.claimed(request.walker(), visited).keySet().stream()
        .findFirst()
        .ifPresent(sweep -> end(Halt.CLAIMED, sweep, Rank.TOP));
  }

  private void end(Halt reason, long at, Rank itsRank) {
    halt = reason;
    keeper = at;
    rank = itsRank;
  }

  private void walkFrom(long start) {
    if (reading.hasReadManyLinks()) {
      left.add(start);
      return;
    }
    visit(start);
    while (!stack.isEmpty()) {
      long id = stack.popLong();
      if (budget == 0
          || reading.hasReadManyLinks()
          || (inOrder && Ids.block(id) != Ids.block(start))) {
        next.add(id);
      } else if (visit(id)) {
        budget--;
      }
    }
  }

  private boolean visit(long id) {
    if (halt != Halt.NONE || trail.visited().contains(id)) {
      return false;
    }
    switch (request.along()) {
      case HINTS, REFERRERS -> climb(id);
      case ORPHANS -> descendIfOrphaned(id);
      case BELOW -> descendIfMayBeDead(id);
      case ABOVE -> climbUnlessAnchor(id);
      case REACHED -> descendIfShown(id);
      case FENCED -> descendIfShownToFence(id);
      case RESTING, UNSHARED -> throw new IllegalArgumentException("that is a FallWalk");
      case REFERENTS -> descend(id, next::add);
      case PATHS -> descendWithinFence(id);
      case MEMBERS -> descendIfMember(id);
    }
    return true;
  }

  private void climb(long id) {
    Row row = reading.findIfAnalysed(id);
    if (row == null) {
      if (!reading.isGone(id)) {
        end(Halt.ROW_MISSING, id, Rank.BOTTOM);
      } else if (!request.view().judges()) {
        end(Halt.RECLAIMED, id, Rank.BOTTOM);
      }
    } else if (row.rank().isBelow(request.walker().ceiling())) {
      end(Halt.LOWER, id, row.rank());
    } else if (row.lead() == Ids.ROOT) {
      end(Halt.ROOT, id, Rank.BOTTOM);
    } else if (Anchor.of(row, request.view()) != Anchor.NONE) {
      end(Halt.USED, id, row.rank());
    } else {
      pass(row);
    }
  }

  private void pass(Row row) {
    keeper = row.id();
    markAsDead(row);
    if (request.along() == Along.REFERRERS) {
      long[] above = row.referrers().inline();
      reading.referents(
          row,
          referent -> {
            // With parent pointers most are referrers too, and the flood goes there anyway.
            if (Arrays.binarySearch(above, referent) < 0) {
              aside.add(referent);
            }
          });
      reading.referrers(row, row.referrers().isWhole() ? this::stepUp : this::leaveUp);
      followHint(row.hints().likely());
    }
    followHint(row.lead());
  }

  private void climbUnlessAnchor(long id) {
    Row row = reading.findIfAnalysed(id);
    if (row == null) {
      if (!reading.isGone(id)) {
        end(Halt.ROW_MISSING, id, Rank.BOTTOM);
      }
      return;
    }
    markAsDead(row);
    if (SharedReferentSearch.isAnchor(row, request.view(), request.walker().ceiling())) {
      noteAnchor(id);
      return;
    }
    reading.referents(row, aside::add);
    reading.referrers(
        row,
        referrer -> {
          if (referrer == Ids.ROOT) {
            noteAnchor(id);
          } else if (row.referrers().isWhole()) {
            stepUp(referrer);
          } else {
            leaveUp(referrer);
          }
        });
  }

  private void noteAnchor(long id) {
    pairs.add(id);
    pairs.add(id);
  }

  private void descendIfMayBeDead(long id) {
    Row row = id == Ids.ROOT ? null : reading.findIfAnalysed(id);
    if (row != null
        && SharedReferentSearch.mayBeDead(row, request.view(), request.walker().ceiling())) {
      mark(id);
      reading.referents(row, row.referents().isWhole() ? this::stepDown : next::add);
    }
  }

  private void descendIfShown(long id) {
    Row row = reading.living(id);
    if (row != null) {
      mark(id);
      reading.referents(row, row.referents().isWhole() ? this::stepDown : next::add);
    }
  }

  /** The worker knows the fence too, and this partition's share is lost with its trail. */
  private void descendIfShownToFence(long id) {
    Row row = reading.living(id);
    if (row != null) {
      mark(id);
      if (row.referrers().count() > 1) {
        spared.add(id);
      }
      reading.referents(
          row,
          referent -> {
            if (trail.fence().contains(referent)) {
              stack.add(referent);
            } else {
              next.add(referent);
            }
          });
    }
  }

  /** Pushed last, a hint is tried first. */
  private void followHint(long hint) {
    if (hint != Hints.ABSENT) {
      stepUp(hint);
      if (hint != Ids.ROOT && (budget == 0 || !isLocal(hint))) {
        leads.add(hint);
      }
    }
  }

  private void stepUp(long referrer) {
    if (referrer != Ids.ROOT && isLocal(referrer)) {
      stack.add(referrer);
    } else {
      leaveUp(referrer);
    }
  }

  private void leaveUp(long referrer) {
    if (referrer == Ids.ROOT) {
      end(Halt.ROOT, keeper, Rank.BOTTOM);
    } else {
      next.add(referrer);
    }
  }

  /** The flood comes to an object only from a dead one, so a lone referrer must be that one. */
  private void descendIfOrphaned(long id) {
    Row row = shared.get(id);
    if (row == null && id != Ids.ROOT) {
      row = reading.findIfAnalysed(id);
    }
    if (row == null
        || (!request.view().judges() && !row.mark().isSetBy(request.view().horizon()))) {
      return;
    }
    if (row.lead() == Ids.ROOT || Anchor.of(row, request.view()) != Anchor.NONE) {
      shared.put(id, row);
      return;
    }
    Links referrers = row.referrers();
    if (referrers.count() == 1 && referrers.isWhole()) {
      aside.add(referrers.inline()[0]);
    } else if (!referrers.isWhole() || !allVisited(referrers.inline())) {
      shared.put(id, row);
      return;
    }
    shared.remove(id);
    markAsDead(row);
    reading.referents(row, row.referents().isWhole() ? this::stepDown : next::add);
  }

  /**
   * The first object may be reclaimed, and still hold its references. The fence is lost with its
   * trail, and then the coordinator is told of every edge.
   */
  private void descendWithinFence(long id) {
    Row row = reading.dead(id);
    if (row == null) {
      mark(id);
    } else {
      markAsDead(row);
      for (long referent : row.referents().isWhole() ? row.referents().inline() : new long[] {id}) {
        boolean fenced = trail.fence().contains(referent);
        if (referent == id
            || !isLocal(referent)
            || trail.fence().isEmpty()
            || (fenced && !trail.visited().contains(referent))) {
          pairs.add(referent);
          pairs.add(id);
        }
        if (fenced) {
          stack.add(referent);
        }
      }
    }
  }

  private void descendIfMember(long id) {
    if (replica
        .reclaimed()
        .openSet(request.walker().sweep())
        .filter(set -> set.hasMember(id))
        .isPresent()) {
      descend(id, this::stepDown);
    }
  }

  private void descend(long id, LongConsumer toReferent) {
    Row row = reading.living(id);
    mark(id);
    if (row != null) {
      reading.referents(row, toReferent);
    }
  }

  private void stepDown(long referent) {
    if (isLocal(referent)) {
      stack.add(referent);
    } else {
      next.add(referent);
    }
  }

  private boolean allVisited(long[] ids) {
    for (long id : ids) {
      if (!trail.visited().contains(id)) {
        return false;
      }
    }
    return true;
  }

  /** It is dead unless the flood comes to an anchor. */
  private void markAsDead(Row row) {
    mark(row.id());
    if (row.mayBeLowest()) {
      due = Math.min(due, row.due());
    }
  }

  private void mark(long id) {
    trail.visited().add(id);
    visited.add(id);
  }

  private boolean isLocal(long id) {
    return Ids.partition(id, replica.partitions()) == replica.partition();
  }
}
