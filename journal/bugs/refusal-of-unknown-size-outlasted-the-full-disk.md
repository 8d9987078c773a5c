# A disk that was full for 295 ms delayed all reclaiming by 20 minutes

- **Found by** the simulator in CI, with seed 3000164, as a leak. An independent tester (a model) saw it on real processes: one `keep` held its orphan for minutes under a window of 5 s. It now goes after 6 s, with 70 GB free.
- **How it showed.** An upload was refused before the upgrade was finalized. The disk then had a terabyte free, and ten minutes later four orphans were still there.
- **Cause.** [An earlier fix](full-disk-dropped-refused-links.md) made a refusal last until there is room for its transaction. That size is not logged before cluster version 7, or for `keep`, and then no amount of room was enough.
- **Fix.** An unknown size counts as that of a transaction at every limit. Disks that would take that one would take whatever was refused.

| option | why not |
| --- | --- |
| End such a refusal at the 5% mark, as 0.5.0 did | That is the loss which the earlier fix ended |
| Remember the size in the leader's memory until the upgrade is finalized | An election forgets it, and `keep` has none |
| Count only the 2 GiB of a transaction's bodies | Scattered writes take far more for their pages of headers |
| Let the simulator wait for longer | It was right: nothing needed keeping |

- **Bound.** The largest transaction may take 10 GB, and a commit may use half of a disk's room. With under about 20 GB of room, such a refusal still lasts its full ten minutes, and its orphans count in the reclaim lag meanwhile.
- **Tests.** The seed, in `UpgradeAndLossSeedsTest`, and `RefusedLinkStoriesTest.butRoomForTheLargestTransactionIsEnough` failed first.
