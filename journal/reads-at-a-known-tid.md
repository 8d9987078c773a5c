# Reads at a known TID

## The problem

With a trial ZODB storage, one cold Plone page made 2,136 reads, one after another, and took 5 s. A read of 100 ids took 1.9 ms and one of a single id 1.2 ms, so the cost was the trips.
All were at one snapshot, and yet each asked the ledger's leader, which asked a majority.

## What the leader was asked for

| a plain read learns | a fetch |
| --- | --- |
| When each object last changed, so that a copy which is behind can answer | waits for a copy to reach the TID itself |
| That the TID is not in the future | remembers the newest position that its loop has heard of. Above that it is a plain read, so a wrong TID is refused at once and never waits at the stores |
| That the gateway's topology is current, to judge the history | needs the history. A copy answers only a caller that knows its term, so the history is judged again after the last answer |
| Whether an import is open | remembers the leader's last answer |
| What has been reclaimed | does not know. If any object asked for is missing it becomes a plain read, so no answer shows half of a sweep among those |

A gateway and a store may both not have heard of a recovery, so [the leader's last answer lasts for one second](bugs/fetch-answered-at-a-lost-tid.md).

## Choices

These were weighed by reasoning, and only the first was built.

| option | |
| --- | --- |
| **The gateway walks breadth first, a round trip to the stores for each level** | Nearest first across partitions, and one budget |
| Each store follows references inside its partition | Fewer rounds for chains, but a partition spends its share on far objects while near ones wait |
| Plain store reads for the referents | They give all or nothing, so one chunk of an attachment would spoil its partition's round |
| A flag on `read` | A client that set it would change what `read` promises. A separate call keeps that one linearizable |

## Measured

A script made a Plone 6.2 site of 480 items and 42,710 objects. The loads of five cold pages were recorded, as its administrator sees them. The graph was then copied to a cluster of 11 nodes, with bodies of the same sizes,
and a small client replayed each page's loads with `fetch`, starting from an empty cache. It is not the ZODB storage, and only calls and bytes were counted. Three of the pages, one run each:

| asks for | `referents` | skips what it has | a document: calls (MB of bodies) | a folder | a search |
| --- | --- | --- | --- | --- | --- |
| the loads themselves | | | 2,341 (0.9) | 612 (0.6) | 1,423 (1.1) |
| the missing object | 20 | no | 393 (2.7) | 202 (1.8) | 417 (3.4) |
| | 100 | no | 964 (3.0) | 120 (2.0) | 269 (3.5) |
| | 300 | yes | 1,531 (3.1) | 121 (2.7) | 289 (3.7) |
| | 1,000 | yes | 328 (4.3) | 137 (4.0) | 284 (4.8) |
| | 3,000, in 2 MiB | yes | 1,636 (3.3) | 126 (3.1) | 128 (5.1) |
| also its referrer | 100 | yes | 270 (2.7) | 73 (2.1) | 185 (3.9) |
| | 300 | yes | 241 (3.2) | 59 (2.6) | 160 (4.1) |
| | **1,000** | **yes** | **152 (3.6)** | **56 (3.0)** | **163 (4.3)** |
| | 1,000 | no | 166 (4.7) | 67 (4.6) | 342 (67.9) |

The guess that a larger budget always helps was wrong. The likely cause: a walk that ends just above the leaves, such as at a BTree's buckets, leaves each leaf to be a miss that brings nothing along.
Asking for the referrer too brings the leaf's siblings, and then more is better. The server needed no change. The target was 200 calls.
