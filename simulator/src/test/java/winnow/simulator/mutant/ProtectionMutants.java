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
              "what has left the tops"));

  private ProtectionMutants() {}

  private static Told ofOldQuestions(Mutant mutant, String symptom) {
    return new Told(
        mutant,
        "judge.OldQuestionStoriesTest",
        "anEditedDetachKeepsWhatAnEarlierOneRefersTo",
        symptom);
  }
}
