# A complete undo of a Plone deletion said STILL DETACHED

**Found by** an independent tester (a model), in [the check of a rescue](../checking-a-rescue.md). No release had it.

**How it showed.** One page was deleted, and the commit undone at once. All was back, but `undo` exited 1, and advised two things that could not be done.

**Cause.** The check wanted nothing to wait under the commit's mark. Plone's deleting transaction also stores four new objects that nothing refers to. We had guessed that such objects were rare, and that the operator would want them.

**Fix.** A whole undo goes back to before the commit, so the check leaves out what the commit created: the orphans that have its TID as their version, and replaced no earlier one.

| option | verdict |
| --- | --- |
| Do not ask what waits after an undo | The undo of a recursive delete would again be a false success |
| Leave them out after `--links-only` too | That undo keeps the commit's other work, so a new object that a later commit dropped is a real loss |
| Leave them out for a commit that only created objects | Its undo takes nothing back, so whoever asks for it means to keep the upload |
| **Only after a whole undo of a commit that rewrote something** | Chosen |

**Cost.** The check lists up to 10,000 orphans in each partition and reads their versions. If there are more, and the commit created all that are listed, the verdict is "not known".

**Tests.** `RescueCheckStoriesTest.whatTheUndoneCommitCreatedIsNotMissedAndHidesNothing`, and `anUndoDoesNotVouchForAnUploadThatWasNeverLinked` for the limit of the exception.
