package winnow.audit;

import java.util.List;
import java.util.stream.Stream;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.CollectorRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.AuditCalls;
import winnow.replica.Checkpoints;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/**
 * One run of the full collector, at one marker, while commits and reclaiming go on. It deletes
 * nothing: missed orphans are handed to the collector, any other finding pauses reclaiming, and a
 * wrong index is built again.
 */
final class Audit {
  private static final int MAX_EXAMPLES = 20;

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final AuditTuning tuning;

  Audit(Loop loop, Network network, Cluster cluster, AuditTuning tuning) {
    this.tuning = tuning;
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
  }

  /** In a fiber. Throws Unavailable if a copy that it relies on goes away. */
  AuditCalls.Findings check(long marker) {
    return run(marker, false);
  }

  /** Like {@link #check}, for an index that has just been built, and so misses the old orphans. */
  AuditCalls.Findings seed() {
    return run(cluster.submit(new Notice.Marker()), true);
  }

  private AuditCalls.Findings run(long marker, boolean newIndex) {
    Topology topology = cluster.topology();
    try (var _ = new Checkpoints(loop, network, topology, marker, Role.STORE, Role.COLLECTOR)) {
      Panel panel = new Panel(loop, network, topology, marker, tuning);
      Comparison comparison = new Comparison(loop, panel);
      Mark mark = new Mark(loop, panel.marker(), comparison.soundStores(), tuning);
      long reachable = mark.from(IdSet.of(Ids.ROOT));
      long pending = mark.from(comparison.covered());
      IdSet missed = reachable + pending == comparison.objects() ? new IdSet() : mark.unmarked();
      IdSet tops = mark.cover(missed); // Their references may dangle too.

      IdSet unsupported = comparison.unsupported().without(missed);
      List<String> examples =
          Stream.of(
                  describe("references lead to objects that do not exist: ", mark.missing()),
                  describe(
                      "orphans that the collector would never have found: ",
                      newIndex ? new IdSet() : missed),
                  describe("objects that no referrer of lower rank supports: ", unsupported),
                  comparison.replicaMismatches(),
                  comparison.indexMismatches())
              .flatMap(List::stream)
              .limit(MAX_EXAMPLES)
              .toList();
      AuditCalls.Findings findings =
          new AuditCalls.Findings(
              panel.marker(),
              reachable,
              comparison.objects(),
              missed.size(),
              mark.missing().size(),
              comparison.indexMismatches().size(),
              comparison.replicaMismatches().size(),
              examples);
      // Only its lowest object is sure to find a dead set. In a new index all rank the same.
      actOn(findings, newIndex ? tops : missed, unsupported, newIndex);
      return findings;
    }
  }

  private void actOn(
      AuditCalls.Findings findings, IdSet suspects, IdSet unsupported, boolean newIndex) {
    String summary =
        findings.examples().isEmpty()
            ? ""
            : findings.missedOrphans()
                + " missed orphans, "
                + (unsupported.isEmpty() ? "" : unsupported.size() + " unsupported objects, ")
                + findings.danglingReferences()
                + " dangling references, "
                + findings.indexMismatches()
                + " index mismatches and "
                + findings.replicaMismatches()
                + " store copies that differ";
    String reason = "the audit at TID " + findings.tid() + " found " + summary;
    boolean indexIsWrong = findings.indexMismatches() > 0;
    if (indexIsWrong) {
      cluster.submit(
          new LedgerRecord.IndexFault(
              findings.tid(), reason, newIndex && findings.storesAreWrong()));
    } else if (findings.storesAreWrong()) {
      cluster.submit(new Notice.Pause(reason));
    }
    suspects.addAll(unsupported);
    while (!suspects.isEmpty()) {
      cluster.submit(new CollectorRecord.Suspect(suspects.take(tuning.suspectIds())));
    }
    cluster.submit(new LedgerRecord.Audited(summary, findings.tid()));
  }

  private static List<String> describe(String what, IdSet ids) {
    return ids.isEmpty() ? List.of() : List.of(what + ids.copy().take(MAX_EXAMPLES));
  }
}
