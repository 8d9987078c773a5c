# A slow call is probed, not repeated

**Problem.** A frozen node keeps its connections open, so nothing fails until a timeout. The usual cure is to send a second
call after a delay. But the same routes carry calls that are rightly slow: a sweep's batch of rows, an audit's scan, a
32 MiB commit, a commit waiting on a seal.

**To copies.** After 10 ms the caller sends the copy a probe. The request goes to a second copy only if the probe is not
answered within 20 ms (or four times the usual), or says that the copy is behind. Compared in the seeded world: one caller,
10,000 calls in 10 s over three copies, 200 of them lasting 200 ms, one copy frozen for 2 s; one seed.

| rule | long calls sent | probes | short calls over 5 ms | worst short call |
| --- | --- | --- | --- | --- |
| never a second call | 200 | 0 | 2 of 9,800 | 2,000 ms |
| a second call after 20 ms | 600 | 0 | 0 | 1 ms |
| probe first (chosen) | 201 | 1,280 | 0 | 1 ms |

The losers are two-line changes to `CopyRoute`. The timer triples exactly the work that is dearest. The surprise was the
first row: choosing the copy with the fewest open calls already steers a lightly loaded caller away after a call or two, so
p99 was 0.95 ms in all three. Hedging is for the calls that are caught, and for callers with many open at once. In the last
two rows no short call happened to be caught; one that is waits about 40 ms.

On an overloaded machine, probes were late everywhere and 2% of a gateway's calls were hedged. A second call now goes only
to a copy that is not itself in doubt.

**To the ledger.** Only one member can answer, so silence is no reason to send anything. A call that is 150 ms old makes the
caller hold a small long poll at each other member, answered the moment that member leads. The request is sent again only
then, with the first call left open. Failover so costs the election plus about 20 ms, whether the old leader is dead, frozen
or cut off. Polling each member in turn was rejected on paper: it sends large commits to followers, and a thousand nodes
would do it at once, during the election.

**Brief calls do go twice** (`c08f8dc`). The 40 ms above is more than the whole 25 ms target, and a store on one core stalls for
that long whenever it collects garbage. A read of a few objects costs about what a probe does, so it now goes to a second copy
after three times the usual latency. A budget of one call in ten keeps overload from feeding itself. On a crowded machine at
6,000 commits/s, gateways hedged 53 of 5,735 calls a second. Its own effect on p99 was not measured apart.
