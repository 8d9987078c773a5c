# A standby waited where it should have refused

`audit` on a standby waited for the promotion. `explain`, `preview` and `referrers` blamed a collector, after up to 30 s, and `list-commits` blamed an import.
A folder in format 4 that had no log yet was loaded whole, and the standby then stopped for good at the first commit.

**Fix.** Each of those calls says at once that this is a standby. Operators' calls are `INVALID`, so that clients do not repeat them. A folder in format 4 is refused before the load, with the advice to finalize.

**Tests.** `StandbyTest.itTakesNothingButThePrimarysChangesUntilItIsPromoted`, and `BackupReplayTest.aFolderInTheOldFormatIsRefusedBeforeTheLoadEvenIfItHasNoLogYet`.
