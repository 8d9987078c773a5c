package winnow.cli.operator;

import com.google.common.primitives.Longs;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.model.IdSet;
import winnow.transfer.TransferFailure;
import winnow.v1.CheckRescueRequest;
import winnow.v1.Failure;
import winnow.v1.UndoReply;
import winnow.v1.UndoRequest;

@Command(
    name = "undo",
    description = "Gives each object that a commit rewrote its earlier body and references.")
public final class UndoCommand extends ClusterCommand {
  @Parameters(
      paramLabel = "TID",
      converter = WholeNumber.class,
      description = "The commit, as 'preview' and 'explain' name it.")
  long tid;

  @Option(
      names = "--links-only",
      description = "Puts back just the references that it dropped, and keeps all later edits.")
  boolean linksOnly;

  @Option(
      names = "--skip-conflicts",
      description =
          "With --links-only: leaves out the references that a later commit dropped again.")
  boolean skipConflicts;

  @Option(
      names = "--may-detach",
      description =
          "Removes the references that it added, even if the work of other commits then goes to the trash.")
  boolean mayDetach;

  @Override
  int run(WinnowClient client, Screen screen) {
    UndoRequest request =
        UndoRequest.newBuilder()
            .setTid(tid)
            .setLinksOnly(linksOnly)
            .setSkipConflicts(skipConflicts)
            .setMayDetach(mayDetach)
            .build();
    UndoReply reply;
    try {
      reply = client.operator().undo(request);
    } catch (WinnowException e) {
      screen.failure(e.failure());
      if (e.error() == Failure.Error.CONFLICT && client.status().getBodiesHoldIds()) {
        screen.note(
            "winnow: this application's bodies hold ids, so an undo of links is refused. Pause reclaiming, and link the objects through the application.");
      } else if (e.error() == Failure.Error.CONFLICT && !skipConflicts) {
        screen.note(
            "winnow: 'winnow undo "
                + tid
                + (linksOnly
                    ? " --links-only --skip-conflicts' puts back only the references that no later commit is known to have dropped again."
                    : " --links-only' keeps all later work, and puts back just the dropped references."));
      } else if (e.error() == Failure.Error.SNAPSHOT_TOO_OLD
          || e.error() == Failure.Error.INVALID) {
        screen.note(
            "winnow: whatever 'winnow preview' still lists can be kept. 'winnow explain TOP' says how.");
      }
      return 1;
    }
    screen.result(reply, () -> screen.line(describe(reply)));
    if (reply.getIncomplete()) {
      screen.note(
          "winnow: the first answer was lost, so it is not known whether the undo left out any objects.");
    }
    if (reply.getReclaimedCount() > 0) {
      screen.note(
          "winnow: the commit also wrote or unlinked objects that have been reclaimed since, and are NOT RESTORED: "
              + some(reply.getReclaimedList()));
    }
    if (reply.getSkippedCount() > 0) {
      screen.note(
          "winnow: these were NOT PUT BACK, since later commits deleted or moved them: "
              + some(reply.getSkippedList()));
    }
    if (reply.getInBothCount() > 0) {
      screen.note(
          "winnow: the commit moved these, and they are now in BOTH their old and their new places: "
              + some(reply.getInBothList()));
    }
    var made = CheckRescueRequest.newBuilder().setUndo(request).setTid(reply.getTid());
    return RescueEnding.isAllKept(client, screen, made) && reply.getReclaimedCount() == 0 ? 0 : 1;
  }

  private static String some(List<Long> ids) {
    return TransferFailure.some(IdSet.of(Longs.toArray(ids)));
  }

  private String describe(UndoReply reply) {
    String objects = Figures.objects(reply.getWrittenCount());
    if (reply.getIncomplete() && reply.getWrittenCount() == 0) {
      return "The undo of commit %d was made at TID %d.".formatted(tid, reply.getTid());
    }
    if (!linksOnly) {
      return "Commit %d is undone as of TID %d: %s got back the earlier body and references."
          .formatted(tid, reply.getTid(), objects);
    }
    return reply.getWrittenCount() == 0
        ? "Every reference that commit %d dropped, and that can be put back, is there as of TID %d."
            .formatted(tid, reply.getTid())
        : "%s references that commit %d dropped are back in %s as of TID %d. No body was restored."
            .formatted(
                reply.getSkippedCount() + reply.getReclaimedCount() == 0 ? "The" : "Some of the",
                tid,
                objects,
                reply.getTid());
  }
}
