# After a long stop, an idle database said that its windows were late

- **Found by** an independent tester (a model). It came with [counting time with no leader](lag-leaves-out-time-with-no-leader.md).
- **How it showed.** After 10 minutes of `down`, an empty database said that the promise was suspended, for a whole window. `WinnowWindowStopped` would have fired as long.
- **Cause.** `GraceClock.delayMs` measured from the oldest mark in the window, whether or not a commit's window was open. The alert went by the delay's size.
- **Fix.** It measures from the last mark before the oldest commit whose window is open, and a database with only its founding commit has no delay. The alert goes by the last 10 minutes: the delay's growth, or how often the clock stood still.
- **Not taken.** Measuring from the mark that covers the commit. That mark can follow the stop, and a late window would then look punctual.
- **Left.** The ledger does not know whether a commit detached anything, so any commit within a window before a long stop suspends the promise until its window ends.
  So does one within a mark's spacing after it: a 6,000th of the window, and at most a minute. Once there is a second commit, the founding one counts like any other.
  If only a stalling leader slows the clock, the delay levels off after a window and the alert ends. The status still shows it.
- **Tests.** `LostTimeStoriesTest.noWindowIsLate…`, which failed before, `aLongWindowThatOpenedJustBeforeTheStopIsLate`, and `monitoring/alerts.test.yml`.

`LostTimeStoriesTest.noWindowIsLateIfNothingWasDetachedBeforeTheStop` shows what is left, and is expected to fail.
