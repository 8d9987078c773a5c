package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.drop;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules by which a question outlasts rebuilds. */
final class ProtectionMutants {
  private static final String FORMER = "audit/FormerMarks";
  private static final String QUESTIONS = "judge.LastingQuestionStoriesTest";

  static final List<Told> TOLD =
      List.of(
          new Told(
              new Mutant("former_marks", drop(FORMER, "read(build.base(), 1, this::take);")),
              QUESTIONS,
              "norDoTheyBesideAnotherQuestion",
              "30L"));

  private ProtectionMutants() {}
}
