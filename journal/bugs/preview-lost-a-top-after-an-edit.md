# An edit inside a detached folder took its top out of `preview`

- **Found by** an independent tester (a model), whose record checker followed the runbook after accidents. It takes seven objects and no fault.
- **How it showed.** The preview was complete and counted every orphan, but had no row for a folder that the accident cut off. An operator who relinked every row of that commit lost the folder.

| case | cause | fix |
| --- | --- | --- |
| A commit drops two folders. A document in one links to the other, and is then deleted | A count took in every candidate with an older drop than its own top's | A candidate keeps its row if its former parent is reachable, and its drop is no older than the detach above that top |
| Objects point to their parents, and a document leaves the detached top | The pointer's drop replaced the top's last drop, and could even be offered as its former parent | A row marks a drop as a child's if both let go in one commit and the hints do not take that referrer for the way up. It then keeps the drop before, and only that is blamed |

A child may have been what kept the folder reachable. So the commit is given as not known, unless the child stayed inside and no drop was forgotten.

A second tester (a model) wrote a fuzzer of small trees, with an accident and up to three edits inside it. Of its 500 histories, on real processes:

| version | a top had no row, and would be lost | a row gave wrong advice |
| --- | --- | --- |
| before | 40 | 4 |
| **first attempt:** keep the drop that took the first hint, and use it when the last drops give no answer | 11 | 14 |
| **built:** mark children's drops | 21 | 2 |

- **Why the first attempt went.** Losing a first hint need not detach anything. It advised relinking under a parent that had let go on purpose, which would publish a withdrawn document again. It also missed children that left for a live folder. The oracle had been made to accept any past drop for an unknown commit; it now demands that only children left later.
- **Rejected, by reasoning.** Taking every drop after the first hint's for a child's: an image that three pages share would name the wrong page. Remembering the last referent that a row dropped: it covers one cut at a time.
- **Closed later** by [the marks](../answers-from-the-marks.md), which keep each top and its former parents. Until then: if a document is cut in one commit and drops its pointer in a later one, that drop looks like a parent's. The top's former parent is then not known, and its objects are counted in a row with no advice. Most of the 21 are such.
  A third tester (a model) found that a document which moves into the top and out again does the same, since it has become the hint: of 90 tops, 11 lost their former parent after three moves, and 37 after four. No row named a wrong parent.
  Taking a hint that is newer than the drop for a child was not tried. By reasoning it would name the old parent of a folder that is cut, pasted and then deleted.
  A whole fix needs all drops of a window. An index that is built again knows none.
- **What it costs.** A few bytes in a row that a child has left. Index format 4 gains two flags. A preview walks up once more for a top that meets an older candidate.
- **Tests.** `EditedDetachStoriesTest`. Five stories failed before any fix, and four more on the first attempt. `aCutAndALaterPasteInsideLeaveTheRowOfTheTop` and `aDocumentThatMovesIntoTheTopAndOutAgainLeavesItsRow` were expected to fail until the marks came.
