# The size of a new copy left out its references

- **Found by** reading the code.
- **How it showed.** A partition with a list of 100,000 references gave its size as 112 bytes. So a store began copies that could not fit, filled its disk down to the reserve, and refused commits until it gave them up.
- **Cause.** The size was the live bodies, and 32 bytes for each object.
- **Fix.** It counts the table as it is on the disk, less the rows that were removed since the last compaction. That is measured every five seconds, and wide lists that were written since are added.
- **Not chosen.** An exact saved count of the lists' bytes. Old tables lack it, and it would leave out old versions and edits.
- **Cost.** The figure includes overwritten rows that are not compacted yet, so a copy that would just fit may wait. By reading, it can also be too low by up to half of the table, if that has compacted removed rows by itself.
- **Test.** `UnboundedCostStoriesTest.theRoomThatANewCopyClaimsCoversItsReferences` failed before.
