# A node in a crash loop was never replaced

- **Found by** an independent tester (a model), by reading. The simulator confirmed it.
- **How it showed.** A store that ran for one second in ten still held its partitions after five and a half minutes, with a fourth store free.
- **Cause.** Only five minutes of silence, or of a hung disk, had a node replaced. Each start sends a heartbeat.
- **Fix.** `CrashLoops` follows each node's starts. Five minutes of starts that are under a minute apart count like five minutes of silence.
- **Not chosen.** Replacing every copy that has not caught up for five minutes. A large new copy takes longer than that.
- **Limit.** A new leader counts from its election. A node that starts every one to five minutes is not replaced, however briefly it runs.
- **Test.** `DrainStoriesTest.aHolderThatKeepsCrashingIsReplacedAlthoughEachStartIsHeard` failed before.
