# Commands and the page gave advice that failed

**Found by** an independent tester (a model), who followed the runbook and the page on a real cluster.

| how it showed | cause | fix and test |
| --- | --- | --- |
| Where bodies hold ids, `explain` advised `relink`, and `undo` advised `--links-only`. Both are refused there | Only the page had learnt to ask the status | They ask too. `AdviceTest` |
| `resume` said that orphans "go now", and a hold kept them | The same | It names the holds. `AdviceTest` |
| The page's Undo said "already back" of a folder that was in the trash again | It took a plan that writes nothing for one with nothing to do | It names what later commits deleted. `OutcomePageTest.whatWasDeletedAgainIsNotCalledBack` |
| `rotate` passed over a drained, dead store, and then failed because it was down | The restart and the wait each had a rule of their own | The wait leaves it out too. `RepeatedMaintenanceTest` |
| The manual said to rotate once a lost machine has left the status. With three stores it never leaves | A node leaves only when its copies have moved | The manual says to add a node first |
