# A returning store deleted the last sound copy of a body

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One store was away for 100 s, and one body was damaged on the two others. The store came back, copied the partition from
them, and deleted its old folder. The body was then in no file, under `healthy`. With four stores and 11 minutes away, the same happened
when it deleted a partition that had moved.

**Cause.** Repairs asked only the open generation of each holder. A lost body does not make a copy unchecked, and being checked was all that
deletion waited for.

**Fix.** All four places that delete generations with data go through `LastCopies`. It asks the replacing copies for their damaged and lost
bodies, looks those up as `salvage` does, and offers them. The receiver checks them against its own header, writes them, and reads them
back. It lists only after a save, so what replaces the old data is durable too. A moved partition also waits for every holder that is up,
since the two old holders may not know of their damage until the newcomer has read everything.

**Options.** Letting `PeerBodies` ask older generations would not reach a node that is no longer a holder, and could not tell that node when
it may delete. Keeping old data while any body is lost would stop erasure for good.

**Cost.** One call and one save for each holder before a deletion. A moved partition stays, unerased, until a newcomer that is up has its
copy, unless the disk is short of space.

**Test.** `LastCopyStoriesTest`, for both paths.
