# Two waiting detaches that shared a subtree misled the status and the dialogs

- **Found by** an independent tester (a model), on the page. Both faults were then shown in the simulator.
- **How it showed.** Two folders of 101 objects shared a subtree of 301, and each was detached past the limit. After one approval, the status said that the promise was not being kept, and named an index partition as late.
  Approve said 402 objects where 101 went, and then 101 where 402 went. In between, the shared 301 were listed as due "now".

## The status

**The wrong guess** was that the shared subtree stayed in the queue. It does not: a sweep gives it a support in the other folder. One waiting detach is enough, since the reclaim lag counted the wait for an answer.
That [was on purpose](question-held-the-cursor.md), but the guarantees say that such a detach suspends the promise. The lag also hid any real lateness that was younger than the question.

**Fix.** `OldestCandidate` sets aside the candidates of a commit whose question stands. They count from the last time that the ledger confirmed the question, so the lag still grows if the collectors die or cannot ask.

| option | built | result |
| --- | --- | --- |
| Keep the lag, and judge the promise by a second figure | no | It needs a field from the heartbeat to the alert rules, and leaves two lags to explain |
| Raise each waiting candidate's due TID every second | no | Its list would be read again every second, with up to a million tops |
| Set those lists aside, and read them again at the answer | yes | The lag stays under 4 s while questions stand. But after an approval it leapt to the whole wait (16 s and 31 s), since a release counts from its set's oldest top |
| Also date the set from the answer, but no later than the sweep's horizon | yes | No change. The horizon is the last due commit, which in a quiet database is the detach itself |
| The same without that bound | yes | No leap |

After a restart, a collector counts from the window's end until a sweep has met the question again. So does one that is paused before that. Both err upward.
The oracle's lower bound on the lag now begins, for each orphan, when the last question stopped keeping it (`Awaited`). It is unchanged for all others.

The erasure lag then began to count the versions that a question keeps for an undo, which brought the same verdict back. A story noticed, since it refused any line about lateness.
That lag is true, and stays. The verdict leaves it out while a store says that it keeps versions, and is "suspended" then. [Other late erasure](kept-versions-hid-late-erasure.md) still counts.

## The counts

**Cause.** An object counts under the last commit that orphaned it, but goes when nothing that waits reaches it. No count for each commit can say that, because it depends on the order of the answers.

**Fix.** The call `plan-approval` walks down from the commit's orphans, up from those to the orphans of other questions, and down again. The page's Approve and `sweep approve --dry-run` show its answer.
The walk that dates a preview's row, and the one of `explain`, now also name the question that keeps it.

| option | built | result |
| --- | --- | --- |
| Walk down from every question | no | One huge question would leave no time for a small one's plan, and the cost would grow with the questions |
| Keep counts of the references between marks | no | Every commit would pay, and counts of references do not give counts of objects |
| Walk only around the one commit | yes | Exact in all stories, including random tangles approved in random order |

**Left.** After 5 s or 2 million rows the plan gives a range that holds the truth. Its speed on a large detach was not measured. Resume's count may be too high by what a question keeps, and says so.

**Tests.** `SharedWaitStoriesTest`, whose three cases on the lag failed first, and `RescuePageTest`.
