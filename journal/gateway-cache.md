# Gateways answer hot reads from memory

**The problem.** Every read went to a store, and so did every conflict, twice. That was a message and two wake-ups each way for each partition, and it made the stores pull the log at every batch, so as to be current when asked.
On 64 machines the three that held the busiest partition had no idle time left. A trial with a preloaded cache and no bounds had gained 21 of 1,220 µs a transaction at saturation, 241 of 2,380 at 1,500 a second, and more beside other changes.

**The limit.** A linearizable read with no clock needs one round trip to a majority, which many reads share. Beyond that it needs one look-up, about 0.3 µs. Keeping a cache current costs one more look-up for each write, on each gateway.

## The rule

The cache is one more copy that may be behind. The leader already says, for each id of a read, since when it has not changed, and a store that has come that far may answer. An entry is held to the same test.
So the cache added no rule to the protocol, and the news that keep it current need no proof: what has committed is true whoever tells of it.

The trial's rule was that the cache is at the leader's position. That is wrong once: a store that a follower feeds can show an `Execute` before the leader has applied it, and the next read would bring the object back from memory.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| No news: an entry is used while the leader remembers that it has not changed | Every write through another gateway costs a miss, and the leader remembers 10 to 20 s. It is what remains where there are no news |
| The leader returns the objects that a gateway lacks | It would have to keep them for as long as they stay hot, and its loop is the one part that cannot be spread |
| Gateways pull a feed, as stores do | Relays would spare the leader. But it is a call for each batch, or else a read of what has just changed waits for a second trip. Relays also lack the ids of an `Execute` |
| Whole batches with each answer, as in the trial | They hold uploads, staged parts and the collectors' records. The gateway would have to keep every open set, and cannot know those that were open before it began |
| **A digest with each answer** | Chosen. Ids of all writes, contents of small replaced objects, and the ids that were reclaimed |

## What the first design got wrong

- **A gap cleared the cache.** Then each burst, huge commit or long pause would have sent all readers to the stores at once. Now each entry has a position of its own, and a gap only stops it from moving on. The same code then serves a cluster that is not finalized, and one with many gateways.
- **Each answer began at the position that the question named.** With rounds 1 ms apart and a round trip of 4 ms, the leader would have sent everything five times. It now remembers how far it has told each lane.
- **Erasing by a scan.** An entry that has missed news may hold a dead body. Two generations, of which the older is dropped whole, bound both size and age with no scan and no list.

## Conflicts

A first validation that sees a later version in memory doubts the commit without asking a store. The final one takes entries that are at the leader's position, as it would a store's answers.
It also needs to know that the commit's new ids are unused, or it would make a store hurry just for that. So the cache keeps the set of ids that were created since its last gap.
The refusal still follows the leader's recall of the request id, which is why a repeat of a stored commit gets its TID.

## What it costs

- A sixth of a gateway's heap, up to 512 MiB, and 4 MiB on the leader. A dead body stays in a gateway's memory for eight minutes at most, and never reaches its disk.
- A new leader empties every cache.
- An object that was expected in memory and proves stale takes two round trips, not one.
- With more than four gateways there are no news. Each would cost the leader the whole log, and serve a small share of the reads. The number is reasoned, not measured.

[one-thread.md](one-thread.md) has the figures of this change together with the others.

**Not built.** `fetch` still asks the stores unless it is in doubt. Edits are not applied to cached lists, so an edited object is read again.
