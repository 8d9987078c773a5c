# A fast clock on the leader ended holds and leases early

- **Found by** reading, after [windows were fixed](fast-leader-shortened-windows.md).
- **How it showed.** In the simulator, with the leader's clock at twice true time, a hold of 60 s was gone after 58 s, and a prepared transaction with a lease of 20 s could not be finished after 18 s.
- **Cause.** What the leader's clock gains on the median member's was taken off the window's clock only. Holds, leases, maintenance and lags are on the log's clock, which stayed the leader's.
- **Fix.** The gain is taken off the log's clock, from which the window's follows. That is one line, and it covers all that is timed by the log. The gain counts as lost time, so lags still go by the faster clock, and the status shows by how much windows end late. The first fix left that out, as an independent tester (a model) found.
- **The option that lost** was to put off each hold and lease by the gain, as an outage does for leases. That needs a record for each, every second.
- **Cost.** While only two clocks answer, the slower counts, so a slow one stretches holds and leases as it does windows.
- **Tests.** `FastClockStoriesTest.norDoesAFastLeaderEndAHoldEarly`, `norALease` and `theStatusShowsTheTimeThatIsLeftOut`.
- **What is left** is what windows have too: the gain of about one second, and that of the first two seconds of each term, shows only after it has been logged.
