package winnow.gateway.rescue;

import java.util.Arrays;
import java.util.BitSet;
import winnow.gateway.RescueEvidence;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.message.StoreCalls.Stored;

/** What has become of the objects that a commit dropped from one parent and added to another. */
record MovedObjects(RescueReads reads, long tid) {
  /** In a fiber: those that later commits have taken from every place where it put them. */
  IdSet goneFromTheirNewPlaces(IdSet dropped) {
    RescueEvidence evidence = reads.database().evidence();

    ReferenceSet moves = evidence.movesOf(tid, dropped.toArray());
    if (moves.ids().length == 0) {
      return new IdSet();
    }
    BitSet lost = evidence.droppedAfter(tid, moves, evidence.position()).possible();
    IdSet parents = IdSet.of(lost.stream().mapToLong(at -> moves.parents()[at]).toArray());
    for (Stored parent : reads.parents(parents.toArray(), 0)) {
      for (long id : parent.refs()) {
        moves.placesOf(id).filter(at -> moves.parents()[at] == parent.id()).forEach(lost::clear);
      }
    }
    return IdSet.of(
        Arrays.stream(IdSet.of(moves.ids()).toArray())
            .filter(id -> moves.placesOf(id).allMatch(lost::get))
            .toArray());
  }

  /** In a fiber: the objects of these moves that a new place has at a TID, or now if that is 0. */
  IdSet stillInANewPlace(ReferenceSet moves, long at) {
    IdSet found = new IdSet();
    for (Stored parent : reads.parents(IdSet.of(moves.parents()).toArray(), at)) {
      Arrays.stream(parent.refs()).filter(id -> moves.has(parent.id(), id)).forEach(found::add);
    }
    return found;
  }
}
