# The Java `Import` took an id twice, and handed out reclaimed ids

**Found by** following two leads from a reading of the code. Both showed in the simulator. Files and backups give each id once and a sound next id, so only programs of one's own met them.

**How it showed.** An id that was added again with other content was passed over in silence. Each copy keeps what reaches it first, so two writers at once could leave copies that differ.
A next id that was not above the reclaimed ids made the ledger hand those out.

**Fix.** A store compares what comes again with what it holds (references, and the body's size and checksum), and the send fails if any copy says that they differ. Two sends reach a common copy,
so at least one fails. `Loading.finish` goes on above the reclaimed ids.

**Other options.** Comparing digests of all copies in `finish` would read every header once for each copy. Refusing the low next id would help nobody, since a higher one is always safe.

**Cost.** An import that is taken up again reads the references of what it had loaded.

**Still so.** A program that ignores the failure can still call `finish`.

**Tests.** `TransferStoriesTest.anIdThatComesAgainWithOtherContentIsRefused` and `noIdThatWasImportedAsReclaimedIsHandedOut`.
