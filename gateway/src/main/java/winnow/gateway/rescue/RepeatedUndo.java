package winnow.gateway.rescue;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import winnow.gateway.Refusal;
import winnow.gateway.RescueEvidence;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.message.Api;
import winnow.model.message.UndoCalls;

/** Works out the answer to an undo that another attempt has made. */
public record RepeatedUndo(RescueReads reads, Api.Undo undo) {
  /**
   * The objects that the commit dropped and that the undo left unlinked, or linked twice, and those
   * from which it dropped any.
   */
  private record Links(IdSet missing, IdSet inBoth, IdSet parents) {}

  /** In a fiber. By now, objects that the undo did restore may have been reclaimed too. */
  public Api.Undone madeAt(long made) {
    RescueEvidence evidence = reads.database().evidence();
    long[] written = evidence.writtenBy(made);
    long[] before = evidence.writtenBy(undo.tid());
    long[] none = {};
    if (written.length == 0) {
      return new Api.Undone(made, written, none, none, none, true);
    }
    Optional<Links> known = linksAt(made, IdSet.of(written));
    Links links = known.orElseGet(() -> new Links(new IdSet(), new IdSet(), new IdSet()));
    IdSet leftOut = IdSet.of(before).without(IdSet.of(written));
    leftOut.addAll(links.missing());
    leftOut.addAll(links.parents().without(IdSet.of(written)));
    IdSet reclaimed = reads.reclaimedAmong(leftOut.toArray());
    return new Api.Undone(
        made,
        written,
        reclaimed.toArray(),
        links.missing().without(reclaimed).toArray(),
        links.inBoth().toArray(),
        known.isEmpty());
  }

  /** Nothing if the versions that would tell have gone. */
  private Optional<Links> linksAt(long made, IdSet written) {
    try {
      List<UndoCalls.Earlier> dropped = reads.droppedBy(undo.tid());
      ReferenceSet lacking =
          RescueReads.lacking(dropped, reads.parents(RescueReads.idsOf(dropped), made));
      IdSet back = new IdSet();
      for (UndoCalls.Earlier parent : dropped) {
        Arrays.stream(parent.refs())
            .filter(id -> undo.linksOnly() && written.contains(parent.id()))
            .filter(id -> !lacking.has(parent.id(), id))
            .forEach(back::add);
      }
      return Optional.of(
          new Links(
              IdSet.of(lacking.ids()),
              new MovedObjects(reads, undo.tid())
                  .stillInANewPlace(
                      reads.database().evidence().movesOf(undo.tid(), back.toArray()), made),
              IdSet.of(RescueReads.idsOf(dropped))));
    } catch (Refusal refusal) {
      if (refusal.code() == Refusal.Code.UNAVAILABLE || reads.mayPassWithMore(refusal)) {
        throw refusal;
      }
      return Optional.empty();
    }
  }
}
