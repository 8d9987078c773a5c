# A hold from an old TID took over another hold's floor

**Found by** an independent tester (a model). A hold was added from a TID that another hold had kept beyond the window. When the other was released, older orphans stayed. Jobs that hand a hold on would never have let the floor move.

**Cause.** The floor can stand only at a mark, and all expired marks but the newest were dropped, also those above a held floor.

**Fix.** Expired marks above the floor stay. Beyond 2,048, every other one goes, so a hold from long ago starts somewhat early. Using the TID itself as the floor would need the last commit at or below it, which the ledger does not know.

**Test.** `GraceClockTest.aHoldCanStartBetweenAHeldFloorAndTheWindow`.
