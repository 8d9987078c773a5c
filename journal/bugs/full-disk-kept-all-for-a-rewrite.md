# A refused rewrite of live objects stopped all reclaiming on a full disk

- **Found by** an independent tester (a model), on real processes with a small disk. No release had it.
- **How it showed.** While the collector restarted, a job's rewrite of 200,000 live objects was refused. It linked nothing. Then no orphan went for ten minutes and a window, so the disk stayed full.
- **Cause.** [An earlier fix](full-disk-dropped-refused-links.md) made two changes that were each meant to keep more: written objects count like the targets of links, and ids that the index cannot sort are never dropped. Together they overflowed the ledger's list, which then keeps every orphan.
- **Fix.** An object that is only written is kept only if the index says that it is an orphan. The targets of links are still kept when in doubt.

| option | why not |
| --- | --- |
| Keep no written object, as 0.5.0 did | Known orphans are cheap to keep |
| Keep doubtful written objects while they fit | They would take the list's room from links, which would then keep every orphan |
| Sort the ids when the index is back | The ledger would have to hold them all until then, with no bound |

- **Test.** A story in which the rewrite had to keep nothing failed first.

## A few are kept after all

That fix lost an orphan that an ordinary commit would have written while the collectors were behind. The objection to the second option was only to its size.
So doubtful written objects now join the list while it takes under 64 KiB, a sixteenth of its room. A rewrite that does not fit adds nothing, as before.

- **Cost.** A live object whose write was refused then, and which is deleted to make room, goes up to ten minutes later. `KeepLinked` has a new field, so this works once the upgrade is finalized.
- **Tests.** `butARewriteOfAnOrphanKeepsIt` failed first. `aRewriteOfALiveObjectAddsNothingToALongListWhileTheIndexIsDown` replaces the first story, since the two writes look alike to the ledger.

## Still open

Once the list is that long, a refused write does not keep an orphan that the index cannot name at that moment. A link or `keep` does. `alsoOnceTheListIsLong` is expected to fail.

A staged write does not say which of its references are new. So a refused `prepare` with over 1 MiB of references in its parts still keeps every orphan while the index is down or behind.
