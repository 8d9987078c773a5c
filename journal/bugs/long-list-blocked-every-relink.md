# Saving one long list blocked every relink

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A client reordered a list of 12,000 once a second. Every relink and undo of links with a ticket 3 s old was a `CONFLICT`, and the document was reclaimed.
- **Cause.** The ledger did not look into a commit that replaced over 10,000 references, and counted it as dropping a reference to everything.
- **Fix.** From cluster version 5 it notes exactly what every commit drops, with a hash set and no sorting.
- **Options.** The gateway could put the drops in the log, which changes every commit's record. A Bloom filter's false hits add up over the thousands of ids in one undo. The stores may have let the versions go.
- **Cost.** Each member makes three passes over the changed stretch of a list. It keeps every dropped id on disk for ten minutes or a window, and in its heap until it is saved.
- **The same mistake elsewhere.** A seed showed that an orphan which dropped a reference to itself counted as detached again. `anOrphanThatDropsItsReferenceToItselfIsStillRelinked` covers that.
- **Test.** `WayBackStoriesTest.aLongListThatIsSavedAfterTheTicketIsNotInTheWay`.
