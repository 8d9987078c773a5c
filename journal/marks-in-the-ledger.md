# The ledger keeps what each commit orphaned

**The problem.** A build starts at the floor, so it knew no commit for older garbage. It guessed from each question's tops and count. Three rounds of rules made [the guess](lasting-questions.md) better, and each left a case.
The missing fact was already in the log: every verdict lists its orphans.

| option | built | result |
| --- | --- | --- |
| More rules about tops and counts | before | An object that has left the tops belongs to nobody, and counts agree by chance |
| The review adds each edited orphan as a top | no | It loses the race with a lost index, and does nothing for small detaches |
| Each question holds its members in the ledger's state | no | They would be in every member's heap, and in every copy of the terms |
| Members write the verdicts to their tables, and only a build reads them | yes | No race, and nothing stays in memory past the next save |

## How it works

`MarkHistory` does not follow what is linked again. An object that is garbage at the base belongs to the last commit that orphaned it, so `FormerMarks` reads from the newest commit down, and each takes what is left.
A replay replaces the older index's entries, since it may see other moves. Former parents come from `DropHistory`.

The ledger cannot tell when a commit's last orphan has gone, since it has no index by id. `DetachCensus` tells it every 10 s. Expiry by age was rejected: an orphan that outlived its entry would fall to an older one.

Sometimes a mark cannot say all. The objects then become tops of the question, which the gate keeps whatever their marks are, so they need both approvals. That is done for:

- a question that was asked inside a move, whose orphans a replay gives to the cut;
- a question that gives up its marks because some commits were never judged.

## In an upgrade

The history begins at cluster version 5, and a gap would give an object to an older commit. So in 0.4.0 it told nothing until `OlderMarks` had copied the index's earlier marks into it, or a replay had judged them again. Now it [does without them](dropping-cluster-version-4.md#old-questions).
A question from before that [keeps every orphan that could be its own](bugs/another-approval-takes-edited-trash.md#questions-from-before-cluster-version-5) once the index is rebuilt.

Making the unknown garbage a question's tops was tried first. An independent tester (a model) showed that an edit which keeps the count hid the loss, and that an undone question then held unrelated garbage for good.

## What it costs

None of this was timed.

- Each member writes a row for each commit that detaches something, and later removes it. Ids take from a quarter of a byte to about ten bytes each.
- While commits fall due, each partition gets one more call every 10 s.
- A build may wait for the leader's next save, which is up to a second.

## More detaches than one verdict holds

**The problem.** In 0.4.0 one verdict held all of a build's marks. So beside the questions, only the newest 64 large detaches kept their commits, and small ones up to 100,000 objects or 16,384 tops. With over 16 partitions there were fewer tops: 256 with 1,024.
The others counted as one made-up commit. `BlameStoriesTest` showed it with an expected failure.

| fix | built | result |
| --- | --- | --- |
| Put the sizes in the pieces, so that the verdict need not hold them | no | Adopting them would mark millions of rows in one step |
| Further verdicts after the first | no | The judge and the sweeps would begin while some garbage has no mark, and so counts as living |
| A new record that marks some detaches, and skips marked rows | no | It was the plan. But a second owner may see other terms, and so would have to learn what the first has marked. Large detaches would need a second kind of piece |
| Verdicts before it that judge no commit | yes | No new record, and the ledger asks about their sizes as about any |

The last was first rejected by a wrong guess: that a late verdict from a deposed owner would drop the new owner's pieces. Each verdict names the one before, so only one owner's chain counts at all.
What remained was an owner whose chain does not count. The ledger now refuses its `Rebuilt` while nothing is judged, and the build begins again.

`FormerMarks` fills the last verdict as before, and keeps only sets of ids for the `Overflow`. That reads the history a second time, and logs a batch at a time. A failed call repeats only its batch.
A build without overflow logs the same records as before.

The last verdict cannot name all those commits, so the history stays as it is through the newest of them. It does name the few there whose orphans went to another commit. Their entries would otherwise take those orphans back in the next build, perhaps from a question.

`OverflowStoriesTest` lowers `verdictGroups` to three. The seeds leave it alone, so they have no overflow. With room for one detach, set by hand, 380 seeds with rebuilds were clean and logged 298 batches. The stories of questions and protections passed that way too. Nothing was timed, and no run had more than about 2,000 tops.

### Before finalizing

A build then still counts the overflow as one made-up commit, which needs no approval, as 0.4.0 does. `explain` says that it does not know the commit, and `undo` still works: see `OverflowStoriesTest.beforeFinalizingTheOldestIsBlamedOnNobodyAndCanStillBeUndone`.
We found no fix that is safe. None of these was built.

| option | why not |
| --- | --- |
| Log the chain of verdicts anyway | A collector of 0.4.0 that takes over the build would end it with no marks, and a ledger of 0.4.0 would accept that |
| One verdict with no bound | It marks millions of rows in one step, so a small collector would run out of heap at each replay |
| The build waits for finalizing | The cluster has no index meanwhile, and is never healthy, which the next step of a rolling upgrade waits for |

## What is left

- An owner that is lost between two of those verdicts costs the whole build. Names that are derived from each batch's content would let its successor go on.
- If commits left the window unjudged, any of them may have linked an older orphan and detached it again. Only standing questions then keep their orphans.
- Copied marks do not say whether their commit lay inside a move.
