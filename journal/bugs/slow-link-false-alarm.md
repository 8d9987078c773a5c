# A collector on a slow link had a sound index rebuilt

**Found by** an independent tester (a model). With the log reaching one collector 1.5 s late, it reported an object with no index row. The index was rebuilt and reclaiming stayed paused.

**Cause.** A sweep read a brand-new object on another copy, and passed its id to the search for detached sets in use. That search read it at the coordinator's own, older position, and the lagging copy answered.

**Fix.** A missing row is an alarm only for a sweep whose horizon is not beyond its position. Passing the position along with the id would have mended this path alone: a search that ignores uses also walks on from new rows in its floods, which carry no position.
It treats such an object as undecided, and deletes nothing anyway.

**Test.** `ProgressTest.aCopyOnASlowLinkRaisesNoAlarmOverAnObjectThatItHasYetToHearOf`.
