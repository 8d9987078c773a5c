package winnow.cli.operator;

import java.util.List;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.v1.CheckRescueRequest;
import winnow.v1.RelinkRequest;
import winnow.v1.RescueVerdict;

/** How every undo and relink ends: it succeeds only if the cluster says that all is kept. */
final class RescueEnding {
  private RescueEnding() {}

  /** For objects that the commit at this TID has given a parent. */
  static CheckRescueRequest.Builder ofLinks(List<Long> ids, long tid) {
    RelinkRequest.Builder request = RelinkRequest.newBuilder().setId(ids.getFirst());
    ids.stream().skip(1).forEach(id -> request.addMoreBuilder().setId(id));
    return CheckRescueRequest.newBuilder().setRelink(request).setTid(tid);
  }

  /** If not, it says why, and what to do. */
  static boolean isAllKept(WinnowClient client, Screen screen, CheckRescueRequest.Builder rescue) {
    RescueVerdict verdict = ask(client, screen, rescue.build());
    String made = "winnow: the %s is made, but ".formatted(rescue.hasUndo() ? "undo" : "link");
    switch (verdict.getOutcome()) {
      case KEPT -> {
        return true;
      }
      case STILL_DETACHED ->
          screen.note(
              made
                  + "some of what it should keep is STILL DETACHED. "
                  + verdict.getSummary()
                  + " "
                  + advice(rescue, verdict));
      case NOT_KNOWN, UNRECOGNIZED ->
          screen.note(
              made
                  + "it is NOT KNOWN whether the root reaches all that it should keep. Stay paused until 'winnow preview' lists nothing that you need. "
                  + verdict.getSummary());
    }
    return false;
  }

  private static RescueVerdict ask(WinnowClient client, Screen screen, CheckRescueRequest rescue) {
    try {
      return screen.whileWaiting("Checking", () -> client.operator().checkRescue(rescue));
    } catch (WinnowException e) {
      return RescueVerdict.newBuilder().setSummary("The check failed: " + e.getMessage()).build();
    }
  }

  private static String advice(CheckRescueRequest.Builder rescue, RescueVerdict verdict) {
    if (!rescue.hasUndo()) {
      return "Relink it under an object that the root reaches.";
    }
    return verdict.getWaiting() == 0
        ? "Undo the commit that detached it too."
        : "Undo the later commits too, which 'winnow log --detaches' lists, or run 'winnow relink --commit %d --under 0'."
            .formatted(rescue.getUndo().getTid());
  }
}
