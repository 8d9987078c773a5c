package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.never;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules by which a store that is behind the log catches up in place. */
final class CatchUpMutants {
  private static final String FILLER = "store/bulk/ReplicaBackfill";
  private static final String LONG_ABSENCE = "failure.LongAbsenceStoriesTest";
  private static final String SALVAGE = "salvageReadsItAsItWasUntilItHasCaughtUp";

  static final List<Told> TOLD =
      List.of(
          told(
              "old_headers_are_in_doubt",
              drop(FILLER, "contents.superseded().doubt(this::mayBeOutdated);"),
              "objectsThatAreWrittenWhileItCatchesUpKeepTheVersionsThatItMissed",
              "WRONG_ANSWER"),
          told(
              "missed_reclaims_are_purged",
              drop(FILLER, "purge.addMissed(ids, filling.sinceMs());"),
              "aStoreFetchesWhatChangedAndErasesWhatDied",
              "only the living"),
          told(
              "fetched_bodies_are_checked",
              never(FILLER, "!body.matches(bytes)"),
              "aBodyThatArrivesDamagedIsRepairedBeforeItCounts",
              "repairs"),
          told(
              "catching_up_frees_nothing",
              never("store/Store", "backfill.filter(ReplicaBackfill::isCatchingUp).isPresent()"),
              SALVAGE,
              "lost bodies"),
          new Told(
              new Mutant(
                  "early_erasure_moves_nothing",
                  never("store/freeing/RegionRewrite", "replica.isCatchingUp()")),
              LONG_ABSENCE,
              "aSalvageStillGetsTheOldSnapshotAndNamesWhatWasErased",
              "lost bodies"),
          new Told(
              new Mutant(
                  "early_erasure_needs_two_copies",
                  never(
                      "replica/partition/generation/BackfillingGeneration",
                      "!siblings.areEnough(siblings.serving(), start)")),
              LONG_ABSENCE,
              "itErasesNothingUntilTwoOtherCopiesServe",
              "kept bodies"));

  private CatchUpMutants() {}

  private static Told told(String rule, Mutant.Edit edit, String story, String symptom) {
    return new Told(new Mutant(rule, edit), "failure.RebootStoriesTest", story, symptom);
  }
}
