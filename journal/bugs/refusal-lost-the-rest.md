# Refusing a sweep destroyed the tops that were not yet relinked

- **Found by** an independent tester (a model).
- **How it showed.** One commit dropped three folders of 4,001 objects under a limit of 10,000. After the first `relink`, the other 8,002 objects were reclaimed.
- **Cause.** The question lived only in the leader's memory, and was recounted every second. Once the rest was within the limit, it went.
- **Fix.** The question is a record in the log with its tops, and the gate keeps those out of every set until the commit is approved. A re-link withdraws one top. That also lets
  `sweep approve` work straight after an election, when the new leader used to know of no question. See [the design](../sweep-questions.md).
- **Not chosen.** A new window after each re-link still loses the rest if the operator is slow.
- **Tests.** In `SweepQuestionStoriesTest`: `aRefusalMayRelinkOneTopAfterAnother`, `anApprovalAfterARelinkTakesOnlyTheRest`, `aQuestionCanBeAnsweredAfterARestartWithNoCollectorUp`.
