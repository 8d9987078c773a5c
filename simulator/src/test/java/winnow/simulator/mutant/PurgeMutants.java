package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.INDEX;
import static winnow.simulator.mutant.Edits.SUSPECT_APPLIER;
import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules of the purges of the index and the stores. */
final class PurgeMutants {
  private static final String PARKED = "collector/index/dead/ParkedReleases";
  private static final String UNSEEN = "noReaderAndNoAuditSeesThatTheyAreParked";
  private static final String MARKED = "aMarkedSurvivorIsQueuedAtOnce";

  static final List<Told> TOLD =
      List.of(
          new Told(
              new Mutant(
                  "survivors_by_relays",
                  swap(
                      "collector/purge/SurvivorRelay", "shares.size() <= mostDirectCalls", "true")),
              "sweep.IndexPurgeStoriesTest",
              "partitionsDoNotAllAskEachOtherAboutSurvivors",
              "questions"),
          new Told(
              new Mutant(
                  "compact_by_ranges",
                  drop("replica/compacting/Compactor", "var _ = tryCompactRange();")),
              "sweep.IndexPurgeStoriesTest",
              "theIndexIsCompactedAsItsDeadRowsGo",
              "the most disk use"),
          told(
              "park_large_sets",
              swap(SUSPECT_APPLIER, "parking.park(tid, references, due)", "references"),
              "eachBlockIsWrittenAboutOnce",
              "blocks written"),
          told(
              "parked_on_read",
              swap(INDEX, "this::afterParkedReleases", "_ -> null"),
              UNSEEN,
              "referrers"),
          told(
              "parked_audited",
              drop("audit/Comparison", "excused.addAll(parked.referrers());"),
              "theyOutlastTheRowsOfTheirReferrers",
              "findings"),
          told(
              "parked_durable",
              drop(PARKED, "forEachIn(stored, this::hold);"),
              "theyOutlastARestart",
              "referrers"),
          told(
              "parked_bounded",
              drop(PARKED, " || !memory.tryResize(total * BYTES_A_REFERENCE)"),
              "aCopyParksNoMoreThanItsMemoryAllows",
              "parked"),
          told(
              "park_only_unmarked",
              swap("collector/index/dead/ReleaseParking", "marks.of(row).isNone()", "true"),
              MARKED,
              "survivors queued"),
          told(
              "filter_has_row_marks",
              drop("collector/index/MarkFilter", "note(detach.ids());"),
              MARKED,
              "survivors queued"));

  private PurgeMutants() {}

  private static Told told(String rule, Mutant.Edit edit, String story, String symptom) {
    return new Told(new Mutant(rule, edit), "sweep.ParkedReleaseStoriesTest", story, symptom);
  }
}
