# A finished edit on a full disk stopped every store

- **Found by** an independent tester (a model). It came with [the fix for returning stores](returning-store-filled-its-disk.md), and was in no release.
- **How it showed.** An edit of four lists of 999,000 references was prepared, uploads filled the disks, and the edit was finished. Every store waited for 64 MB with 47 MiB free. Nothing could be read or reclaimed, so space never came back.
- **Cause.** The ledger kept 8 bytes for each reference of an edited list, and a store waited for 16. Reading the code showed a second gap: the ledger counted the list as the edit leaves it, and a store as the edit finds it. So an edit that emptied a wide list had no room kept.
- **Fix.** Both take the figure from `ListEdits.mostDiskBytes`. The gateway tells the ledger the greater of the two widths.

| option | verdict |
| --- | --- |
| A store waits for 8 bytes | The new list and the old version's record of the gaps can take more together |
| A needed copy never waits | A write that finds no space stops the node |
| A new field for the earlier width | It could not be used during an upgrade. Understating `Premise.room` is safe, and changes no format |

- **Cost.** On a nearly full disk, an edit needs twice the room to be admitted. An edit that shrinks a nearly full list may be validated again when others add to it.
- **Test.** `ReplayRoomStoriesTest.theRoomKeptForAPreparedEditIsWhatAStoreWaitsFor` failed before with an edit that empties the list.
- **Wrong guess.** We expected the story to fail also for one dropped id under the same leader. It passed without the fix, and we did not find out why.

## After an election

For a prepared transaction that a new leader inherits, `DiskRoom.reserve` still kept 8 bytes for each reference that the lists may have. It takes the figure from `ListEdits` too.
`theRoomKeptForAnInheritedEditIsWhatAStoreWaitsFor` failed before.

**That fix caused a bug,** which another independent tester (a model) found. Each inherited transaction kept 16 to 64 MB, so 80 that added one id to empty lists refused every commit on a disk with 4 GiB free.
The record of a prepare now says how much room its lists need.
`inheritedEditsOfNarrowListsLeaveRoomForOtherCommits` failed before, at both versions.

Reading this also showed that a prepare itself was charged for the widest lists until its record was durable. It no longer is.

## Before an upgrade is finalized

At cluster version 4 the record cannot say that. At first all inherited transactions shared the room of the largest commit, so five edits of the widest lists needed more than was kept.
Each now counts as the widest until the new leader has asked a store (`InheritedLists`). That uses `TryEdits` with an empty edit, which 0.3.0 answers too.

- **Option.** Limiting the widths that may be prepared at once would miss what a leader of 0.3.0 has admitted.
- **Cost.** On a disk with less than 16 MB for each such edit, commits are refused after an election until a store of each list has answered. If a list's body was lost after the prepare, none answers, and that lasts until the transaction ends.
- **Tests.** `DiskRoomTest.soItIsIfTheirWidthsCouldNotBeLogged` failed before. Both stories of inherited edits run at both versions.
