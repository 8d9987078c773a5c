package winnow.cli.operator;

import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.client.WinnowClient;
import winnow.v1.AuditReply;

@Command(
    name = "audit",
    description = "Checks the collector against a full mark from the root. Exits 1 on a finding.")
public final class AuditCommand extends ClusterCommand {
  @Option(
      names = "--id",
      paramLabel = "TEXT",
      description = "Joins the audit with this id, or starts one under it.")
  String id = UUID.randomUUID().toString();

  @Override
  int run(WinnowClient client, Screen screen) {
    AuditReply audit = client.operator().audit(id, progress -> screen.note(describe(progress)));
    boolean clean =
        audit.getExamplesCount() == 0
            && audit.getMissedOrphans() == 0
            && audit.getDanglingReferences() == 0
            && audit.getIndexMismatches() == 0
            && audit.getReplicaMismatches() == 0
            && audit.getLostBodies() == 0;
    screen.result(
        audit,
        () -> {
          screen.line(
              "The audit at TID " + audit.getTid() + (clean ? " is clean." : " FOUND FAULTS."));
          audit.getExamplesList().forEach(example -> screen.line("  - " + example));
          screen.table(
              List.of(
                  row("objects", audit.getObjects()),
                  row("reachable", audit.getReachable()),
                  row("missedOrphans", audit.getMissedOrphans()),
                  row("danglingReferences", audit.getDanglingReferences()),
                  row("indexMismatches", audit.getIndexMismatches()),
                  row("replicaMismatches", audit.getReplicaMismatches()),
                  row("lostBodies", audit.getLostBodies())));
        });
    return clean ? 0 : 1;
  }

  private String describe(AuditReply.Progress progress) {
    return "Audit %s is %s, %s so far: %d objects compared over all copies, %d marked"
        .formatted(
            id,
            progress.getStage(),
            Figures.time(progress.getElapsedMs()),
            progress.getCompared(),
            progress.getMarked());
  }

  private static List<String> row(String name, long count) {
    return List.of(name, Long.toString(count));
  }
}
