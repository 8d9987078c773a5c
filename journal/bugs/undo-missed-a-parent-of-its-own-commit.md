# An undo cut off an object whose old parent its own commit had deleted

- **Found by** seed 8051, the one failure in a run of 10,000.
- **How it showed.** One commit moved an object out of a folder and deleted that folder. Just after the folder was reclaimed, a whole undo was accepted. It took the object out of its new place, and could not put the folder back, so the object went to the trash unasked.
- **Cause.** The index cannot show a path through a reclaimed parent, so the check trusts it only if nothing relevant can have been reclaimed. It asked that of what *later* commits had detached, and left out the commit itself.
- **Fix.** The commit counts too. The oracle then called the refusal unjustified, since it looked at the graph only after later commits. It now looks after reclaims as well.
- **Tests.** `LaterWorkStoriesTest.soIsOneWhoseOtherParentThatVeryCommitDeleted`, which failed before.

Seed 1,001,491 of the same run was the oracle's fault. It expected a gateway to know of a finalized upgrade 5 ms after the log had it, and now allows a second. That gateway rightly refused an undo, but named one object too many.
