# A search of the trash missed rows, and said that it was complete

**Found by** an independent tester (a model), by reading and on real processes.

| what was missed | cause | fix |
| --- | --- | --- |
| By name: a folder that was moved into itself, or into an orphan | The search took only commits that dropped a reference without moving it | It takes all that dropped one |
| By name or parent: whatever was detached before an upgrade was finalized, replayed by a standby or found by a build | The ledger's log lacks those commits, and its end was taken for the end of the trash | Each partition names its oldest commit. If the log lacks one, the answer is incomplete |
| By bytes: a large detach whose bytes were still being added up | It was ranked by its sum so far, so it could be on a later page, or pass the cursor | An answer of several pages is incomplete until the sum is final |

A search by name still leaves out objects that were created without a link, since their commit dropped nothing.

The status also gave 0 live bytes for 1.6 s while 10 MB were live. The stores had freed a detach that the collectors' last report still counted, and the negative rest was shown as 0. The figures are now left out then.
A rest that was too low but positive was [corrected later](three-figures-of-the-status.md).

**Tests.** `PreviewsTest`, `AuthorStoriesTest`, `TrashOrderStoriesTest` and `BodyBytesTest`.
