# Two judges undid each other's work

**Found by** [the run on 64 machines](../where-the-time-goes.md). The walks of a 50M detach ended 465 s after it, and the verdict came at 725 s, on the sixth attempt.

**Cause.** Gathering 50 million ids kept the judge's loop busy for 4 to 6 s at a time, on a quarter of a core. The next copy asks the leader twice, with a second's patience, and then takes the lead. Its first record broke the first judge's run.
It gave the lead back once its probe was answered. The first judge adopted its walks, gathered them again, and so stalled again. That the probes were missed is our reading: both nodes logged failed attempts in turn, and the first one's heartbeats had gaps.

**Fix.** A leader was allowed to lag by ten seconds, but to be silent for only one. The probe now waits those ten seconds. A dead process refuses at once, and a dead machine leaves the topology, so neither is replaced later than that.
This holds for every partition's sweeps too.

**Rejected.** Remembering the last answer for ten seconds also delays the takeover from a killed process.

**Test.** `FollowingTest.aLeaderThatIsBusyForSomeSecondsGetsNoRival` fails without the fix.
