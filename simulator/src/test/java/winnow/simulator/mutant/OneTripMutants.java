package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules by which reads and creates save round trips. */
final class OneTripMutants {
  private static final String EARLY = "gateway/read/EarlyRead";
  private static final String POLL = "gateway/TermPoll";
  private static final String STORIES = "api.OneTripStoriesTest";

  static final List<Told> TOLD =
      List.of(
          new Told(
              new Mutant(
                  "early_copy_behind",
                  drop(EARLY, "&& seen.position() >= located.settled().applyAsLong(i)")),
              STORIES,
              "anEarlyAnswerFromBehindTheSnapshotIsNotKept",
              "the version read"),
          new Told(
              new Mutant(
                  "early_copy_ahead",
                  drop(EARLY, "&& seen.object().version() <= newest.lastCommit()")),
              STORIES,
              "anEarlyAnswerFromAheadOfTheSnapshotIsNotKept",
              "the version read"),
          new Told(
              new Mutant("early_terms", swap(POLL, "it.await().term() <= answer.term()", "true")),
              STORIES,
              "aDeposedLeadersAnswerIsNotTaken",
              "the snapshot read"),
          new Told(
              new Mutant(
                  "created_once",
                  drop("ledger/leader/commit/Admission", "unusedIds.admitted(commit);")),
              STORIES,
              "anIdIsCreatedOnce",
              "a second create"),
          new Told(
              new Mutant(
                  "created_in_earlier_term",
                  swap(
                      "ledger/leader/commit/UnusedIds",
                      "!(knows(write.id()) && unused",
                      "(knows(write.id()) && !unused")),
              STORIES,
              "aNewLeaderLeavesOlderIdsToTheStores",
              "a second create"));

  private OneTripMutants() {}
}
