# Emptied wide lists killed a standby's store at every start

- **Found by** an independent tester (a model). 0.5.0 has it too.
- **How it showed.** A primary and its standby had 256 MiB each. A hundred lists of 500,000 references were emptied within one step of the backup. The standby's store ended in `OutOfMemoryError`, and again at each start. `promote` exited 0, since the ledger had the commits, and the database answered no read.
- **Cause.** A replayed record carries only new versions, and was weighed by them. The store reads each list that it replaces, and keeps it as an old version. It did all that in one step, which was charged only for the pages of headers.

## Fix

Only a store knows what a record replaces, so the store bounds it.
`ReplayedPieces` cuts a share into pieces that replace at most 131,072 references, or one list. Each is charged like the worst edit of those lists, and waits for memory, disk and saves like any share.

All pieces but the last leave the copy's position where it was, and are written ahead of it, as the parts of a large commit are. So no snapshot shows half a record, and no peer copies one.
After a crash the record comes again, and an object whose version is the record's TID is passed over. No format changes, so a standby that is stuck comes back when its stores run this release.

| option | why not |
| --- | --- |
| The follower cuts records by what they replace | The backup has only new versions, so it would have to ask the stores about every object. A record that is in the log already would still kill them |
| Only charge the share | It would wait for more memory than the node has, and then take it |
| `applyInParts`, as the index does | It stores the rest of the share in a new kind of row, and holds the loop and all its memory throughout |
| Put the copy at the TID just before the record | Tried first, so that a forced recovery would see the copy as ahead. But a feed takes a position that is no record's for another history, and the copy was given up after a crash. `UnsavedTest` caught it |
| `promote` waits for the stores | The promotion was right, and it must work while a store is down. It would not have brought this one back |

- **Cost.** A standby's store looks up each replayed header twice more, and the width of each wide list. A record in several pieces counts its own size as unsaved for each.
- **Not tried.** A store that loses power between two pieces, followed by a forced recovery of the standby's ledger to just before that record, would keep the pieces. The follower would then write those objects again, but a promotion before that would show them.
- **Tests.** Both of `ReplayedPiecesTest`, and `UnsavedTest.aShareInPiecesWaitsForSavesAndGoesOnAfterACrash`, failed first.
