# Edits of many wide lists stalled other commits

**Found by** running an independent tester's (a model's) script with [ten times its callers](../admitting-calls.md). 9,000 clients each keep dropping a document from two of 40 lists of a million references. A bystander's small commit waited up to 34 s on a very crowded machine, and the stores fell over 15 s behind the log.

**Causes.** There were two.

1. Three such lists fit in a store's memory. So every copy loaded and indexed a whole list for nearly every edit, which was 89% of a store's samples. One copy tries an edit, in its turns, but all three must apply it. So trials let in more than the stores could apply.
2. At a gateway, a commit waits for a turn of memory, in order of arrival. An edit keeps its turn while it waits for its trial. The bystander stood behind thousands of those, even when a read from the same stores took under 2 s.

The profiles of a ledger member and a gateway showed no work that grows with a list. Collectors see only the ids that an edit names.

**Fix.**

- A store scans the stored list for the ids that it needs, and keeps only their places and their neighbours (`ListExcerpt`). It loads a list whole after 16 scans in a row.
- A scan also finds the ids of the other edits in the same pull of the log, and of the trials that are waiting. So the further behind a store is, the less an edit costs it.
- At a gateway, commits whose edits search a list have a queue of their own.

**Figures.** Four crowded cores, for 90 s, with old and new in turn. The old code did not reach 30 s that day. A client's later edit may drop what it has dropped before, and then counts without changing a list.

| | before | after |
| --- | --- | --- |
| Edits acknowledged | 5,960, 4,736, 5,148 | 73,467, 61,343, 64,127 |
| The bystander's longest wait, s | 8, 8, 9 | 2, 2, 2 |
| Its commits | 101, 130, 85 | 735, 714, 711 |
| A store's CPU for each edit, ms | 14, 17, 16 | 0.9, 1.1, 1.1 |

Each step had one run of 60 s, on top of those before it:

| | edits | longest wait, s |
| --- | --- | --- |
| Before | 3,055 | 13 |
| Scans, which the edits of a pull share | 10,512 | 9 |
| Trials share them too, and numbers are decoded in bulk | 31,397 | 9 |

**A wrong guess.** We took the wait for the stores' lag. Ten times the edits left it at 9 s, and only timing other calls beside the bystander led to the gateway.

| option | verdict |
| --- | --- |
| An index of each list on disk | Not built. It is the only way to a cost that follows the edit. By estimate it takes three times the list's space and a new kind of row, and a cold list would still read up to 2,048 rows of edits |
| A larger cache | It moves the limit |
| The ledger admits edits by their lists' width | Not needed, once a backlog makes edits cheaper |

**What it costs.** A busy list is scanned 16 times before it is loaded. The third queue may take a 24th of a gateway's heap. Edits that search narrow lists share it with those of wide ones.

**Still open.** A lone edit of a cold list reads all of it. In these runs all of a store's CPU came to 10 ms for each list that it read, where it was 41 ms. `droppingFromAWideListLoadsNoList` is still expected to fail, and `store_lists_loaded` counts scans too.

**Tests.** In `UnboundedCostStoriesTest`, `aStoreThatIsBehindReadsEachListOnceForAllItsEdits` counted 12 loads before and 2 now, and `editsThatWaitForTheStoresHoldUpNoOtherCommitAtTheGateway` waited 4.9 s before. `ListIndexTest` compares excerpts with whole lists.
