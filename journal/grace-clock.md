# The grace window's clock

**Problem.** The window must never be short in true time, whatever clocks and leaders do, and orphans should go within
2 s of its end.

**First idea, dropped before it was built.** Count only the time from one tick's commit to the next tick's proposal. That
is plainly safe, but it leaves out every tick's commit latency. At 2 ms in each 100 ms the clock runs 2% slow, which is
12 s over a 10-minute window: six times the target, and invisible in any test with a 5 s window.

**Choice.** Count all the time between proposals, up to 500 ms a tick, and put the caution in the stamp. A tick is
proposed only after the one before it has committed, so everything up to tick k was committed before the clock read what
tick k+1 says. The floor moves to tick k once that later reading is a window old. The error is one to two ticks, always on
the long side, and it does not add up.

**Holds and changes of the window** race with ticks: a tick made from the committed state could pass a hold that is
ordered but not yet applied. We did not keep a second, speculative copy of the clock. Those two orders and ticks take
turns instead (`Timekeeper.inTurn`), which delays an order by at most one commit.

**Memory.** A mark for each tick would be 864,000 for a one-day window. Marks are spaced at a 6,000th of the window, and
a minute at most. Under a hold, all expired marks but the newest are dropped; if the window is then raised, the floor
waits for that one, which errs toward keeping.

**Due times.** `explain` and `preview` first worked them out from the time of day in TIDs, and called that an estimate. With a leader's clock 21 hours
back, TIDs hardly advance: the independent check was shown 7 minutes for a subtree that went within 3. They now ask the ledger, which reads these marks (`5b1d5e5`).
