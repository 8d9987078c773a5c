# The lags left out time in which the ledger had no leader

**Found by** independent testers (models), twice. The second saw 28 s for an orphan that had been due for 121 s.

**Cause.** `Lags` measured on the log's clock, which does not run while there is no leader, or a stalled one. That is right for windows, and wrong for what was already due.

**Fix.** A new leader's first tick logs the gap as lost time (`Interregnum`), as a stalled leader's already did. `LostTime` remembers where on the log's clock the gaps lie, and all five lags and
`windowDelayMs` count those after their start. A status first has the lost time logged. Holds are taken off in true time too. The oracle now counts true time.
`promiseKept` had stayed true however late a slow clock made windows end. It is now false once that delay and the lag make 10 minutes.

| option | why not |
| --- | --- |
| Always measure the gap by the time of day | An election between skewed members would show a broken promise, or hide one. A member that has seen ticks made since it started checks it against its monotonic clock |
| Use only that monotonic clock where there is one | It is short by as much as the ticks came late. In seed 1181, of a storm of elections, that hid a second |
| Take the time of day from the last TID | TIDs stay ahead once a clock has been, so ticks carry it |
| Add the gap to the log's clock | Holds would expire, and orders and request ids be forgotten, on the word of a wall clock |

**Costs.** Work that is not known to be done counts as lagging, so for the first seconds after an outage the lags show its length even if nothing was due.
If the whole ledger restarts with a wrong time of day, the gap is wrong by as much. No node can know better, and only the status depends on it.

**Tests.** `LostTimeStoriesTest`, `GraceClockTest.aWaitCountsEveryStallSinceWithLittleMemory`, `MonitoringTest.windowsThatEndTenMinutesLateSuspendThePromise`.
