# Undoing the newest commit first refused the older one

- **Found by** an independent tester (a model).
- **How it showed.** Two commits each dropped a child of one folder. After the undo of the second, that of the first was a conflict. Where bodies hold ids, there is no other undo.
- **Cause.** An undo compared versions, and the first undo is a later write. The check of what it would detach did the same for objects that the commit had created.
- **Fix.** The store compares the body and the list with those that the commit left, byte for byte. The earlier list is put together from the newest, so it needs none of the versions between.
- **A hole that the fix would have opened.** Versions also stopped a late copy of an undo. After an undo and the same delete again, the content is the same. So a write after the call's ticket is a conflict, whatever it holds.
- **It was still open for a call with no ticket,** as an independent tester (a model) showed. Each repeat got a new ticket from its gateway, and took back the second delete. Such a call may have been sent at any time, so now any write since the commit is in its way, as in 0.4.0. `norDoesARepeatThatHasNoTicket` failed first.

| option | why not |
| --- | --- |
| Keep a hash of the next version in each old row | Every edit of a wide list would have to read the whole list |
| An undo notes in the object's header which version it restored | A new format for every header, and an application's own undo would not count |
| Compare checksums | They have 32 bits, and a wrong match overwrites a later edit |

**Wide lists.** An old list shares references with the next version, which the first undo replaced, and which is pruned one window later even in a pause. After that, only the list's length and its own references can be compared. That is accepted where bodies hold ids, since the body decides the list there. Elsewhere it is a conflict, and an undo of links works.

**Left.** If a commit that dropped nothing came between, the older undo must follow within that commit's window, since the version to compare with goes then. That and the wide list each have a test that is expected to fail.

**Tests.** `NewestFirstStoriesTest`, and `RescueHistoriesTest`, in which all 24 histories that undo newest first failed before. Three of those failed even with this fix, because a pause kept no versions for a delete that had orphaned nothing. The pruning floor keeps them.
