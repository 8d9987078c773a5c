# A busy hub refused every undo of links

- **Found by** an independent tester (a model), who read it in the code. A story confirmed it.
- **How it showed.** A commit dropped a document and a shared tag. While other objects kept dropping that tag, `undo --links-only` was a conflict, also for the document.
- **Cause.** To keep a late copy from taking back a later delete, the undo was refused if any reference to its objects had been dropped since its ticket.
- **A fix that was taken out.** If the root still reached each dropped object, the next try watched only the references that it put back. That narrowed the watch for all objects, and another independent tester (a model) had such an undo take back an acknowledged delete.
- **Fix.** One more reference to an object that the root reaches brings nothing back. So `LinkWatch` has a later try watch, for each object that lost a reference, only the rescue's own references and one path from the root. For all other objects it still watches every reference. Relinks use it too.
- **Options.** Watching only the rescue's own references lets a late copy bring back an object that was linked elsewhere and then deleted. Checking the path without watching it leaves the same hole between the check and the commit.
- **Cost.** Such a try needs the index. Without it, the answer is the old conflict, and the clients get a new ticket. Each try learns only of the hubs that have been dropped so far, so thousands that are each dropped rarely can use up all the tries.
- **Tests.** In `WayBackStoriesTest`, `aHubThatOthersDropDuringTheCallIsNotInTheWay` and the two after it. The oracle now checks that no rescue links an orphan which lost any reference since its ticket.
