# A TID that another cluster gave while this one ran

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A backup was restored beside the old cluster, which took one more commit. A consumer saved that TID and moved to the new cluster. The feed went on from it, and never said that every object had gone back. A read `at` it was answered too.
- **Cause.** A TID is a time. [Those from before the founding or the import](restored-cluster-answered-an-old-tid.md) were refused, but any later number passed.
- **First fix, in 0.2.0.** The feed went on only from a TID of its own log. One foreign TID in 125 still passed at 4,000 commits/s, and reads, which take a time of day, were not covered.
  To catch a restored ledger, every gap of over 5 s counted as lost. That refused sound reads and holds at a time inside an outage.
- **Fix.** Replies carry a `history`: the founding TID, and the id of the term that gave the TID. A request that brings it back is judged by the list of terms, with no guess.
  A bare number is a time of day, and a gap counts as lost only once a node is heard that was in it. The feed keeps its stricter rule for bare numbers.
- **Options.**
  - The founding alone does not tell a restored ledger, or a cluster started from copied folders.
  - The term at the time of the reply would refuse a kept TID whenever that later term is lost.
  - A flag in `Gap` would have changed the backup's catalog, which stores gaps with no version. So the topology lists the outages apart, and the gaps of 0.2.0 stay in doubt.
- **A race.** A reply from a history that is lost a moment later must not get the new history's name. So a gateway repeats a call during which the term changed. That costs each call that spans an election one more round.
  It also replaces the leader's own test of the feed's TID, which could not know the name.
- **What is left.** A TID older than the last 64 terms is judged by its founding, and then as a bare number, except that it is refused inside any gap, where it may have been lost unseen (`aLostTidIsRefusedAfterItsTermIsForgottenThoughNoNodeWasSeenInIt`).
  A bare `at` of another cluster is the same number as a time of day, at which reads are promised, so nothing can refuse the one and answer the other. `FetchStoriesTest` has the test that is expected to fail.
  An export's TID, a ticket and `preview --since` have no history.
  After a restore of every node's folders, a bare lost TID now reads as a time of day, where 0.2.0 refused it.
- **Tests.** `HistoryStoriesTest`, from `aTidThatNamesAnotherDatabaseIsRefusedEverywhere` on, and `HistoryFieldTest`. The simulator's client sends half of its TIDs with their history.

## Why a bare number cannot be refused

The `.proto` of 0.3.0 promises that an `at` with no history "is taken for a time of day". Any time in the window is so a valid request, and every TID of a cluster that runs meanwhile is such a time.
The two requests have the same bytes, and this cluster has the same state whether or not the other exists. The answer is also true: it is this database at that time, and the reply's `history` names this database.

| option | why not |
| --- | --- |
| Require `history` with each `at` | It refuses every program of 0.3.0 that reads at a bare TID or a time |
| Take only this log's own TIDs, as the feed does | It refuses reads at a time of day, and one foreign TID in 125 still passes |
| Put a mark of the database into each TID's low bits | A time of day has any low bits |
