# A standby was promoted with an earlier window and sweep limit

**Found by** an independent tester (a model).

**How it showed.** The primary's window was lengthened while the follower was away. The standby was promoted while it caught up, and got the earlier settings, "as in the old database". A second `promote` also said that reclaiming was paused, after `resume`.

**Cause.** The follower looked the settings up only at the start and the end of a round. `promote` had a race of the same kind, found by reading: it copied the settings first and promoted afterwards, while the follower went on. A `promote` that timed out also left its sweep limit behind, which the next took for the operator's own.

**Fix.** `StandbyWriter` looks the settings up for each step's own TID. The ledger takes them in the same turn as the promotion. `promote` reports what is then in force, and says that it changed nothing if the standby was promoted before. Setting them from the command afterwards lost as the only measure, since a kill would leave them unset.

**Tests.** `BackupReplayTest.eachStepHasTheSafeguardsOfItsOwnTid`, and `StandbyTest.itTakesNothingButThePrimarysChangesUntilItIsPromoted`.
