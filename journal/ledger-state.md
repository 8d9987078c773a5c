# What the ledger keeps, and how it confirms that it leads

**Request ids.** Ten minutes of them are 2.4M at 4,000 commits/s and 12M at 20,000. A Raft snapshot that held them would
rewrite 77 to 384 MB at every cut, and we want to cut every second, because the log's bytes count toward time to space.
So the ledger saves its own state, with one new row of request ids for each save, and Ratis's snapshot is only a place in
the log. In memory they are 256 flat tables. One large table would stop commits while it grew, and a map of objects would
give the JVM 12M more things to trace. Keys are 128 bits: at 20,000 commits/s, 64 would collide about once in three years.

**A copied state must bring the log with it.** The first sketch gave a wiped member only its peer's state. But that state
is ahead of the cut, and the commits in between may be on no store yet. The member would vote and acknowledge as one of
three copies of commits that it did not hold, and wiping members one after another, while the stores lagged, would lose
them. The copy now includes that stretch of the log, with bodies. Found by reasoning, before any test.

**Confirming leadership.** A read of the newest state needs a leader that still leads. Ratis offers a heartbeat round for
that. We commit a batch instead, empty if need be. It costs an idle cluster an fsync for a read, but a loaded one nothing,
since the read rides on a batch that was going anyway; and it needs no second path through the restart rule. The answer is
the position when the question *arrived*, which stores have had a whole commit's time to reach. "Nothing" was a wrong guess:
under load a read then took longer than a commit, and [read-path.md](read-path.md) replaced this.

**Validating again too often.** The plain rule is to validate again if an object was written after the oldest answer.
With idle partitions that fires on the commonest case, a client writing what it has just written: the other partition's
answer is older than that write. The leader now lets a write pass if the object's last write is exactly the version that
the commit expects. This too was reasoned, and is covered by the simulator.

**Open sweeps are not replicated.** A new leader's first record ends them all, so followers need only the counts in
`Execute`. A 50M sweep that meets an election starts again; we accepted that for a ledger that never saves a large set.

**`analysedTid` is.** It comes from heartbeats, which a new leader has not heard, and with every collector down it would
have gone back to zero. The leader writes it to the log before it shows it.
