package winnow.audit;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.CollectorRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.AuditCalls;
import winnow.model.message.BuildCalls;
import winnow.replica.Checkpoints;
import winnow.replica.Cluster;
import winnow.replica.rebuild.BuildAudit;
import winnow.runtime.Counters;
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

  /** In a fiber. Throws Unavailable if some partition has no copy left that answers. */
  AuditCalls.Findings check(long marker) {
    Topology topology = cluster.topology();
    try (var _ = new Checkpoints(loop, network, topology, marker, Role.STORE, Role.COLLECTOR)) {
      Comparison comparison =
          new Comparison(
              loop,
              new CheckpointHolders(loop, network, topology, marker, tuning, _ -> true),
              Comparison.Depth.VERDICTS);
      Verdicts verdicts = comparison.verdicts();
      Mark mark = new Mark(loop, newRun(marker, marker, 0), comparison.soundStores(), tuning);
      long reachable = mark.from(IdSet.of(Ids.ROOT));
      IdSet unjudged = mark.listFrom(verdicts.mayBeCutOff());
      IdSet unreachable = mark.listFrom(comparison.covered());
      boolean allFound = reachable + unjudged.size() + unreachable.size() == comparison.objects();
      IdSet missed = allFound ? new IdSet() : mark.unmarked();
      mark.from(missed); // Their references may dangle too.
      unreachable.addAll(missed);

      IdSet unsupported = new IdSet();
      // Marks mean nothing on a graph that is wrong.
      if (comparison.isClean() && mark.missing().isEmpty()) {
        RankCheck.Unsupported ranks = comparison.unsupported(mark);
        unsupported = ranks.detached().without(comparison.covered()).without(missed);
        IdSet unmarked = unreachable.without(verdicts.detached());
        unreachable.addAll(unjudged);
        Stream.of(
                describe("orphans that the index takes for reachable: ", unmarked),
                describe(
                    "reachable objects that the index takes for orphans: ",
                    verdicts.wronglyDetached(unreachable, mark)),
                describe(
                    "objects without a reachable support of lower rank: ",
                    ranks.living().without(unmarked)))
            .forEach(comparison.indexMismatches()::addAll);
      }
      AuditCalls.Findings findings =
          findings(marker, comparison, reachable, mark.missing(), missed, unsupported);
      actOn(findings, missed, unsupported, false);
      return findings;
    }
  }

  BuildAudit ofBuild(
      BuildCalls.Build build, int takeovers, BooleanSupplier wanted, Counters counters) {
    return new NewIndexAudit(loop, cluster, tuning, this, build, takeovers, wanted, counters);
  }

  /**
   * In a fiber: like {@link #check}, for an index that has just been built, and has no marks yet.
   */
  AuditCalls.Findings checkNew(BuildCalls.Build build, FoundGarbage garbage) {
    long marker = cluster.submit(new Notice.Marker());
    Topology topology = cluster.topology();
    try (var _ = new Checkpoints(loop, network, topology, marker, Role.STORE, Role.COLLECTOR)) {
      var comparison =
          new Comparison(
              loop,
              new CheckpointHolders(loop, network, topology, marker, tuning, build::builds),
              build.isPartial() ? Comparison.Depth.INDEX : Comparison.Depth.COPIES);
      AuditCalls.Findings findings =
          findings(
              marker,
              comparison,
              garbage.reachable(),
              garbage.dangling(),
              new IdSet(),
              new IdSet());
      // A clean look at a few partitions must not pass for an audit of all.
      if (!build.isPartial() || !comparison.isClean()) {
        actOn(findings, new IdSet(), new IdSet(), true);
      }
      return findings;
    }
  }

  /** In a fiber: a mark that has yet to start, over one store of each partition. */
  Mark markOfStores(long marker, long asOf, int takeovers) {
    var auditCopies =
        new CheckpointHolders(loop, network, cluster.topology(), marker, tuning, _ -> false);
    List<List<Witness>> stores = auditCopies.perPartition(it -> auditCopies.copies(Role.STORE, it));
    return new Mark(loop, newRun(marker, asOf, takeovers), stores, tuning.forBuild());
  }

  private Calls.Run newRun(long marker, long asOf, int takeovers) {
    return new Calls.Run(marker, asOf, takeovers, loop.random().nextLong());
  }

  private static AuditCalls.Findings findings(
      long marker,
      Comparison comparison,
      long reachable,
      IdSet dangling,
      IdSet missed,
      IdSet unsupported) {
    List<String> examples =
        Stream.of(
                describe("references lead to objects that do not exist: ", dangling),
                describe("orphans that the collector would never have found: ", missed),
                describe("orphans that no referrer of lower rank supports: ", unsupported),
                comparison.replicaMismatches(),
                comparison.indexMismatches())
            .flatMap(List::stream)
            .limit(MAX_EXAMPLES)
            .toList();
    return new AuditCalls.Findings(
        marker,
        reachable,
        comparison.objects(),
        missed.size(),
        dangling.size(),
        comparison.indexMismatches().size(),
        comparison.replicaMismatches().size(),
        examples);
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
