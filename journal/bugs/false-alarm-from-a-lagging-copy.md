# The search for detached sets in use raised a false alarm

- **Found by** the simulator, in one seed of 1,500, after a change to the early probe had shifted its timing.
- **How it showed.** "A sweep met object 77838, which has no index row", so a sound index was built again.
- **Cause.** That search ignores uses, so it passes objects that are newer than its position. It then read one again, at its own position, from a copy that was three seconds behind.
- **Wrong guess.** That an object in use had been confirmed on a lagging copy. That could happen too, and a descent now keeps rows that are newer than its position from being confirmed.
- **Fix.** For a search whose horizon lies beyond its position, a missing row means "not known". Sweeps that reclaim still raise the alarm.
- **Test.** The seed failed before the fix and passed with it, on the same sources otherwise. There is no story for it; the seeds' rule against alarms guards it.
