# Tests that failed on a crowded machine

Three tests each failed once in a whole run. Running them again on starved cores had shown nothing. Freezing the test's JVM at random for 1 to 4 s did,
and so did an election at a chosen line. In each case the test was wrong.

| test | what it assumed | how it was shown | what it does now |
| --- | --- | --- | --- |
| `ReplicationTest.pipelinedAppends…` | No election, which drops unacknowledged appends | 2 of 2 runs with freezes failed; none of 2 since | Gives a new leader the rest. A hole or a repeat still fails |
| `ForcedRecoveryTest.aMemberThatReturnsWithTheLostCommits…` | Every member answers the first poll | 2 of 16 runs with freezes failed | Runs the command again, as its message says |
| the same, and all that cut the log | A cut leaves one file. But each term starts a file, and so does an age of 10 s | Two elections after the last commit, or one and a wait of 11 s | Counts only the files that begin at or before the cut |
| `PrepareTest.withKeptLocks…` | 24 writers pass one lock within the 4 s that each may wait | The refusal in the run's output | Queues again after a refusal, which must have taken 4 s. It allows one further round for each election |

The output of the `ForcedRecoveryTest` run was lost, so which of the two causes it met is not known.

## The same kind, found by reading

- The Python tests shared a window of 5 s, and `ContinuousBackupTest` had one of 2 s. A stall would cost them a snapshot, an unlinked upload or a stretch of the backup. Where that matters, the window is now long until the test wants something reclaimed.
- A client repeats a call after 2 s. The repeat of a prepare with a short lease gets `EXPIRED`, and a test that counts calls sees one more.
- A preview is incomplete if the judge is over 1.5 s behind.

## On a slower machine

CI failed on two tests that had always passed here. Both showed faults of the system: [a relink's lost reason](bugs/repeated-relink-lost-its-reason.md) and [an unnamed stop of reclaiming](bugs/mixed-collectors-stopped-unnamed.md).
Four clusters on eight cores showed the first at once. The second showed only in a record of the status, taken each second during runs that passed.

| test | what it assumed | what it does now |
| --- | --- | --- |
| `DiskTroubleTest`, the two handovers | The slow disk lasts. But strace slowed one file, and the log starts another after 10 s or in a new term. In the failed run the fault ended 12 commits into 40 | Slows every file that the log can start, and goes on if a slow member wins a chance election. The delay and the 40 commits are as before |
| `OperatorCommandsTest`, three previews | The judge is under 1.5 s behind | Waits for a complete preview |
| JSON calls on the shared cluster | No election meets the call | Repeats a call that has no verdict, as `PrepareTest` did |

Only the last 5,000 characters of that CI's log could be read, and they lacked one failure's message. So the run now ends with each failure's message and first frames, and a wait that times out adds the status of every open cluster.

## A second reading of the checks that the judge had changed

By a model that had not written them.

| check | finding |
| --- | --- |
| chaos: a lease whose answer was lost | As strict as a client can be: the first attempt may be the only one that arrived |
| chaos: preview rows | A row with no top or several could have any count. It is now bounded by what its commit cut off. An old `judgedTid` excused any row; a complete preview must now cover every acknowledged commit |
| chaos: explain | `REACHABLE` passed with any path that claimed to be cut short. The history must now have a path from the root |
| `ForgottenPathStoriesTest` | The judge was done before the path was taken apart. The stories now also hold it back, and check the question's commit and size |
| `RebuildStoriesTest` | It tried the supports of two objects. It now tries all 341, and shows that a lost support is seen |
| `DamageStoriesTest` | As strict as before |
