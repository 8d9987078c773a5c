# A busy hub refused every undo of links

- **Found by** an independent tester (a model), who read it in the code. A story confirmed it.
- **How it showed.** A commit dropped a document and a shared tag. While other objects kept dropping that tag, `undo --links-only` was a conflict, also for the document.
- **Cause.** To keep a late copy from taking back a later delete, the undo was refused if any reference to its objects had been dropped since its ticket.
- **A fix that was taken out.** If the root still reached each dropped object, the next try watched only the references that it put back. That narrowed the watch for all objects, and another independent tester (a model) had such an undo take back an acknowledged delete.
  A needless refusal is the lesser harm. A sound fix needs a watch that names parents for the hubs alone, which `ReferenceSet` cannot express.
- **Open.** `relink` gets the document back. `WayBackStoriesTest.aHubThatOthersDropDuringTheCallIsNotInTheWay` is expected to fail.
