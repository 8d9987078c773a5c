# Commits with many checks stopped every gateway

**Found by** an independent tester (a model).

**How it showed.** 100 commits at once, each with 100,000 checks, ran both gateways out of heap.

**Cause.** `LargeCommits` weighed only writes, so these were never counted.

**Fix.** A check weighs 200 bytes there, as it does on the leader. It counts toward the room that commits share, and not toward the
largest commit, so no commit that passed before is now `TOO_LARGE`.

**Cost.** Such commits take turns, and the others are `UNAVAILABLE` meanwhile.

**Test.** `ManyChecksTest`.
