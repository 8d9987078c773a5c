# A long build began again for ever, and a lost one waited for minutes

**Found by** independent testers (models), in 0.5.0. The first was shown in the simulator, and the others on real processes.

- After 75 minutes of sending, the new copies were 35 minutes behind the log and gaining. The owner gave the attempt up, and the next went the same way.
- A partial build waited 180 s for a partition that had no copy left, though the leader had long asked for another build.
- A deputy took over an attempt whose checkpoints were gone. Its audit knew after 15 s, but it waited 185 s for the stores.

**Cause.** The audit had ten minutes plus one window to succeed, whatever the copies were doing. And the calls with long timeouts never looked at whether the attempt still stood.

**Fix.** After ten minutes of failures, `CatchUpWatch` looks whether a partition that was behind has come further, or a collector has replayed more of the window. If so, the ten minutes begin again.
The long calls stop waiting when the owner's turn ends, or as soon as the audit knows that the checkpoints are lost.

**A wrong first fix** ended the turn at that moment. An owner that was still asking the copies to begin then stopped its reports, and a deputy took the lost attempt over, every 20 s for ever. Seed 100379 showed it, after 750 others had passed.

| option | why not |
| --- | --- |
| Add the build's own length to the patience | It is still a guess at the replay's speed |
| Wait only while the copies gain on the log | If they do not, a new attempt cannot either, and it throws away the rows |
| Never give up while a copy exists | One that has no room for the window would wait for ever. The next attempt does without the window |

**Cost.** A build whose copies are stuck is given up after 10 to 20 minutes. It used to take ten minutes plus one window.

**What is left.** Commits are not slowed for a build. If they outrun its copies for good, it never ends, and the status goes on saying that the index is being built.

**Tests.** Three of `BuildPatienceStoriesTest` failed before: with a second attempt, after 182 s, and after 188 s. The fourth shows that a build without progress still begins again.
