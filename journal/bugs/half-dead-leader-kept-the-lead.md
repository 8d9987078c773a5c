# A leader whose entries did not arrive kept the lead

**Found by** an independent tester (a model).

**How it showed.** The way out of the leader's zone dropped packets of over 1,500 bytes. All commits stopped until the leader was killed. A leader with a thin link or starved cores stayed too, and the status called a follower behind.

**Cause.** Heartbeats are small, and nothing ended a term in which no entry committed.

**Fix.** [The leader is judged by its progress](../slow-leader.md), against what a follower could do. Its successor names it in the status.

**Also.** Ratis waits for a full stream on the thread that sends heartbeats, so a large entry on a thin link could cost the lead. `Appender` gives entries only to a stream that is ready.

**Tests.** `LeaderPaceTest` in virtual time, and `SilentLinkTest` on Ratis. `winnow chaos` has `drop-leaders-large-packets`, `thin-leaders-link`, `starve-leader` and `slow-ledger-disk`.
