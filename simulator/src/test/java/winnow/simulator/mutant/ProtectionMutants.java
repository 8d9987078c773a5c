package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules by which a question outlasts rebuilds. */
final class ProtectionMutants {
  private static final String OLD = "audit/OldGarbage";
  private static final String FORMER = "audit/FormerMarks";
  private static final String QUESTIONS = "judge.LastingQuestionStoriesTest";
  private static final String OVERFLOW = "judge.OverflowStoriesTest";

  static final List<Told> TOLD =
      List.of(
          new Told(
              new Mutant("former_marks", drop(FORMER, "read(build.base(), 1, this::take);")),
              QUESTIONS,
              "norDoTheyBesideAnotherQuestion",
              "30L"),
          ofOldQuestions(
              new Mutant("newest_question_first", swap(OLD, "questions.reversed()", "questions")),
              "what both refer to"),
          ofOldQuestions(
              new Mutant(
                  "rest_counts_as_asked",
                  drop(OLD, "objects = Math.max(objects, asked.objects());")),
              "what has left the tops"),
          new Told(
              new Mutant(
                  "half_marked",
                  swap("ledger/leader/Submissions", "state.judged().through() == 0", "false")),
              OVERFLOW,
              "aBuildWhoseOwnerIsLostAmidTheOverflowBeginsAgain",
              "builds"),
          new Told(
              new Mutant(
                  "overflow_stays_listed",
                  swap("ledger/feed/MarkHistory", "build.overflowThrough()", "0")),
              OVERFLOW,
              "everyDetachKeepsItsCommitThroughTwoRebuildsAndThenGoes",
              "blamed"),
          new Told(
              new Mutant("dissolved_is_unlisted", drop(FORMER, "dissolved.add(commit);")),
              OVERFLOW,
              "aMadeUpCommitAmidTheOverflowLeavesTheHistory",
              "size"));

  private ProtectionMutants() {}

  private static Told ofOldQuestions(Mutant mutant, String symptom) {
    return new Told(
        mutant,
        "judge.OldQuestionStoriesTest",
        "anEditedDetachKeepsWhatAnEarlierOneRefersTo",
        symptom);
  }
}
