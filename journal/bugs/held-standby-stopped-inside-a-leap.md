# A hold stopped a standby half way through a gap

**Found by** an independent tester (a model).

**How it showed.** A standby under a hold met a gap with a sweep in it. It wrote the scan's objects, was refused the sweep, and could then not be promoted. The only way on was to release the hold.

**Cause.** A leap wrote first and reclaimed last, and only reclaiming can be refused for good.

**Fix.** A leap reclaims first. The ledger refuses that first step while the standby is still whole, and a later hold does not stop the writing.

**Options that lost.** Asking before the leap leaves a race as long as the scan. Calling the standby whole without the sweep would keep orphans in versions that the primary had replaced.

**Cost.** The parts with sweeps are read twice. More than a million ids take several steps, and a hold that comes between two of them still stops the leap until it is released.

**Test.** `BackupReplayTest.aHoldStopsItBeforeALeapAndNotInside`.
