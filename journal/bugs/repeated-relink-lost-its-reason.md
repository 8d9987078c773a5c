# A slow relink of a reclaimed object did not say why it failed

**Found by** CI, on a slower machine: `OperatorCommandsTest.aHoldAndThenAPauseKeepAnOrphanPastItsWindow`. It failed in one of two runs on eight crowded cores.

- **How it showed.** `relink` printed "this call was refused before, and a refusal is final; get a new ticket (CONFLICT)", and not `DANGLING_REFERENCE`. An operator would try again for an object that is gone.
- **Cause.** The gateway took a dangling reference for a commit that had been overtaken, and tried 20 times, each with a refusal in the log. If that took over 2 s, the client repeated the call. The first attempt then barred the request id, and the repeat learned only that.
- **Fix.** Each try first reads the objects' states. So the call is refused at once, and every repeat finds the same reason. It costs a relink one read without bodies.
- **Not chosen.** Storing the reason with the bar would change a record, and keep the 20 tries.
- **Wrong guess.** The test's `preview` can be incomplete if the judge is 1.5 s behind. That race is real, and is gone too, but no run showed it.

**Test.** `UndoStoriesTest.everyAttemptToRelinkAReclaimedObjectGetsTheReason`, which failed before.
