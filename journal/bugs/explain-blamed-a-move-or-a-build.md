# `explain` blamed a move into a detached folder, and called a build a commit

- **Found by** independent testers (models).
- **A move.** Documents with parent pointers were moved from an inbox into a detached folder. `explain` said that the last move had detached the folder, and advised to put that document back.
  It takes the newest drop among an object's ancestors, and a parent pointer makes each document one. Now a drop ranks last if its commit also gave the object its first hint, unless the explained object hangs from it (`Drops`).
- **A build.** A new index gives every row the build's marker as its last use, and `explain` cited that as "its last use in commit". It now says that the window counts from the build.
- **Left.** A move that takes two commits is still blamed. For a reclaimed object that several subtrees shared, the commit may be any of theirs, since the history keeps one way up.
  `preview` takes no snapshot, so it can still miscount what moves while it runs. Both are in the manual, and neither was tried: they need older versions of rows, which the index does not keep.
- **Tests.** `ExplainTest.aDocumentThatIsMovedIntoADetachedFolderDidNotDetachTheFolder`, which failed before; `ExplanationsTest` and `RebuildStoriesTest.anExplanationSaysThatTheBuildStartedTheWindow`.
