# Moving one document out of a detached folder let the detach pass the sweep limit

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Under a limit of 1,000, one commit dropped two folders of 800 with parent pointers. An application then moved one document to a live folder. Nobody was asked, and 1,599 went.
- **Cause.** The count leaves out what a later commit has cut off. It took a row's last dropped reference as a way up, and found the moved document reachable. But the document had been reachable
  only since the move, so the move had cut nothing off. The simulator's oracle made the same mistake: it joined references that had never existed together.
- **Fix.** A later drop clears an object only if the root is known to have reached the parent just before it (`PastPaths`). That takes a path of at most 64 references, each known to be older than the drop:
  one of its ends has not been used since, or it is the row's first hint, whose age the row now notes (`LastDrop.hintedAt`). Otherwise the object counts for both commits.
  The oracle now clears only what the root reaches, or what hangs from something that a later commit really cut off.

| option | verdict, by reasoning |
| --- | --- |
| Never leave out a later commit's orphans | Each document with a parent pointer that was deleted before a large detach would count all of it, and be a question |
| Date references by `used` alone | Near the root both ends are always in use, so the same would happen |
| Take a support for an old reference | A sweep makes a new referrer the support within a tenth of a window |
| Note when a row last gained any referrer | Folders gain parent pointers all the time |

- **What it costs.** A few bytes in each row whose first hint has changed. Rows of earlier releases lack them, and their hints count as old. A needless question where the path is not known:
  a small detach refers to a large later one, which hung over 64 deep, or below a folder that was moved since.
- **A move into the set,** found later by the same kind of tester. A live document with a parent pointer was moved into a detached folder. It had been reachable at the detach, so its new pointer made the whole folder look so.
  The question named only the move, and approving that took the accident. Now an object that has been linked again since its last drop is never cleared by that drop, and counts for both commits.
  `aMoveIntoADetachedFolderDoesNotTakeOverItsQuestion` failed before.
- **Left, by reading.** An object that is linked from a set which a later commit cuts off counts for the later commit only, even if that link is newer than both.
- **Tests.** In `SweepQuestionStoriesTest`: `aMoveOutOfADetachedFolderDoesNotSplitTheCount`, which failed before, and `aDocumentThatWasDeletedBeforeItsFolderIsNotAskedAbout` for the other side.
