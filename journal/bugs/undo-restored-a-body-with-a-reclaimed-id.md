# An undo restored a body that named a reclaimed object

- **Found by** an independent tester (a model), on a ZODB site, with no fault.
- **How it showed.** A commit emptied a folder, and one of its entries was reclaimed. `winnow undo` acted, named that id and exited 1. Listing the folder then raised `POSKeyError`, and each save of it failed.
- **Cause.** The fix that lets an undo leave out a reclaimed object changes only the list of references. The pickle kept the id. We had thought that the application could then remove the entry, and it could not even list it.
- **Fix.** Where bodies hold ids, such an undo is refused, and names the objects. The others are linked through the application, as after any undo that is in conflict.
- **Not chosen.** Winnow cannot edit a body. Creating an empty object under the old id would break the rule that a reclaimed id stays dead.
- **Test.** `WayBackStoriesTest.noBodyComesBackThatHoldsAReclaimedId`.
