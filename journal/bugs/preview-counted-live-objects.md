# A complete preview counted objects that were never orphans

- **Found by** the simulator: seed 34496 of `e870876c`, the only failure among its first 35,000. The second case was found by reading, while tracing the first.
- **How it showed.** The preview counted 27 objects, and only 26 had been orphans at some time during it. It deletes nothing, so only the answer was wrong.
- **Cause.** A preview remembers what it has found detached, and took anything that only such objects hold for detached too. That follows only if they were all detached at one moment at which they held it.

| case | fix |
| --- | --- |
| A folder is linked again, and a document is created in it, after the folder's row was read | An object that was used since the preview began gets a walk of its own, which trusts no earlier verdict and reads rows at least as new as the object |
| Two folders share an image. One is linked again and the other is detached, in one commit | Verdicts that may not have held when the preview began are kept apart (`detachedMeanwhile`). One of them proves nothing about an object with another holder |

- **Wrong guesses.** The forced recovery in the seed, and the oracle's bound: neither had a part in it. A second walk alone did not mend the first case, because it read the folder's row from the cache again. A new object has no drop, so nothing had told the walk that its rows were stale.
- **Rejected, by reasoning.** Asking that no row on the walk be newer than its start: a detached set that is being written would never be settled.
- **What it costs.** One more walk up for each counted object that is used during the preview. Not timed.
- **Tests.** `MovingPreviewStoriesTest.aDocumentThatIsAddedToARelinkedFolderIsNotCounted` and `anImageOfTwoFoldersThatAreDetachedInTurnIsNotCounted`. Each failed before in three of its six gaps. The seed passes.
