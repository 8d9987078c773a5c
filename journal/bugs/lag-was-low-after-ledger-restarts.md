# The reclaim lag was two seconds too low after restarts of the ledger

Open. The cause is not known.

- **Found by** the simulator, with seed 112224 at `de720754`. No other of 19,000 new seeds showed it. The same seed is clean on 0.5.0, which proves little, since any change reorders a seed.
- **How it showed.** `HIDDEN_LAG`: an orphan had been overdue for 2,926 ms, and the status showed 646 ms. Nothing was lost.
- **What the trace has.** The orphan's first set was ended by a hold. Its second was closed with the right due time, and 7 ms later every ledger member restarted, and soon again. Holds and the window changed several times meanwhile.
- **A likely relative.** An independent tester (a model) saw the lag about 6 s too low near faults, on real processes of 0.5.0.
- **No test yet.** A seed that is expected to fail would pass by luck after any change. It needs a story, and we would begin with a restart just after a close.
