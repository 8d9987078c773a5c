# After a long stop, an idle database said that its windows were late

- **Found by** an independent tester (a model). It came with [counting time with no leader](lag-leaves-out-time-with-no-leader.md).
- **How it showed.** After 10 minutes of `down`, an empty database said that the promise was suspended, for a whole window. `WinnowWindowStopped` would have fired as long.
- **Cause.** `GraceClock.delayMs` measured from the oldest mark in the window, whether or not a commit's window was open. The alert went by the delay's size.
- **Fix.** It measures from the last mark before the oldest commit whose window is open, and a database with only its founding commit has no delay. The alert goes by the last 10 minutes: the delay's growth, or how often the clock stood still.
- **Not taken.** Measuring from the mark that covers the commit. That mark can follow the stop, and a late window would then look punctual.
- **Second fix.** Two cases were still late for nothing: the founding commit, once there was a second one; and a commit within a mark's spacing after the stop, which is 14 s of a day's window.
  The clock now knows the founding commit, and the last mark takes up the time that is lost until the next commit.
- **Not a bug.** A commit that detached nothing before the stop also suspends the promise, and a test once demanded that it should not. But every write either replaces a version or hangs from one that does, or else creates an orphan.
  A replaced body is erased only after its window, so it is just as late, and the promise covers it. Counting only commits that drop a reference would have hidden that. The test was replaced by `theWindowOfAnOverwriteIsLate`.
- **Left.** The log does not say whether a replaced body was empty, and a commit that writes nothing counts like any other. So does one that gets in before the new leader's first tick, within 100 ms.
  If only a stalling leader slows the clock, the delay levels off after a window and the alert ends. The status still shows it.
- **Tests.** In `LostTimeStoriesTest`: `noWindowIsLate…`, `theFoundingCommitHasNoWindowToBeLate` and `aLongWindowThatOpensJustAfterTheStopIsNotLate`, which failed before, and `aLongWindowThatOpenedJustBeforeTheStopIsLate`. Also `monitoring/alerts.test.yml`.
