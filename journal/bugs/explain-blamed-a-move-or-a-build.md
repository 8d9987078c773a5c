# `explain` blamed a move into a detached folder, and called a build a commit

- **Found by** independent testers (models).
- **A move.** Documents with parent pointers were moved from an inbox into a detached folder. `explain` said that the last move had detached the folder, and advised to put that document back.
  It takes the newest drop among an object's ancestors, and a parent pointer makes each document one. Now a drop ranks last if the object has been linked since, unless the explained object already hung from it then (`Drops`).
  The first fix went by the age of the first hint, and still blamed a move that took two commits. Rows now note the link itself.
- **A build.** A new index gives every row the build's marker as its last use, and `explain` cited that as "its last use in commit". It now says that the window counts from the build.
- **Left.** For a reclaimed object that several subtrees shared, the commit may be any of theirs, since the history keeps one way up.
- **Tests.** `ExplainTest.aDocumentThatIsMovedIntoADetachedFolderDidNotDetachTheFolder`, which failed before in both its cases; `ExplanationsTest` and `RebuildStoriesTest.anExplanationSaysThatTheBuildStartedTheWindow`.
