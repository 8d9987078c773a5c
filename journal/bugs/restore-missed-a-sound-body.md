# A restore gave a body as lost that the backup had

**Found by** a model, by reading the code.

**How it showed.** The database lost a body, and the next base had it as lost. A restore then loaded it as lost, although an older stretch had that very version whole.

**Cause.** Only expiry looked in older stretches.

**Fix.** A reading keeps lost versions for last, and looks for them in every stretch: in `rescued`, the object's partition of each scan, and the one log file that spans the version. Reading older stretches whole would have multiplied the time of a restore by the number of bases.
The same change closes a worse case. A body that the check found sound and the load found lost, say because `rescued` was removed between them, was loaded as an empty body. The load now fails before it sends it.

**Test.** `BackedUpStateTest`: `aBodyThatTheNewestBaseHasAsLostComesFromAnOlderStretch` and the one after it.
