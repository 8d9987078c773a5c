# A reading of checks that were changed after they failed

By a model that had written none of the changes. A verdict rests on reading alone, unless it names a run.

| check | verdict | why |
| --- | --- | --- |
| chaos: `EXPIRED` after a prepare whose answer was lost | The old check was wrong | That prepare has a lease. The bound is the earliest moment at which it can end |
| chaos: a path that is cut short | The old check was wrong | The API allows it. Each step that is given is checked, and the history must have a path from the root |
| chaos: a row counts later deletions | The old check was wrong | The manual keeps them in the row. Below a relinked orphan, only what the root has not reached since counts |
| chaos: slack in a preview's upper bound | Needed | A record cannot place a commit during the call, or a sweep between two statuses |
| A small orphan waits for a long chain of its commit | The old behaviour was wrong | None of a commit's orphans may go past the limit, so its size must be known first |
| The gate refuses no set for its size | The old rule does not fit | Each commit counts alone, and one set can hold many. The cost is real: the gate is no second guard against a collector that never asks |
| A search reads 4.6 rows a member, not 2.6 | The price of exact sizes | Each live referent needs a support before the verdict. A run read 4.54 |
| Python's tests have a window of 600 s | Sound | Those that are about the window set their own |
| Python: an upload outlasts the window | **Was looser; restored** | It waited for one window, so a keep-alive that ran once would pass. It waits for two again |
| Python: a silent gateway gets no further calls | **Was looser; tightened** | It allowed any repeat. Now only one after the attempt's timeout |
| `PrepareTest` queues again | The old test was wrong | A wait of 4 s is rightly refused. The test checks that length, and counts the rounds |
| `ExplainTest` takes two answers | The old test was wrong | It fixed which end of an overflowing set is forgotten, which nothing promises. One member must still be forgotten, and none may get a wrong commit |
| The demo counts space from its peak | The old check was wrong | The editors' new data hid the fall. At 50 commits of 1.5 KB a second, their garbage cannot stand in for 19 MB of photos |
| `asked.objects()` in `OldGarbage` | Now has a mutant | `rest_counts_as_asked`, which a story catches |
| `aWriteWhileItCatchesUp…` repeats its first detach | Sound | It repeats only its set-up, in virtual time, and then asserts it. It catches the new mutant `unknown_backlog_keeps_headers` |
| `aBaseIsDoneWithoutAnAssistantThatHangs` waits 2 minutes | Sound | The assistant hangs for the whole test, so no wait lets the bug pass. The 5 s of patience are not checked |

## Tests that failed once

The first failures' output is lost, so these are causes that give such a failure, and not proven to be theirs.

| test | trial | change |
| --- | --- | --- |
| `aLeaderWithASlowDiskHandsOver` | It passed 6 of 6 runs on one core beside five busy loops. With every member's fsync slow it fails, as the design says | Its members' folders are in memory, where there is room |
| `anUploadOutlastsTheWindowHoweverSlowItsSourceIs` | With its JVM frozen for 6 s at a time, it fails with `RECLAIMED`. No client outlasts that under a window of 3 s | It begins again only after that error and a measured stall of over three quarters of the window |
| `CarriedStatesTest` | Not run. A command gives the ledger 5 s to answer at its start | None |
| `ReleaseTest`'s fleet run | Not run. `tools/fleet-run` waits for health without a limit, so any node that fails to start looks like this | None |
