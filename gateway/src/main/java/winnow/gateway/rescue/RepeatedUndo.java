package winnow.gateway.rescue;

import java.util.List;
import java.util.Optional;
import winnow.gateway.Refusal;
import winnow.gateway.RescueEvidence;
import winnow.model.IdSet;
import winnow.model.message.Api;
import winnow.model.message.UndoCalls;

/** Works out the answer to an undo that another attempt has made. */
public record RepeatedUndo(RescueReads reads, long tid) {
  /** In a fiber. By now, objects that the undo did restore may have been reclaimed too. */
  public Api.Undone madeAt(long made) {
    RescueEvidence evidence = reads.database().evidence();
    long[] written = evidence.writtenBy(made);
    long[] before = evidence.writtenBy(tid);
    if (written.length == 0) {
      return new Api.Undone(made, written, new long[0], true);
    }
    IdSet leftOut = IdSet.of(before).without(IdSet.of(written));
    Optional<long[]> unlinked = stillUnlinkedAt(made);
    unlinked.map(IdSet::of).ifPresent(leftOut::addAll);
    return new Api.Undone(
        made, written, reads.reclaimedAmong(leftOut.toArray()).toArray(), unlinked.isEmpty());
  }

  /** Nothing if the versions that would tell have gone. */
  private Optional<long[]> stillUnlinkedAt(long made) {
    try {
      List<UndoCalls.Earlier> dropped = reads.droppedBy(tid);
      return Optional.of(
          RescueReads.lacking(dropped, reads.parents(RescueReads.idsOf(dropped), made)).ids());
    } catch (Refusal refusal) {
      if (refusal.code() == Refusal.Code.UNAVAILABLE || reads.mayPassWithMore(refusal)) {
        throw refusal;
      }
      return Optional.empty();
    }
  }
}
