# After a takeover, a refused read was taken for "no such version"

- **Found by** an independent tester (a model). On a promoted standby, `zodbconvert` exited 0 with a blob missing, and `winnow-zodb restore` ended in `POSKeyError`.
- **Cause.** Two mistakes in `read_as_of`. It named a version by a bare TID, which a cluster refuses below `ambiguousBelow`, since a client may have brought it from the old primary. And it turned that refusal into `None`. `loadBlob` made that a `POSKeyError`, which ZODB's copy takes for "this record has no blob".
- **The same mistake elsewhere.** `LostHistoryDetector.hear` raises `ambiguousBelow` too, after a ledger was restored under a wrong clock. The gateway then refuses in the same line of `Topology.lacks`, so even a copy of a stopped site would have lost every older blob. That was read, not run. `winnow-zodb trash` sent bare TIDs as well, and took any refusal for the end of the window, so its list ended early and silently.
- **Fix.** `read_as_of` first lists the newest eight versions, which names no TID, and sends that answer's history if it must go further back. It raises every refusal. `loadBlob` raises `StorageError` for a missing version that an open iteration has listed, whatever the reason. The trash sends the history, and ends its list only when the cluster says that the commit has left the window.
- **Options that lost.** The history of the connection's view: tools use a bare storage, which has none. Paging through all versions: a catalog's counter has one for every commit in the window.
- **Cost.** A third call for a version that is more than eight back. A historical connection's moment is now always a time of day in the present history. One that stays open across a forced recovery, at a moment that was lost, reads what was kept, where it used to get `POSKeyError`.
- **Left.** The cluster remembers 64 terms. A version that is older than those, from before a takeover, and replaced eight times within the window, is refused with `ReadConflictError`.
- **Tests.** `test_takeover.py`, on a real standby.
