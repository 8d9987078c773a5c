# A rotation that was never ended made the next one say "done"

**Found by** an independent tester (a model), in the code. On separate machines a rotation takes four runs, and the last only checks the nodes. If it was skipped, the first run of the next rotation took its place. It said that the old credentials no longer worked, and the ones that the operator meant to replace still did.

**Cause.** The command has one form for beginning and for going on, and its last sentence did not say which rotation it meant.

**Fix.** A run that ends an earlier run's rotation says so, that it made no new credentials, and that the next run would.

**Not chosen.** An option for beginning would break the documented commands. Beginning anew if the third step is old would guess, and restart a fleet three times for an operator who was only slow.

**Tests.** `RepeatedMaintenanceTest.aRotationIsUnderWayUntilItsEndHasBeenSaid` failed before. `FleetRotationTest` checks the same sentence.
