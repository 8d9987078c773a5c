# A node in a crash loop was never replaced

- **Found by** an independent tester (a model), by reading. The simulator confirmed it.
- **How it showed.** A store that ran for one second in ten still held its partitions after five and a half minutes, with a fourth store free.
- **Cause.** Only five minutes of silence, or of a hung disk, had a node replaced. Each start sends a heartbeat.
- **Fix.** `CrashLoops` follows each node's starts. Five minutes of starts that each run for under a minute count like five minutes of silence.
- **Not chosen.** Replacing every copy that has not caught up for five minutes. A large new copy takes longer than that.
- **Limit.** A new leader counts from its election.
- **The first fix fell short.** It went by the time between starts, and so missed a node that ran briefly every one to five minutes. `oneThatStartsEveryTwoMinutesIsReplacedIfItRunsOnlyBriefly` failed with it.
- **Test.** `DrainStoriesTest.aHolderThatKeepsCrashingIsReplacedAlthoughEachStartIsHeard` failed before.
- **The second fix went too far,** as another independent tester (a model) found. A restart and an absence of four minutes had partitions copied without need. A loop now takes four starts (`aRestartAndAnAbsenceOfUnderFiveMinutesAreNoLoop`).
