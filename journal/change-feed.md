# The change feed lives in the ledger's state

**Problem.** Applications need every commit's written ids, for at least a grace window, from any gateway and after any restart. The log cannot give that:
it is cut within seconds, and must be, since it holds bodies that have to be erased. And 900 subscribers must not load the ledger.

## Where the history is kept

Only the last option was built. The others were judged by reading the code.

| option | why not, or why |
| --- | --- |
| In each gateway's memory | A gateway that has just started has nothing, and a restart of the cluster would empty every application's cache |
| In the stores, by partition | Catching up would ask all 256 partitions and merge their answers, and every copy of a partition would have to carry it |
| In the index | It can be thrown away and built again |
| The log's archive, which has no bodies | It keeps every reference of every write, so one edit of a wide folder would cost megabytes for a window. Archiving also reads the log back from disk |
| **Pages in the ledger's table** | Written in the save that already happens each second, from batches that are already decoded. A member that copies a peer's state gets them with it |

Each page names the TID that it follows. So no row has to say where the feed starts: an upgrade, an import and expiry all show as a gap before the first page that fits.

## Sharing the work

Every subscriber gets every commit, so 900 of them at 4,000 commits/s are 3.6 million commits to deliver each second. What can be saved is the number of messages.

- A gateway keys its requests to the leader by TID. Subscribers that keep up have the same TID, and so share one request. There is no loop that follows the ledger, and an unused feed costs nothing.
- Those who wait are woken on a common beat, of 1 ms for every five of them. That keeps them on the same TID, and bounds a gateway's replies at 5,000 a second.
- A stream's frame is encoded once for all who want the same stretch.

My first design let the request to the leader linger, in place of the subscribers. A caller without a wait would then have been delayed by the subscribers' beat, or, if it could
cut the lingering short, would have woken them all.

A stream reads its next reply only when the last has left. So a slow subscriber holds one reply, and needs no queue and no rule of its own: it falls out of the feed, and is told so.

In a trial on six shared cores, at 1,000 commits/s, 300 subscribers on two gateways caused 55 to 61 requests a second to the ledger. The manual has the figures from a quiet machine.

## The client's cache

The cache reads what it lacks at its own TID, not at the newest, so that hits and misses make one snapshot. An entry is made before its object is read, and filled only if it is still there.
Otherwise a commit that the feed reported during the read would be missed.
