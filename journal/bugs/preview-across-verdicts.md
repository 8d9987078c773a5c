# A preview read marks of different times

**How we knew.** With a rebuild ordered before three faults in ten, two of about 2,000 seeds had a complete preview that counted too many: 108 for 98, and 33 for 24. Their commit was not kept.

## Those seeds were very probably the oracle's fault

14,000 such seeds of `43b378f0` showed no wrong preview. So the hunt went back to the parent of `3b20fa86`, when that mix was first run. There one of 3,000 seeds, 178, counted 36 for 35.
The same run passes with only the oracle's change of `56b11efd`: an Execute was in the log, but not every ledger member had applied it, and the preview rightly still counted its objects.

My wrong guesses were sets that a build meets half folded or half purged, and pieces that are logged twice. Reading the code cleared both.

## Three real bugs that the reading found

`CountedOnceStoriesTest` failed on each. No seed had shown one.

| between two of its reads | the answer was |
| --- | --- |
| a preview has the walk's running count, and then the verdict comes | 9,004 for 4,503, though called incomplete |
| the same, for the status and `winnow_detached_objects` | 13,503 for 9,002 |
| the asking copy is frozen, and a whole rebuild passes | complete, and 0 for 4,501. The gateway saw no build before or after, and the new index had not been judged that far |

The cause is one: a question named only a position, and took whatever marks the partition had by then. It now also names the last commit that the asker knows to be judged, and the one being walked.
Later commits are left out, and among the earlier ones marks only ever go. An index that was built after the asker's position refuses, as it already did for the sweep limit's questions.

Asking again until all partitions agree would never end under load.

Seeds had previews only after their faults had stopped. Every eighth seed now has them throughout, with many rebuilds. The seed's number chooses that, so all other seeds draw what they drew before.
