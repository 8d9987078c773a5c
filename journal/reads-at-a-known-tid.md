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

A gateway and a store that have both not heard of a recovery may still answer at a lost TID. The answer is then true of the history that was named.

## Choices

These were weighed by reasoning, and only the first was built.

| option | |
| --- | --- |
| **The gateway walks breadth first, a round trip to the stores for each level** | Nearest first across partitions, and one budget |
| Each store follows references inside its partition | Fewer rounds for chains, but a partition spends its share on far objects while near ones wait |
| Plain store reads for the referents | They give all or nothing, so one chunk of an attachment would spoil its partition's round |
| A flag on `read` | A client that set it would change what `read` promises. A separate call keeps that one linearizable |
