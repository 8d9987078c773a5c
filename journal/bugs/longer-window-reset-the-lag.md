# A longer window put the reclaim lag back to 0

- **Found by** an independent tester (a model), on real processes. It came with the fix for [a longer window](longer-window-lost-the-trash.md), and was never released.
- **How it showed.** The collector was dead and the lag was 25 s. The window went from 3 s to 4 s. Six seconds later the lag was 5 s, and every orphan was still there.
- **Cause.** `GraceClock.waitedMs` was capped by the time since the floor had last been inside the window. The oracle had been loosened in the same way, so it could not object.
- **Fix.** A change of the window moves the start of the wait by the time that it adds, in the saved field that holds use. Shortening the window gives back what has not yet passed. The oracle's `Window` shifts its due times likewise.

| option | built | result |
| --- | --- | --- |
| Stop the lag for the added time, as a hold does | no | An hour's window would show an old lag for an hour, with nothing overdue |
| Keep the added time in memory only | no | After a restart the lag would include it |
| Take the added time off once, in the saved state | yes | It changes derived state, so it waits for cluster version 5 |

- **What it costs.** Until an upgrade from 0.3.0 is finalized, the lag includes the added time, and so reads too high. No test covers that.
- **Tests.** `LongerWindowStoriesTest.theLagLosesOnlyTheTimeThatWasAdded` and `shorteningTheWindowAgainBringsTheLagBack`. Both failed before, with the oracle's `HIDDEN_LAG`.
