package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.never;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules by which replaced versions are kept for an undo, and a late relink is refused. */
final class UndoMutants {
  private static final String KEEPER = "ledger/leader/window/PruningFloor";
  private static final String CUT_OFF = "gateway/rescue/CutOffCheck";

  static final List<Told> TOLD =
      List.of(
          told(
              "pause_keeps_versions",
              swap(KEEPER, "stands = state.keepsAllOrphans()", "stands = false"),
              "aPauseKeepsWhatADetachReplacedAndNothingElse",
              "to match given predicate"),
          told(
              "saves_are_not_kept",
              never("store/StoreKind", "!commit.dropsAReference()"),
              "aPauseKeepsWhatADetachReplacedAndNothingElse",
              "what a plain save replaced"),
          told(
              "kept_until_decided",
              swap(KEEPER, "!state.questions().mayBind()", "true"),
              "aQuestionThatIsAskedAfterTheWindowStillKeepsItsCommit",
              "the undo fails"),
          told(
              "kept_goes_with_object",
              drop("store/freeing/Purge", "contents.oldVersions().addAddresses(id, bodies);"),
              "aKeptVersionGoesWithItsObject",
              "a reclaimed object's version"),
          told(
              "kept_is_copied",
              swap(
                  "store/bulk/ReplicaBackfill",
                  "replica.time().mayWantReplacedAt(old.replacedAt())",
                  "old.replacedAt() > replica.time().oldestSnapshot()"),
              "newCopiesTakeWhatIsKept",
              "is wrongly told"),
          told(
              "kept_is_repaired",
              swap(
                  "store/repair/Bodies",
                  "replica.time().mayWantReplacedAt(header.replaced().at())",
                  "header.replaced().at() > replica.time().oldestSnapshot()"),
              "aKeptBodyThatIsDamagedIsRepaired",
              "repaired bodies"),
          told(
              "late_relink",
              swap("gateway/Relinks", "links.add(parentId, ids);", ""),
              "aRelinkThatFoundNothingToDoDoesNotLinkLater",
              "takes back a later drop"),
          told(
              "drop_in_flight",
              drop("ledger/leader/commit/Admission", "drops.admitted(appended.tid(), whole);"),
              "norDoesOneThatArrivesWithTheDetach",
              "takes back a later drop"),
          ofLaterWork(
              "undo_watches_paths",
              swap(CUT_OFF, "paths.reliedOn()", "ReferenceSet.allTo(new long[0])"),
              "aDetachBetweenTheCheckAndTheCommitIsInTheWay"),
          ofLaterWork(
              "undo_checks_what_may_go",
              swap(CUT_OFF, "List.of(), mayGo,", "List.of(), List.of(),"),
              "soIsAWriteOfWhatItWouldDetach"));

  static final List<Mutant> SEEDED =
      List.of(
          new Mutant(
              "late_undo",
              swap("gateway/rescue/LinksUndo", "links.plus(moves)", "ReferenceSet.NONE")));

  private UndoMutants() {}

  private static Told told(String rule, Mutant.Edit edit, String story, String symptom) {
    return new Told(new Mutant(rule, edit), "judge.UndoStoriesTest", story, symptom);
  }

  private static Told ofLaterWork(String rule, Mutant.Edit edit, String story) {
    return new Told(new Mutant(rule, edit), "operator.LaterWorkStoriesTest", story, "cuts off");
  }
}
