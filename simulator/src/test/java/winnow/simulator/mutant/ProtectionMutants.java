package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.never;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules by which a question outlasts rebuilds and moves. */
final class ProtectionMutants {
  private static final String FORMER = "audit/FormerMarks";
  private static final String QUESTIONS = "judge.LastingQuestionStoriesTest";

  static final List<Told> TOLD =
      List.of(
          new Told(
              new Mutant(
                  "moves_clear_nothing",
                  swap("ledger/feed/VerdictHistory", "pin.paste() - 1", "pin.cut()")),
              QUESTIONS,
              "aPauseKeepsADetachThatAMoveHides",
              "the undo fails"),
          new Told(
              new Mutant("former_marks", drop(FORMER, "read(build.base(), 1, this::take);")),
              QUESTIONS,
              "norDoTheyBesideAnotherQuestion",
              "30L"),
          new Told(
              new Mutant(
                  "questions_in_moves", swap(FORMER, "return inMoves;", "return List.of();")),
              QUESTIONS,
              "soDoesWhatHasLeftItsTops",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant(
                  "no_pin_over_a_question",
                  never("collector/judge/Moves", "spans(pin, question.commit())")),
              QUESTIONS,
              "aRebuildDoesNotTakeAnAskedCommitForAMove",
              "PAST_THE_LIMIT"),
          new Told(
              new Mutant(
                  "tops_by_their_rows",
                  swap("collector/limit/QuestionReview", "marks.of(row).isSetBy(tid)", "false")),
              QUESTIONS,
              "aQuestionThatWasAskedInsideAMoveOutlastsARebuild",
              "has not been reachable again"));

  private ProtectionMutants() {}
}
