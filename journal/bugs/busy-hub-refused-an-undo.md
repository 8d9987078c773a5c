# A busy hub refused every undo of links

- **Found by** an independent tester (a model), who read it in the code. A story confirmed it.
- **How it showed.** A commit dropped a document and a shared tag. While other objects kept dropping that tag, `undo --links-only` was a conflict, also for the document.
- **Cause.** To keep a late copy from taking back a later delete, the undo was refused if any reference to its objects had been dropped since its ticket.
- **Fix.** After such a refusal, the gateway asks the collectors about the objects that were dropped. If the root still reaches each, and the commit moved none of them, the next try watches only the references that it puts back.
  Without collectors it is refused as before.
- **Test.** `WayBackStoriesTest.aHubThatOthersDropDuringTheCallIsNotInTheWay`, which failed without the fix.
