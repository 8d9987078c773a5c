package winnow.gateway.rescue;

import winnow.gateway.Refusal;
import winnow.model.IdSet;
import winnow.model.message.Api;

/** One kind of undo. Planning changes nothing, and refuses whatever the undo must refuse. */
public sealed interface UndoPlanner permits WholeUndo, LinksUndo {
  /**
   * One try at the undo.
   *
   * @param gone the objects that it cannot link again, or link from, since they have been reclaimed
   * @param skipped those that it does not link, since a later commit dropped them again
   * @param inBoth those that it links where they were moved from, and that stay where they went
   * @param linked those to which it puts a reference back
   */
  record Plan(RescueCommit commit, IdSet gone, IdSet skipped, IdSet inBoth, IdSet linked) {}

  /** {@code since} is the position of the call's ticket. */
  static UndoPlanner of(RescueReads reads, Api.Undo undo, long since) {
    return undo.linksOnly() ? new LinksUndo(reads, undo, since) : new WholeUndo(reads, undo, since);
  }

  /** In a fiber. Other commits have overtaken so many earlier plans. */
  Plan plan(int overtaken);

  /** How many plans one call may make. */
  int tries();

  /** The answer once the last plan has been overtaken too, which the ledger said with this. */
  Refusal giveUp(Refusal last);

  static Refusal busy() {
    return new Refusal(
        Refusal.Code.UNAVAILABLE, "the objects kept changing during the undo; send it again");
  }
}
