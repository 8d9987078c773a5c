package winnow.cli.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.v1.StatusReply;
import winnow.v1.StatusReply.Pause;

@Command(name = "resume", description = "Ends a pause. Deletion goes on once none is left.")
public final class ResumeCommand extends ClusterCommand {
  @Parameters(
      paramLabel = "PAUSE",
      arity = "0..1",
      converter = WholeNumber.class,
      description = "Its id, as 'status' shows it. Needed when several stand.")
  Optional<Long> named = Optional.empty();

  static void print(List<Pause> pauses, Screen screen) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("PAUSE", "REASON"));
    pauses.forEach(each -> rows.add(List.of(Long.toString(each.getId()), each.getReason())));
    screen.table(rows);
  }

  @Override
  int run(WinnowClient client, Screen screen) {
    long pause = named.orElse(0L);
    // The API takes an unknown id, so that a script can be run again. Here it is a typing mistake.
    if (named.isPresent()
        && client.status().getPausesList().stream().noneMatch(each -> each.getId() == pause)) {
      return screen.refuse("no pause has the id " + pause + "; see 'winnow status'");
    }
    long tid = client.operator().resume(pause);
    StatusReply status = client.status();
    return screen.done(
        tid,
        status.getPausesCount() > 0
            ? "That pause has ended, but reclaiming is still paused: " + status.getPauseReason()
            : "Reclaiming goes on. " + whatGoes(status));
  }

  private static String whatGoes(StatusReply status) {
    return status.getHoldsCount() == 0
        ? "Orphans whose window has ended go now, unless they need approval."
        : "What a hold keeps stays until that hold ends. The holds are: "
            + status.getHoldsList().stream()
                .map(it -> it.getName())
                .collect(Collectors.joining(", "));
  }
}
