# A sweep's late ranks hid an old orphan from the reclaim lag

- **Found by** `ReclaimLagStoriesTest.aSteadyTangledLoadOnSlowCollectors`, with seed 1, once other changes had moved its timing.
- **How it showed.** `HIDDEN_LAG`: an orphan was 44.7 s overdue, and the status showed 37.6 s. The orphan was still queued, so only the figure was wrong.
- **Cause.** A thorough sweep took 30 s to keep a candidate by a path from other garbage. That garbage was reclaimed and released meanwhile. So the `Rerank` gave the candidate a support, and queued the path's top in its place.
  Until every copy has applied such a record, `Handovers` counts it. It dated the record by the sweep's horizon, as if only a later use could leave a line without support. These orphans were 7 s older, and the ledger keeps its best reading.
- **Fix.** A `Rerank` names the least due TID of the candidates on its paths, from rows that the sweep reads anyway. A path that is too long to hold is lowered before all its rows are read, so its records count as older than any work.
- **Options.** To count every `Rerank` so would let a steady stream of them hold the lag's date for ever. The date of the sweep's own job would miss an older candidate of another partition on the path.
- **In an upgrade.** The field needs cluster version 6. At first the horizon still dated a record without it, which kept the fault. Now such a record counts as older than any work, so the lag can only be too high until the upgrade is finalized.
- **Tests.** That story. It fails again if the ledger alone ignores the new field. `HandoversTest` has the record without one.
