# The judge on 64 machines, and 200 million objects on 1,000 nodes

## The questions

One machine cannot answer these: it holds 30 nodes at most, its nodes are equally fast, and its network costs nothing.

1. **64 one-core machines.** One judge now walks for the whole cluster, and each of its steps crosses a network. Does it keep up with 4,000 commits/s, and how soon is
   a 50M burst among 200M ready? Do parked releases and pacing by harm bring the space back sooner than the 263 s that the purge took?
2. **1,000 nodes.** Does the bootstrap end, which it did not on 749 machines? Do the hub, the race and a burst with kills pass their check, and does a rack that is cut off come back?
   Does the ledger's CPU for a commit stay within 1.5 times that of the first run?
