# One lost body made salvage write nothing

**Found by.** An independent tester (a model).

**How it showed.** With one bit flipped in one body on all three stores, salvage exited 1 with no file, and asked for every folder.

**Cause.** A body that no copy had whole was treated like a missing object.

**Fix.** As in an export, the object is written with its references and an empty body, and named, and the exit code is 1.

**Options and costs.** A test had pinned the refusal. It now checks that exactly the named objects are empty, and that all others are right.

**Test.** `SalvageStoriesTest.aDamagedBodyIsTakenFromAnotherCopyAndNeverPassedOn`.
