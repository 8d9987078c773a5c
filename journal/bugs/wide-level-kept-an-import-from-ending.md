# An audit of a wide level never ended, and so neither did an import

- **Found by** a model, on real processes, while it prepared the largest legal commit.
- **How it showed.** Eight folders held 8M objects with hashed ids, on one store with 16 partitions and a `memory-mib` of 1024. The build's audit failed each minute with "has no memory for more large requests", and began again.
- **Cause.** The mark sent each partition all the ids that had reached it in one request: about 4 MB, to all 16 at once. A node refuses requests of over 256 KiB while such hold a sixteenth of its heap, and the audit's three attempts follow each other at once.
- **Fix.** Marks, seeds and the sifting of unmarked ids go in pieces of about 128 KiB.
- **Options.** Pausing between attempts would leave the request unbounded. A fixed number of ids would be either too large for hashed ids or needlessly small for dense ones.
- **Cost.** One round trip for each 128 KiB of a level.
- **Test.** `MarkTest`.
