# A longer window took time off the reclaim lag that a hold had taken off already

- **Found by** the simulator, with seed 112224 at `de720754`. No other of 19,000 new seeds showed it. By its code, 0.5.0 has the fault too.
- **How it showed.** `HIDDEN_LAG`: an orphan had been overdue for 2,926 ms, and the status showed 646 ms. Nothing was lost.
- **A wrong guess.** Every ledger member had restarted 7 ms after the orphan's set was closed, which gave this file its name. The restarts only made the wait long.
- **Cause.** The orphan fell due, a hold stood for four seconds, and it waited three more. Then the window grew by 2.2 s. By the new window it fell due under the hold, so its wait was as long as before.
  The ledger kept one number, the moment from which the wait counts, and both a hold and a longer window moved that on. It had forgotten where the hold lay, and took the same time off twice.
- **Fix.** The ledger remembers when holds stood (`HeldTime`). Only a change of the window moves the start of a wait, and the time under holds since then is left out.

| option | why not |
| --- | --- |
| Take nothing off for a longer window once there has been a hold | The lag would be too high by the added time, which may be days |
| Remember only how long holds have stood in all | It cannot tell a hold at the start of a wait from one at its end, so it errs by up to the hold's length |

- **Cost.** The ledger's state has up to 256 pairs of times, from cluster version 7 on. Until the upgrade is finalized the lag is computed as before. A wait that outlasts 256 holds counts the oldest of them.
- **Test.** `LongerWindowStoriesTest.theTimeThatItAddsUnderAHoldIsTakenOffTheLagOnlyOnce` showed 9,557 ms for 26,811 without the fix. The seed itself takes another course on later commits.

## Not explained

An independent tester (a model) saw the lag about 6 s too low near faults, on real processes of 0.5.0. We do not know whether that had this cause, and have no test that shows it otherwise.
