# One edit inside a detached folder took its top out of `preview`

- **Found by** an independent tester (a model), whose record checker followed the runbook after accidents. It takes seven objects and no fault.
- **How it showed.** The preview was complete and counted every orphan, but had no row for a folder that the accident cut off. An operator who relinked every row of that commit lost the folder.

| case | cause | fix |
| --- | --- | --- |
| A commit drops two folders. A document in one links to the other, and is then deleted | A count took in every candidate with an older drop than its own top's | If the top's former parent is detached and the candidate's is reachable, the candidate keeps its row |
| Objects point to their parents, and a document moves out of the detached top | The pointer's drop replaced the top's last drop | A row also keeps its *cut*: the drop that took its first hint. It is used when the last drops give no answer |

A cut is forgotten when an older object links the row again, or a sweep finds it a support. A link that the row returns in the same commit does not count, since it may be the pointer of a child that moves in.

- **Rejected, by reasoning.** Keeping the cut in place of the last drop: the sweep limit's counts rely on the last one. Telling a pointer from a real link by the pair of references: a parent and its child look the same from both ends.
- **What remains.** After two or more such edits the row names the top and its former parent, and no commit, since a forgotten drop may have come from outside. A folder that is cut and pasted in two commits, detached and edited, all before a sweep has looked at it, names the parent before the paste. An index that is built again knows no cuts.
- **What it costs.** About three bytes in the row of a detached top. Index format 4 gains two flags.
- **Tests.** `EditedDetachStoriesTest`, whose five stories all failed before. `ExplainTest`'s old move, which expected "not known" for this shape, now expects the true cut.
