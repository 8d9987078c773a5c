# One reclaimed object kept 5,999 others from being put back

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** An emptied folder awaited approval. One of its documents was also a favourite, was taken off that list, and was reclaimed. Both kinds of undo were then `DANGLING_REFERENCE`.
- **Cause.** Only reclaimed objects that the commit had written were left out, and not those that it had unlinked.
- **Fix.** Both kinds leave out references to reclaimed objects. The plan and the reply name them, and the command exits 1.
- **Cost.** If bodies hold ids, the restored body still names that object, and the application must remove it. Refusing there was weighed, but such a site has no other way to get the rest back.
- **Test.** `WayBackStoriesTest.anObjectThatHasBeenReclaimedIsLeftOutAndNamed`. `RescueRefusals` accepts no `DANGLING_REFERENCE` for an undo.
