# The guard against a second copy was slow, and claimed too much

**Found by** an independent tester (a model), who tried [the fix for a member that was copied twice](subtree-copied-a-member-twice.md). Neither case lost data.

- One document at the end of a deleted list of 20,000 links was not restored in 75 s. With `--again` it took 3 s. `Subtree.withAncestors` read the backup's history once for each level of reclaimed ancestors.
- A document's first restore was refused as a second copy, because its former folder had been restored, rightly without it. The advice was to link the existing copy, and there was none.

**Fix.** After 16 levels, `FormerHolders` writes the history's references the other way round into a temporary file, and looks the rest up there. That takes 48 bytes for each reference, so shallow folders keep the plain readings.

The second refusal stays, and says what is known: which ancestor has a copy, and that the objects may or may not be below it.

| option | why not |
| --- | --- |
| Count only ancestors that held the document when they were reclaimed | The earlier run may have had `--at`, and nothing records that |
| Compare the copy's shape with the backup | The copy may have been edited since, and a wrong guess makes a second copy in silence |
| Ask the database once which of all objects are reclaimed | It is a scan of every store |

**Test.** `SubtreeRestoreTest.aCopyFarAboveADocumentIsFoundAndNotSaidToHaveIt` checks the words, and a search of 30 levels. No test counts the readings.
