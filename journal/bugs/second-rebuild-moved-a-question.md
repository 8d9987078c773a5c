# A second rebuild gave a question's orphans to a made-up commit

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** In a pause, a document with a parent pointer was deleted, and then its folder of 1,200 was detached. After two rebuilds the detach's question said "1 objects", and its approval reclaimed 1,200.
- **Cause.** `OldGarbage` lets the newest question take first. The first build's made-up commit is newer than the detach, but its orphan is older, and refers to the folder.
- **Fix.** A standing question that lacks orphans walks again, through those of the questions that have too many. It takes back what it reaches, if that is exactly the number that it lacks. Otherwise the [cautious rule](../lasting-questions.md) for edited trash applies.

| option | built | result |
| --- | --- | --- |
| Let made-up commits take last | no | The ledger does not know which they are. That needs a new field, which older questions lack |
| Stop each walk at other questions' tops | no | It misses a reference to a sibling, below the top |
| Mark again in another order | no | Each try walks the whole database |
| Take back by the ledger's counts | yes | No format changes |

- **What it costs.** The second walk takes a round trip for each level of the detach, so a long chain slows such a build. That was not timed. A build in which no question has too many does not walk.
- **Test.** `LastingQuestionStoriesTest.olderGarbageThatRefersIntoADetachDoesNotTakeItInLaterRebuilds`, with a pointer to the parent and with one to a sibling. Both failed before.
- **What is left.** If the trash was also edited, the counts need not fit, and [a question's count can still be wrong](another-approval-takes-edited-trash.md).

The taking back has since been [replaced by a rule that needs no counts](another-approval-takes-edited-trash.md#questions-from-before-cluster-version-5). The test is unchanged.
