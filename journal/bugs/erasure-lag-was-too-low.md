# The erasure lag was too low after a longer window, and near faults

**Found by** independent testers (models), on real processes: 0 s while every member's log held a body that had been reclaimed 35 s before, and too low in 38 of 239 looks near faults.
We then read each source of the figure for anything that could err downward.

| case | cause | fix | shown |
| --- | --- | --- | --- |
| The window is made longer | The leader added the *present* window to the age of a member's oldest body | Each member remembers when the floor passed each TID (`HeldBodies`), and reports when its oldest body can first have died | 0 for 40 s |
| A store or member is cut off, and goes on running | It seemed down, and a node that was down added no lag | A silent node stays where it last was, for the five minutes until it is taken for dead. The purge lag does the same | 0 for 200 s |
| A member takes a peer's state | It called its files clean up to that state, although the copy brings bodies, and its own log is set aside until it is proven | The copy's first body counts, and a member that is not proven never advances | Read only. The simulator sets no files aside |
| The log is held for long | Its age came from the sample *after* the position, which may be a sixteenth younger | The floor's history errs early | Read only. Its test passed before |

## Silent nodes

The leader cannot tell a node that is cut off from one that has stopped.

| option | verdict |
| --- | --- |
| Add no lag, as [before](lags-low-after-a-restart.md) | It flatters whenever the node runs |
| Count it until it returns | One dead member would make the status say "NOT being kept" for good, and hide every other lag |
| Count only nodes whose connections time out, and not those that refuse them | A machine without power also times out, so this has the same fault |
| Count it for five minutes | Chosen. The cluster gives a node up then anyway, and erasure alerts only above five minutes |

**Costs.** A store that is down for over three minutes now also raises `WinnowLagging`, beside `WinnowNodeDown`. One that was drained first does not.
A new leader gives every silent node the place of the slowest, so two failures around an election can count for longer than five minutes.
A node that is cut off for longer than that counts as down, which the guarantees say. `aStoreThatRunsCountsHoweverLongItIsCutOff` is expected to fail.

**The floor's history** is saved from cluster version 6 on. Before that, a member that has restarted dates its old bodies by when they were written, which is too early by up to a window.

**A wrong guess.** We first moved a member's report forward by its age, as is done for stores. A stalled member then read 19,998 ms for 20,000. Only a report of "nothing is due" is moved now.

**Tests.** `HiddenErasureStoriesTest`. Four tests said that a store which is down adds no lag. Three now say so after five minutes, and the fourth looks at the log's cut itself.
