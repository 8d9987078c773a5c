# One cut link from a collector to the leader stopped all reclaiming

- **Found by** an independent tester (a model), on real processes with a relay. All 244 orphans were left after 660 s.
- **Cause.** The collector's log and heartbeats went through the relay, so the other copies left the judge and the sweeps to it. Its verdicts go straight to the leader, and never arrived.
- **Fix.** When a copy's call to the ledger fails, the clock that it shows to probes stands still until the leader answers (`LedgerReach`). The next copy takes over once that clock is 10 s behind, as it does for a copy that lags.
- **Options.** A flag in the probe's answer needs a new format, and would make every copy act while there is no leader. The log's clock stands still for all of them then. Sending verdicts through the relay would cure only this one cut.
- **Cost.** Such a copy asks the leader again after a pause of a second. It also goes on working in vain beside the one that took over.
- **Left.** The status does not name the collector.
- **Test.** `ReclaimingGoesOnStoriesTest.anotherCopyActsForAJudgeThatHearsTheLogButCannotReachTheLeader`, which fails on the mutant `ledger_reach`.
