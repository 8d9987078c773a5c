# A removed segment was checked through its open handle

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A segment was removed under a running store. The store logged that it checked all bodies, repaired none, and was healthy.
Doing so to each store in turn lost all 200 bodies.

**Cause.** Small reads use up to 16 files that stay open, and the check of all bodies was a small read. It read the unlinked inode.

**Fix.** The scrub and the check always open the files anew (`Segments.readAfresh`). A repair closes the cached handles, since it may have
made a new file under the old name.

**Options.** Closing the handles only when `FileCheck` complains would miss a file that was replaced by one of the same length.

**Cost.** Each batch of the scrub leaves the loop, and opens its files.

**Test.** `RepairTest.aSegmentThatIsRemovedWhileItIsOpenIsWrittenAgain`.
