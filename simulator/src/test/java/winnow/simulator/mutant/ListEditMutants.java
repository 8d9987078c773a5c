package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.never;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules of a commit's edits. */
final class ListEditMutants {
  private static final String STORIES = "api.ListEditStoriesTest";

  private static final String DROPPED_FIRST =
      "anAddOfWhatWasThereIsValidatedAgainIfThatIsDroppedFirst";
  private static final String RECENT_EDITS = "ledger/leader/commit/RecentEdits";
  private static final String UNKNOWN = "store/bulk/UnknownLists";

  static final List<Told> TOLD =
      List.of(
          new Told(
              new Mutant(
                  "edit_position",
                  swap(
                      "gateway/commit/EditedObjects", "found.get(i).position()", "Long.MAX_VALUE")),
              STORIES,
              DROPPED_FIRST,
              "has not the effect of its edits"),
          new Told(
              new Mutant(
                  "edit_of_the_same_id", never(RECENT_EDITS, "edits.changedAt.get(named) > since")),
              STORIES,
              DROPPED_FIRST,
              "has not the effect of its edits"),
          new Told(
              new Mutant(
                  "edit_after_a_write",
                  never(RECENT_EDITS, "writtenWholeAt(id, lastWrite) > since")),
              STORIES,
              "anEditKeepsTheBodyOfAWriteThatCameBetweenTwoOtherEdits",
              "has not the effect of its edits"),
          new Told(
              new Mutant(
                  "edit_of_a_full_list", drop(RECENT_EDITS, "room -= edits.addedAfter(since);")),
              STORIES,
              "twoAddsCannotBothTakeTheLastPlace",
              "the last place"),
          new Told(
              new Mutant(
                  "edits_while_a_list_is_fetched", never(UNKNOWN, "edit.tid() > found.version()")),
              "failure.RebootStoriesTest",
              "listsThatAreEditedBeforeANewCopyHasThemAreWholeInTheEnd",
              "WRONG_ANSWER"),
          new Told(
              new Mutant("guessed_old_lists", drop(UNKNOWN, "mendOld(filling, peers, ids);")),
              "failure.RebootStoriesTest",
              "listsThatAreEditedWhileItCatchesUpHaveTheEditsThatItMissed",
              "WRONG_ANSWER"),
          new Told(
              new Mutant(
                  "edit_locks",
                  swap(
                      "gateway/commit/Purpose",
                      "proposal.commit().writes().size()",
                      "transaction.writes().size()")),
              STORIES,
              "aPreparedEditKeepsOutAnother",
              "passes the locks"));

  private ListEditMutants() {}
}
