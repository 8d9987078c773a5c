# An emptied store filled up with its own copies

- **Found by** an independent tester (a model). A store came back empty on a smaller disk, began all its copies, and refused commits until they had moved.
- **Cause.** Placement checks the room for a copy that it gives. These had been given already, and the store did not know their size.
- **Fix.** A peer's answer to a probe has its size. `CopyRoom` claims that much before a copy begins, beside the claims of the other lanes. Old generations count as room, since they go if both do not fit.
- **That alone would be stuck.** A store that begins nothing looks roomy, so nothing would ever move. It therefore reports the copies that it holds back, and placement treats it as full.
- **Not chosen.** Letting the leader subtract the copies that a store does not serve: it cannot tell an emptied store from one that is restarting.
- **What is left.** The size leaves out references. A copy that goes on after a restart has no claim. While the log still reaches back to its start, an emptied store replays it, and asks for no room.
- **Tests.** `aHolderThatIsEmptied…` and `whatItHasNoRoomFor…` in `SmallStoreStoriesTest`, which failed before.

**On real processes**, an independent tester (a model) emptied a store of a 400 MB database onto disks of 200 and 250 MiB. No commit was refused, and a fourth store took the copies.
With no fourth store, `erasureLagMs` grew without end, and the status blamed files that did not exist: a copy that is not open was always taken to have bodies.
One that waits for room beside only an empty generation now says that it has none. The leader could not infer that from position 0, which a generation that is too damaged to open also has.
`aCopyThatItHasNoRoomToBeginHasNothingToErase` failed before.
