package winnow.gateway.rescue;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Refusal;
import winnow.gateway.RescueEvidence;
import winnow.model.IdSet;
import winnow.model.ReferenceDiff;
import winnow.model.ReferenceSet;
import winnow.model.SortedIds;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Stored;
import winnow.model.message.UndoCalls;

/**
 * Puts back the references that a commit dropped. One that a later commit dropped again from the
 * same parent is in the way, since putting it back would undo that commit too. So is one to an
 * object that the commit moved, and that a later one took from its new place.
 */
final class LinksUndo implements UndoPlanner {
  /**
   * Only a write of the whole list restores its order. Later tries append to the lists that have
   * changed during the call, as edits do not conflict.
   */
  private static final int TRIES_IN_ORDER = 20;

  private static final int TRIES_THAT_APPEND = 3;

  private final RescueReads reads;
  private final RescueEvidence evidence;
  private final Api.Undo undo;

  /** The position of the ticket. {@link LinkWatch} sees to the drops after it. */
  private final long since;

  /** One search is enough, because it reaches past {@link #since}. */
  private @Nullable ReferenceSet droppedAgain;

  private @Nullable IdSet takenFromNewPlaces;

  /** The version of each parent at the first try. */
  private final Map<Long, Long> firstSeen = new HashMap<>();

  LinksUndo(RescueReads reads, Api.Undo undo, long since) {
    this.reads = reads;
    this.undo = undo;
    this.since = since;
    evidence = reads.database().evidence();
  }

  @Override
  public Plan plan(int overtaken) {
    reads.refuseIfBodiesHoldIds();
    List<UndoCalls.Earlier> dropped = reads.droppedBy(undo.tid());
    List<Stored> parents = reads.parents(RescueReads.idsOf(dropped), 0);
    if (parents.stream().noneMatch(it -> it.state() == StoreCalls.State.PRESENT)) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "commit " + undo.tid() + " dropped no reference from an object that still exists");
    }
    IdSet gone = reads.reclaimedAmong(RescueReads.lacking(dropped, parents).ids());
    ReferenceSet later = droppedAgain(dropped, parents);
    IdSet takenAway = takenFromNewPlaces(dropped);

    List<Api.Put> puts = new ArrayList<>();
    List<Api.Edit> edits = new ArrayList<>();
    ReferenceSet.Builder linking = new ReferenceSet.Builder();
    IdSet skipped = new IdSet();
    for (int i = 0; i < dropped.size(); i++) {
      Stored parent = parents.get(i);
      if (parent.state() != StoreCalls.State.PRESENT) {
        gone.add(parent.id());
        continue;
      }
      long[] present = SortedIds.of(parent.refs());
      LongPredicate isLacking = id -> Arrays.binarySearch(present, id) < 0;
      LongPredicate isInTheWay =
          isLacking.and(
              id ->
                  (id != parent.id() && takenAway.contains(id))
                      || Longs.contains(later.parentsOf(id), parent.id()));
      long[] all = dropped.get(i).dropped().putBack(dropped.get(i).refs(), parent.refs());
      Arrays.stream(all).filter(isInTheWay).forEach(skipped::add);
      long[] refs = Arrays.stream(all).filter(isInTheWay.or(gone::contains).negate()).toArray();
      long[] back = Arrays.stream(refs).filter(isLacking).toArray();
      Arrays.stream(back)
          .filter(id -> id != parent.id())
          .forEach(id -> linking.add(parent.id(), id));
      long first = firstSeen.computeIfAbsent(parent.id(), _ -> parent.version());
      if (back.length > 0 && overtaken >= TRIES_IN_ORDER && parent.version() != first) {
        edits.add(new Api.Edit(parent.id(), back, new long[0]));
      } else if (back.length > 0) {
        puts.add(new Api.Put(parent.id(), parent.version(), refs, parent.body()));
      }
    }
    skipped.removeAll(gone);
    if (!skipped.isEmpty() && !undo.despiteLaterWork()) {
      throw Refusal.naming(
              Refusal.Code.CONFLICT,
              skipped.toArray(),
              "nothing was undone. After commit "
                  + undo.tid()
                  + ", these were linked again or stood where it had moved them, and other commits deleted or moved them")
          .advising("With --skip-conflicts, the undo leaves out the objects that are in the way");
    }
    ReferenceSet links = linking.build();
    ReferenceSet moves = evidence.movesOf(undo.tid(), IdSet.of(links.ids()).toArray());
    return new Plan(
        new LinkWatch(reads, since).guard(puts, edits, links.plus(moves), overtaken),
        gone,
        skipped,
        new MovedObjects(reads, undo.tid()).stillInANewPlace(moves, 0),
        IdSet.of(links.ids()));
  }

  @Override
  public int tries() {
    return TRIES_IN_ORDER + TRIES_THAT_APPEND;
  }

  @Override
  public Refusal giveUp(Refusal last) {
    return last.code() == Refusal.Code.CONFLICT ? last : UndoPlanner.busy();
  }

  private IdSet takenFromNewPlaces(List<UndoCalls.Earlier> dropped) {
    if (takenFromNewPlaces == null) {
      IdSet ids = new IdSet();
      dropped.forEach(parent -> ids.addAll(IdSet.of(parent.refs())));
      takenFromNewPlaces = new MovedObjects(reads, undo.tid()).goneFromTheirNewPlaces(ids);
    }
    return takenFromNewPlaces;
  }

  private ReferenceSet droppedAgain(List<UndoCalls.Earlier> dropped, List<Stored> parents) {
    if (droppedAgain == null) {
      ReferenceSet.Builder doubted = new ReferenceSet.Builder();
      for (int i = 0; i < dropped.size(); i++) {
        long parent = parents.get(i).id();
        if (parents.get(i).version() != undo.tid()) {
          doubted.add(parent, ReferenceDiff.referents(parent, dropped.get(i).refs()));
        }
      }
      droppedAgain = droppedAgainAmong(doubted.build());
    }
    return droppedAgain;
  }

  private ReferenceSet droppedAgainAmong(ReferenceSet doubted) {
    ReferenceSet.Builder found = new ReferenceSet.Builder();
    placesDroppedAgain(doubted).stream()
        .forEach(place -> found.add(doubted.parents()[place], doubted.ids()[place]));
    return found.build();
  }

  private BitSet placesDroppedAgain(ReferenceSet doubted) {
    RescueEvidence.Dropped noted = evidence.droppedAfter(undo.tid(), doubted, evidence.position());
    if (!noted.possible().equals(noted.certain()) && !undo.despiteLaterWork()) {
      throw Refusal.naming(
              Refusal.Code.CONFLICT,
              noted.possible().stream()
                  .mapToLong(place -> doubted.ids()[place])
                  .distinct()
                  .toArray(),
              "nothing was undone. It is not known whether commits from before an upgrade from 0.3.0 have deleted or moved these")
          .advising(
              "With --skip-conflicts, the undo puts back all but what is known to be in the way");
    }
    return noted.certain();
  }
}
