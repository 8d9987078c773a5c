# A new copy counted before it was read back

- **Found by** reading. A story then damaged a segment during the copy: the cluster was `healthy` with nothing repaired, so a sound copy could have been given up for it.
- **Cause.** Bodies were checked in memory as they arrived. That proves the network, and not the disk.
- **Fix.** A whole copy drops its files from the page cache, and begins the check of all bodies that any damage begins. That is saved in the write that makes it whole. The check on arrival is deleted, since this one finds the same.
- **Not chosen.** Reading each save back at once: it would hold up the saves that the log waits for, and needs a second way to check and repair.
- **Cost.** One more reading of the partition before the copy counts. It was not measured on real disks. An index copy is not read back, since it can be built again.
- **Test.** `CopyStoriesTest.aBodyThatDidNotReachItsDiskWholeIsMendedBeforeItCounts`. The simulator has no page cache, so no test shows that the reads reach the device.
