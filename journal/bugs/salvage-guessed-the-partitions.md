# `salvage` guessed the number of partitions

**Found by** a model, by reading the code.

**How it showed.** If no folder had the last partition, it looked for objects in the wrong partitions and reported them as missing. Where the few that the root reached still fell right, it would have written a file without that partition's reclaimed ids.

**Cause.** It took the highest partition that it found for the last.

**Fix.** A node's folder records the number (`Origin`), from its first start with this release. For folders that have not had one, it still guesses, and then checks the guess: the first ids of every copy, present or reclaimed, must belong to that copy's partition. A database so small that all of them fall right by chance passes, and then lacks at most orphans and reclaimed ids.

**Test.** `SalvageStoriesTest.aMissingLastPartitionIsNamed`, and `soIsOneInFoldersOfTheFirstRelease…`, which failed before the check.
