# An abort gave 0 for a transaction that was stored

- **Found by** an independent tester (a model), on real processes. We found the second case by reading.
- **How it showed.** An undated `prepare` with `keepLocks` met a conflict, was resolved by dropping a write, and committed. Eleven minutes later came a copy of the first attempt, and then an `abort`, which gave 0.
  A late copy of a staged part that the `prepare` had left out did the same.
- **Cause.** One unwritten object shows that a content has not committed. [`LateCopyCheck`](late-repeat-was-taken-for-new.md#requests-without-a-date) took it as proof for the request id.
- **Fix.** That proof now serves only the refusal of that content. The id is dated by a moment at which every version that the request names was current, since it can have met no conflict before then.
  No version tells whether a part was left out. So the commit of an undated id that had parts is [never forgotten](undated-copy-committed-after-its-abort.md).
- **Options.** Remembering every id that was resolved after a conflict would keep most of a busy ZODB site's commits for ever.
- **Tests.** `aLateUndatedAttemptDoesNotDenyWhatItsIdCommittedWithFewerWrites` and `aLateCopyOfAPartThatWasLeftOutDoesNotDenyTheCommit`. Both failed without the fix.
- **Cost.** If an undated request conflicts with a commit that is over nine minutes old or has left the window, or names a reclaimed object, its `abort` is `forgotten`. It still frees the locks at once, but a client of 0.3.0 repeats it until its timeout.
  In an old database, an undated refusal reads the versions of all the request's objects, where it read the first thousand.

Another tester (a model) got the same 0 after a late copy of a content or a part that had been refused for reusing the id. Such a refusal now also marks the id for good, and no versions vouch for a marked id.
`aLateCopyOfWhatWasRefusedForReusingAnIdDoesNotDenyItsCommit` failed without that.

A third tester (a model) suspected the other order: a content is refused for a lock or a dangling reference, and its id then commits other content. Its script gave 0 in all four such cases, on real processes.
A refusal of that kind leaves the request's versions current, so they dated the id for ever. Now every lasting refusal marks its id with the TID of the first one, and nothing vouches for a later time. That costs one more row for each refused id.
For the same reason an undated `TOO_LARGE` is always logged, and an edited object dates the id only until it is reclaimed. Doubting every marked id would make 0.3.0's clients wait out their timeout after each refusal.
The script passes with the fix. `RefusedIdStoriesTest` has the four grounds, but was not run without the fix. A `stage` that is refused as too large marks no id; that was only read.

**What is left.** Nothing is kept of a commit from before an upgrade was finalized. Over 10 minutes later, a copy of its left-out part still makes `abort` give 0, as 0.3.0 always did, and a copy of an undated edit is `INVALID`, with a message that warns of this.
Both look just like new requests. Doubting all of those would make 0.3.0's clients wait out their timeout after parts that lapse or are too large, and would hide the error that asks for a date. `noLateCopyDeniesAnUndatedCommitFromBeforeFinalizing` is expected to fail.

**Since 0.4.0.** [Cluster version 4 no longer runs](../dropping-cluster-version-4.md), so a late copy would have to outlast a stop of the whole cluster. The simulator can no longer write such a log, and that test is deleted.
`OutcomeStoriesTest.norDoesAPartOfACommitWhosePartsWereNotRemembered` is expected to fail in its place. It gets the same state from a commit whose only part comes over ten minutes after it, which shows that today's ledger can be led there too, by a client that gives its requests no date.
