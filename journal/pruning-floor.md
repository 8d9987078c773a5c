# One floor decides which versions outlast the window

**The problem.** An undo needs the versions that its commit replaced, and must work while that commit's orphans wait. In 0.4.0 the tick gave only an outline of what to keep, and each copy asked the leader about every version in it.
Copies remembered the answers in memory. After 64 machines lost power, 768 copies asked again about all that they kept. The leader decoded a page of every partition's drops for each, stalled for 2 to 5 s at a time, and changed three times in 110 s.

The store lacked one fact: whether a version's commit dropped a reference, in any partition.

| option | built | result |
| --- | --- | --- |
| Copies save the answers, or the leader caches pages | no | The leader's work still grows with the copies and the backlog. A new copy asks about everything |
| One floor for reclaiming and pruning | no | One question would stop all reclaiming |
| A pruning floor for all versions | only until an upgrade is finalized | While the judge is down, plain saves would not be erased, which no guarantee allows |
| The leader marks the commit's record | no | It changes prepared and staged commits too. The fact follows from the record anyway |
| Whoever divides the log among partitions marks each share | yes | One pass over the lists that lose something, which ends at the first drop |

## How it works

A commit is **plain** if it drops no reference. A store has two `PruningQueue`s: what plain commits replaced follows the window, and the rest follows the floor. A version is queued once, and never looked at again until it goes.
So a floor that moves on after hours costs one group of versions a step, as always. The mark is also the first byte of the version's row, so that a new copy learns it from its peer.

`PruningFloor` passes a commit once the collectors have settled all that fell due with it, which normally takes a second or two. 0.4.0 let go at the window's end, unless it had noticed an outage by then.
It waits five minutes at most, because collectors that are down do not suspend erasure. After that only the links can be undone, as before. An unjudged commit stops it for good, unless the database is too small for the limit.

The store dates what it keeps, and the erasure lag counts from there until the body is erased. The leader could have computed that from the floor, but would report a lag where only plain saves were made.

## What it costs

- In a pause, moves keep their versions too. Behind a question, so do all later commits that dropped something. 0.4.0 kept only the detaches, and only the asked one.
  That took `KeptVersions` and `VerdictHistory`, and a review of everything kept after each reclaim.
- The erasure lag now grows in a pause, where 0.4.0 showed none while bodies stayed. `WinnowErasureBroken` [leaves those out](bugs/kept-versions-hid-late-erasure.md), and `WinnowVersionsKept` opens a ticket.
- One byte in the row of each plain version.

## The upgrade

The tick's `Keeping` has kept its form, so pauses and questions survive in both directions. A question that is already behind the floor, from 0.4.0 or from a lower limit, is named by `lastAsked`, and stores then prune nothing that may be wanted.
Until version 6 no share is marked, so every version follows the floor. A store of 0.4.0 is told to keep all that the outline allows, which the leader answers without reading anything.
So plain versions are not erased then while the collectors are down or behind. We know no fix: the mark is in the log's shares and in rows that 0.4.0 must read, asking the leader is what stalled it, and letting the floor go would take the bodies from an unjudged detach's undo.
On real processes, two questions and a pause went from 0.4.0 to this program, back, forward again and through finalizing. Their three detaches were then undone whole.

## What failed

- I gave the new queues upper-case kinds of key, since the store had used all 26 others. `R` holds the reclaimed ids, and the oracle at once saw the root reported as reclaimed.
- The floor at first also kept the versions of [objects that were reclaimed](bugs/reclaimed-objects-kept-their-versions.md) behind it.
- Versions are queued in groups, which go with their last member. A question inside a group so kept the earlier ones. A group in which the floor has stood for 10 s is now broken up.
- A question's own orphans keep the collectors from settling, so a commit that fell due in the same tick was never let go. The five minutes now run until the floor has reached the question.
- A hold or a longer window stops the floor just behind the window, so the erasure lag grows with no question and no late orphan. The summary called that a broken promise, and now calls it suspended.
- `aFloodOfSmallSavesLeavesRoomForAnOperatorsRelink` took for granted that a flood of 2 KB saves leaves no room for a smaller one. About 100 more bytes on the disk refused its last save, which left 4 KB. The flood now ends with small saves.

## Tests

`PruningFloorStoriesTest`, `UndoStoriesTest`, `UndoInAnOutageStoriesTest` and the store's `ErasureTest`.
