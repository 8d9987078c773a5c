# A full disk took a detach, and refused every way back

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A detach made its parent's body 20 bytes shorter. The undo and the application's own re-link were `UNAVAILABLE`, the window ran on, and the document was reclaimed. Emptying a ZODB blob was refused too.
- **Cause.** A commit counted as a re-link only if every body kept its exact size, and as a detach only if it added no byte. An empty blob is a new manifest of 21 bytes. The window's clock did not look at the disks.
- **Fix.** Every undo and relink may use the reserve for rescues. An application's commit is a re-link if it creates nothing, and adds at most 4 KiB for each link. A detach may add 128 bytes. Each kind must still leave its part of the reserve.
  The window's clock stands while the smallest rescue has no room, and for up to ten minutes after a larger one has found none.
- **Options.** Reserving room for the undo of each detach would refuse the very commits that free space. Stopping the clock until a refused undo fits could stop it for ever, if the operator gives that undo up.
- **Cost.** Below a sixteenth of the reserve, orphans that are not yet due wait until the operator makes room.
- **Tests.** The four stories with a full disk in `WayBackStoriesTest`.
