# An election as soon as the leader's process ends

**The problem.** After `kill -9` of the leader, commits stopped for over a second. The target is 0.5 s. A Ratis follower sleeps for 500 to 900 ms before it looks at the clock, so it may notice two timeouts late.

| option | outcome |
| --- | --- |
| Timeouts of 150 to 270 ms | 0.6 to 0.8 s in an earlier trial. The same setting deposes a leader whose followers have slow disks or links, and elects during any pause |
| Raise the term at once, as a leader that retires does | One follower with a bad connection could then depose a sound leader |
| **Members keep a call open to each other, which fails when the process ends** | Chosen. A slow or frozen leader closes no connection, so it changes nothing for those |

A follower whose call fails asks all members how they stand. If none leads, it forgets its leader, so that it may give a pre-vote. Only the first member with the newest log stands, since two would split the vote.
The election is an ordinary one, and needs a majority that has lost the leader too.

## What the time went to next

On four crowded cores the pause was still 0.6 to 1.4 s. The members' logs showed why.

| step | ms | now |
| --- | --- | --- |
| waiting to see whether the connection had only been reset | 60 | A connection that had lasted is dialled again at once |
| the first request for a vote | 170 to 330 | Followers had no connection to each other, and this was TLS in cold code. They now greet each other every 5 s |
| both rounds of voting, with their fsyncs | 30 to 45 | |
| Ratis becomes leader, and commits an entry | 100 to 180 | Followers load a leader's classes beforehand |

We suspected the gateways' pauses between retries. In the simulator every client has committed twice within 40 ms of the new leader's first record, so they are not the cause.

## Figures

The longest time without a commit, when the leader is killed at 80% of the peak rate. Three runs each, on a quiet machine with 32 cores.

| | s |
| --- | --- |
| before | 1.15, 1.34, 1.44 |
| the open call and the greeting | 0.56, 0.58, 0.63 |
| also dialling again at once, and loading the classes; not timed apart | 0.42, 0.48, 0.52 |

The rates were 11,300 to 13,000 transactions a second. Under a light load on four crowded cores, one kill each stopped Winnow for 0.56 s, and etcd for 0.95 s.

A machine that loses power or its network closes nothing, and still costs the timeouts.
