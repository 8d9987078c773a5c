# A detached set that moves kept in use was never named, and an election forgot its age

- **Found by** independent testers (models), on real processes.
- **How it showed.** Documents kept being moved into a detached folder; or one page kept being moved inside a detached site. After ten windows the status named nothing, and said that the promise was kept.
  A set that had been named was also forgotten at each election.

| cause | fix |
| --- | --- |
| The leader named a set by its newest drop from outside, so each filed document began a new set | A report lists its four oldest and four newest cuts. Two reports are of one set if they share a cut, the lowest id or the used object, unless one object has been cut off again |
| An object that had lost a reference inside the window was never searched from, and in a move all have | It is searched from too. A drop by a parent that is detached itself is no cut |
| The ages were in the leader's memory | They run on the log's clock, and an `InUse` record holds the oldest 64 whenever they change, at most once a second |

- **Rejected.** Naming a set by its oldest cut: one that is linked and cut off in every window would be named for any object that was once moved into it.
- **The threshold.** It had been lowered from 2 to 1.5 windows between reports, since the first report comes a window after the detach. That no longer holds when a fresh detach may be reported.
  So it is 2 again, and a set gets half a window's start only if all its known cuts have left the window.
- **What it costs.** A short search for each due candidate without a support that has lost a reference again, and that record.
- **Since.** This fix [named short detaches too](short-detaches-named-as-in-use.md), and ages now belong to objects.
- **Tests.** In `InUseStoriesTest`: `aDetachedFolderIntoWhichDocumentsAreMovedIsNamed`, `aDetachedSetThatOnlyMovesUseIsNamed` and `aNewLeaderKnowsHowLongASetHasBeenInUse`. Each failed before, the second only in one of its two cases.
