# More orphans than heap

**Problem.** Users of other collectors have met a set of garbage that was too large to collect. Ours holds bitmaps and no
rows, so we expected a test with small heaps to pass at once. `SmallHeapTest` imports one component of 2.2M objects with
176 MB of bodies, and reclaims it in one Execute, on real processes with 80 MiB of heap each.

It failed six times before it passed, and never in the sweep: each time the store ran out of heap during the import.

| guess | what we did | result |
| --- | --- | --- |
| Unsaved rows (192 MiB), the row cache (96 MiB) and each feed's tail (128 MiB) have fixed bounds. A node may be given as little as 166 MiB of heap | Below 1 GiB of heap they shrink in proportion | A real fault, found by reading; not this one |
| An importer keeps 192 MiB in flight, and a store holds each request until it is saved | A node refuses requests over 256 KiB while a sixteenth of its heap is in unanswered ones. Callers already retry | Likewise |
| ZGC's pages, then G1's large arrays, waste too much of so small a heap | The serial collector, and 80 MiB for 64 | It still ran out |
| None: we took a heap dump | 63 of 72 MB of arrays were half-received messages | That was it |

Large messages took turns on a connection, piece by piece, so that a huge one cannot hold up the rest. But then all of them
are begun at once, the receiver sets aside memory for each, and no bound on requests sees them until they are whole. Now
the four oldest take turns. The dump should have come first: it took a minute.

**Not shown.** The ids alone are 18 MB as `long`s, so the test proves that no node holds the rows or bodies of the set, and
not that none holds an array of its ids. A set with more than 80 MiB of ids takes too long for a test.

The same scaling lets the simulator run with buffers of a few bytes, so that saves, back-pressure and reads of the log from
disk happen all the time.

## Commits that are large for the heap

**Problem.** Legal commits of 32 MiB stopped ledger members: three in a row at a `memory-mib` of 512, 12 at once at 1024, 30 at
once through six gateways at 1536. We suspected the ledger's fixed queue of 192 MiB.

This time the dump came first, and the queue was not full. A leader with 409 MiB of heap died with two commits under way and
eight or nine arrays of 32 MiB: the request, the decoded body, the encoder's buffers, the entry (which Ratis's cache holds whole
for the sake of any one piece), the feed's tail and the answer to a pull.

| option | verdict |
| --- | --- |
| Remove the copies | It changes the codec, the log and the feed, which every commit passes through |
| Refuse to start below 1 GiB | A default cluster on a machine of 8 GB would not start, though its commits are small |
| Let the smallest heap bound one commit, and the commits under way | Chosen: `CommitMemory`, at the gateway and at the leader, which hears each heap's size with the heartbeats |

Floods at 256 MiB then stopped members three more times, each with its dump:

| what we saw | what changed |
| --- | --- |
| ZGC gave up with about 110 MB of arrays in 204 MiB, under commits of 100,000 small writes | G1 below 2 GiB. A write weighs 200 bytes more than its content |
| The limit, a twentieth of the heap, forgot what a node needs when idle, and a feed has three tails | An eighteenth of what is left after 80 MiB. Tails are halved under 1 GiB |
| A follower split several commits of references at once for a lagging collector. A reference is one byte in the log and tens when split | A small heap reads the old log 256 KiB at a time |

With a follower down, a leader still died at 1024, with 14 whole entries in Ratis's cache. Copying each piece, so that it would not
hold its entry, did not help: the next dump had 266 MB in a cache bounded at 51. Ratis then drops one segment for each signal, and
signals that come together count as one. `Eviction` now asks until the cache fits, through methods that are not public.

Four more bounds came from reading, and no dump shows that they were needed. A request counts from its first frame, since six
gateways could each have four half-sent. The old log's cache kept 32 stretches whatever they weighed. The leader's memory of recent
writes grew with their rate. Ratis's cache, a connection's backlog and the gateway's budget were fixed.

**Not shown.** The factors are measured, not derived, so a shape of commit that we did not try may still be too much for the
smallest heaps.

## Reads that are large for the heap

**Problem.** A read could be 128 MiB whatever the heaps were, and a gateway counted it only once it had the reply. Floods on a
local cluster, one run each:

| `memory-mib` | reads | before | after |
| --- | --- | --- | --- |
| 1433 | 16 at once, of 128 MiB in one partition | all three stores stopped | every node lived |
| 256 | one of 100 MiB | all three stores stopped, as the gateway tried each in turn | `TOO_LARGE` |
| 256 | 16 at once, of 16 MiB, through four gateways | all three stores stopped | every node lived |
| 256 | 200 at once, of 4 MiB | a gateway stopped | every node lived |

| option | verdict |
| --- | --- |
| Stores refuse what their heap cannot hold | The largest read would depend on how its ids fall into partitions |
| Stores report sizes first | A round trip for every read, or a new message |
| The gateway asks in pieces, halving until one fits | Chosen for stores: `Pieces`. A refusal costs a store no body |
| Try within a small allowance, then wait for one eight times as large | Chosen for gateways: `ReadMemory`. A large read may fetch some objects twice |

A fixed first allowance would not do: 16,384 calls of 256 KiB are 4 GiB. Each first try takes a 128th of what is left of a pool instead, so
it never waits. A turn lasts until the reply is encoded, since a reference is 3 bytes to the `Budget` and 8 or more in the message.

With that in place a gateway still stopped at 256, after reading 40,000 objects of 1,024 references: `Sightings` could keep 128 MiB of
them. It now keeps the latest 2,048 wide ones. Two more came from reading: a store's turn counted no references, and a JSON reply was charged as
its protobuf.

**Not shown.** A store's turns are for each lane and its backlog is for each connection, so neither is bounded for the node as a whole. We tried up to four
gateways, with one or two lanes in each store.
