# `preview --by` was always INCOMPLETE for a busy token

**Found by** an independent tester (a model), with one drop among 10,560 saves, in the fix of [trash-hid-what-waits](trash-hid-what-waits.md). No release had it.

**Cause.** To find unlinked uploads, the search had begun to collect all of the token's commits, and it stops at 10,000.

**Fix.** If those are too many, it starts from the other side: it lists the period's trash, and asks the ledger who made each commit. That is a whole answer if the trash fits one page.

| option | verdict |
| --- | --- |
| Look only at drops again | It calls a list complete that lacks the uploads |
| Go through every page of the trash | Each page of the search would read the whole trash |
| **One page, and only when the token's commits are too many** | Chosen. With a large trash as well, the list is still marked incomplete |

**Test.** `PreviewsTest.aSearchByABusyNameIsCompleteIfTheTrashFitsAPage`.
