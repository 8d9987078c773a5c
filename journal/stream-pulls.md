# Replicas pull the stream, and only busy ones pull eagerly

**Problem.** A read must see the newest acknowledged state, so a store has to know that the log holds nothing more for
its partition up to that TID. Telling every store about every batch is the quickest way and is all-to-all. Telling a
store only about its own records leaves it unable to answer.

**Pull, not push.** A replica asks for "my partitions after these positions" and the feed holds the call. The feed keeps
nothing about a puller between calls, a slow replica takes bigger answers instead of filling a queue, and failing over is
asking someone else. Pushing was not built. A batch is split and encoded once, when first asked for, so followers and a
leader behind relays do no splitting.

**When to answer.** Three rules were compared in the seeded world: 4,000 commits/s in 1 ms batches, two waits for the
newest position per commit at random copies, up to 0.5 ms of delay each way, and no cost for CPU. Each cell is the stores'
calls per commit, and then the mean wait.

| rule | 3 stores | 64 stores, 4 relays | 500 stores, 8 relays |
| --- | --- | --- | --- |
| answer at every batch | 1.51, 0.00 ms | 32.3, 0.01 ms | 72.1, 1.66 ms |
| hold; a waiting reader sends a `Hurry` | 0.65, 0.30 ms | 2.4, 0.51 ms | 5.5, 0.52 ms |
| hold; each read buys two eager pulls (the rule of 7878365) | 1.51, 0.00 ms | 4.5, 0.47 ms | 8.6, 0.51 ms |
| the same, only while reads come under 3 ms apart (chosen) | 1.51, 0.00 ms | 2.4, 0.51 ms | 5.5, 0.52 ms |

The first two rows are one-line changes to `Follower`. The third was the first guess, and wrong for a fleet: a bought pull
is used up by the next batch, long before the next read. It added 56 to 87% to the calls and saved nothing. The same runs
showed a worst wait of 200 ms, where a `Hurry` overtook its pull and the hold ran its course; sending it again brought that
to 6 ms.

**Relays.** At first every relay pulled from the leader. In a simulated fleet of 1,000 nodes with 16 relays, pulls were
21,000 of the leader's 30,600 messages a second, against 4,200 of 8,700 at 64 nodes. Pulling from followers would only move
that load to another ledger member, and lingering would delay every read and save no bytes. Now two relays pull from the
ledger and the others from those two, for one more hop.

**Wake-ups.** On real processes the feed's cost was threads waking, not bytes. Followers that nobody pulled from woke three
loops for each batch. Batches now wait in a queue unless a pull is being held.

**Telling a stalled feed from a quiet one** needs no extra message: the log ticks every 100 ms, so a feed that has nothing
new after a 200 ms hold is cut off. A silent feed's pull stays open while the next is asked, since a plain timeout short
enough for failover could never deliver a 32 MiB commit to a one-core node.

## Ten pulls a second where no reader waits

On 64 machines a store got 190 shares a second, in 40 pulls, and each pull cost each of its 12 copies a step. Pulls now begin 100 ms apart on a collector, and on a store whose last answer was short and had no reader waiting.
The time counts from the start of the last pull, so a quiet node, whose pulls are held, behaves as before. A waiting reader still rouses the follower at once. A detach shows in the trash up to 75 ms later.

A longer pause would have capped a lane at one answer of 1 MiB for each, 10 MB/s, until it was a second behind. So a follower no longer pauses after an answer that was cut short.

**Tried and dropped.** Letting no request buy a collector eager pulls, and counting the same position asked of several partitions as one request. With either, a large detach beside a slow collector took 5.3 s to judge in the simulator, not 4.6.
