# A question outlasts the index that asked it

**The problem.** The ledger had each question and its tops, but let any index overwrite them. A rebuilt index knows less, and so [ended questions](bugs/rebuild-ended-questions.md).

| option | built | result |
| --- | --- | --- |
| The ledger keeps every orphan's id | no | Over 500 million ids by default, in each member's state |
| A question holds the floor, so that a build replays its commit | no | All other reclaiming and erasure would wait for the operator |
| Carry the old index's marks over | no | Most builds follow a lost or wrong index |
| The ledger keeps the pins, and a replay repeats them | no | A new format, and a large commit is judged without looking for pins |
| The ledger's tops stand until a row shows that they were reachable again | yes | No format changes |

## The rules

1. A top is withdrawn only if it is reclaimed, has no mark, or has the mark of a later commit. The gate keeps the others out of every set, whatever their marks are, and the question keeps its versions.
2. A replay pins no folder across an asked commit.
3. Old garbage goes to the questions whose tops reach it, newest first. An orphan can refer to what a later commit detached, but only an edit of the trash makes the reverse. A made-up commit is newer than its orphans, so a question [takes back](bugs/second-rebuild-moved-a-question.md) what it reaches from those with too many, if that makes its count exact.
4. The ledger's counts show such edits. If one question lacks orphans, every other whose own count is off gives up its marks to the made-up commit, and keeps just its tops. If exactly the lacking number is left over, those are its own.
5. A question from before the build's base does not shrink when its tops are back, since its rest may be marked as any other old garbage.

## What it costs

- By rule 5, what is left of such a detach after an undo needs approval, however small it is.
- After rule 4, one detach can need two approvals: its own, and the made-up commit's.
- While a question is older than the index, each partition fetches the terms once a second.

## What is left

An object that a later commit dropped from a waiting subtree hangs from none of its tops, so it [went with another approval](bugs/another-approval-takes-edited-trash.md).
The first option was then built after all, [on the members' disks](marks-in-the-ledger.md). For questions from before cluster version 5, [one rule](bugs/another-approval-takes-edited-trash.md#questions-from-before-cluster-version-5) has replaced rule 4 and the taking back in rule 3.
