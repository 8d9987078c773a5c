# A restored cluster answered at the old database's TIDs

**Found by** an independent tester (a model).

**How it showed.** For its first window, a read at the very TID that was restored gave every object as `ABSENT`, the root too. A hold from it succeeded.

**Cause.** Only TIDs that had left the window, or lay in a gap, were refused.

**Fix.** `Topology.doubts` covers TIDs from before the founding, and the end of an import puts all before its beginning in doubt. The second is needed since the new cluster may have been started before the backup ended.
Raising the oldest snapshot instead would have left the feed and holds to be mended one by one. The imported objects' own version stays readable.

**Test.** `TransferStoriesTest`: `aTidOfTheDatabaseThatWasRestoredIsRefused` and `aTidFromBeforeTheFoundingIsRefused`.
