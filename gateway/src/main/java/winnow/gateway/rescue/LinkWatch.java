package winnow.gateway.rescue;

import java.util.List;
import java.util.Optional;
import winnow.gateway.Refusal;
import winnow.gateway.RescueEvidence;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.message.Api;
import winnow.runtime.Unavailable;

/**
 * Keeps a rescue that only adds references from taking back a delete that came after its ticket.
 *
 * <p>Any drop of a reference to an orphan may be such a delete, so the first try has the ledger
 * watch them all. But a shared tag, for example, loses references all the time, and one more to an
 * object that the root reaches brings nothing back. So for those a later try watches only the
 * rescue's own references, and one path from the root.
 *
 * @param ticket the position of the call's ticket
 */
public record LinkWatch(RescueReads reads, long ticket) {
  private static final long SEARCH_MS = 3_000;

  /**
   * In a fiber: the commit of these writes, or a CONFLICT.
   *
   * @param links no drop of one of these after the ticket may be taken back
   * @param overtaken how many earlier tries other commits have overtaken
   */
  public RescueCommit guard(
      List<Api.Put> puts, List<Api.Edit> edits, ReferenceSet links, int overtaken) {
    ReferenceSet all = ReferenceSet.allTo(links.ids());
    if (overtaken == 0) {
      return new RescueCommit(puts, edits, List.of(), all, ticket);
    }
    RescueEvidence evidence = reads.database().evidence();
    long now = evidence.position();
    IdSet dropped = droppedAmong(all, now);
    if (dropped.isEmpty()) {
      return new RescueCommit(puts, edits, List.of(), all, now);
    }
    ReferenceSet ofHubs = links.onlyTo(dropped::contains);
    refuseIfAny(droppedAmong(ofHubs, now), "");
    ReferenceSet.Builder ofOthers = new ReferenceSet.Builder();
    ofOthers.add(ReferenceSet.ANY_PARENT, IdSet.of(all.ids()).without(dropped).toArray());
    ReferenceSet watched = ofOthers.build().plus(ofHubs).plus(pathsTo(dropped, now));
    return new RescueCommit(puts, edits, List.of(), watched, now);
  }

  private IdSet droppedAmong(ReferenceSet references, long need) {
    return IdSet.of(
        reads.database().evidence().droppedAfter(ticket, references, need).possible().stream()
            .mapToLong(place -> references.ids()[place])
            .toArray());
  }

  private ReferenceSet pathsTo(IdSet ids, long since) {
    long deadlineMs = reads.database().loop().millis() + SEARCH_MS;
    var paths = new PathsAfterUndo(reads, ReferenceSet.NONE, ReferenceSet.NONE, since, deadlineMs);
    Optional<IdSet> cutOff;
    try {
      cutOff = paths.cutOffAmong(ids.toArray());
    } catch (Unavailable _) {
      // A new ticket needs no index.
      cutOff = Optional.empty();
    }
    refuseIfAny(cutOff.orElse(ids), cutOff.isPresent() ? "" : " (the index cannot tell)");
    return paths.reliedOn();
  }

  private static void refuseIfAny(IdSet ids, String doubt) {
    if (!ids.isEmpty()) {
      throw Refusal.naming(
          Refusal.Code.CONFLICT,
          ids.toArray(),
          "nothing was linked, since these objects may have been detached after the call's ticket was made%s, and need a new one"
              .formatted(doubt));
    }
  }
}
