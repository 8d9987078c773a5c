# Edits: adding and dropping a reference without a version

**The problem.** To add one child, a client read and sent the folder's whole list, and conflicted with every other editor. One writer made 38 adds a second to a folder of 100,000. The aim was 2,000.

## What was tried

| | adds a second | commits that add one and drop one |
| --- | --- | --- |
| 16 clients read and write the list | 4 to 5 | |
| the gateway reads and writes it, one edit at a time | 26 to 30 | |
| only the difference is validated, logged and stored (chosen) | 11,050 | 5,030 |
| the same, in a folder of 900,000 | 6,850 | 1,330 |

The first two rows are of one cold node of each role, on four shared cores. The others are single runs of `bench folder`: 900 editors and the default cluster, on seven shared cores of a machine with a load average of 60.
A drop costs more than an add because it makes an orphan, and because each copy searches the list in memory for its place.

## The design

| what an edit meets | how |
| --- | --- |
| validation | A store says which of the named ids the list would gain and lose, and gives the body |
| admission | The leader remembers recent edits by object and id. The answer holds unless one of the named ids has changed, the object was written whole, or the list has filled |
| the log | A write with a flag, which reads as if it replaced the dropped ids by the added ones. So the analyser, the judge, seals, the feed and the list of drops needed no change |
| locks | Exclusive, as for a write. A shared mode would have to reserve the ids and the room for each prepared edit |
| the newest list | A row for each edit, after the row of the whole list. That is written again after 2,048 changes, or a 32nd of its length |
| old versions, undo | Each has its own references, and the places of the runs that it shares with the next. A whole write finds moved runs by sampling every 16th reference |
| building the index | An old version's row says what the edit did, so no list is built |
| backups | A page of the log has an object whole once, and then its edits. No page needs another |
| a copy that is being filled | It applies the edit to an empty list, notes the id, and fetches the true lists last |
| exports, salvage | They read versions, as before |

## Finding an id in a wide list

A drop searched the list in memory, once to try the edit and once to apply it, and then closed the gap. `ListIndex` chains the slots of each hash instead, and leaves the gaps until the list is next written whole.
Open addressing would take quadratic time on a list that repeats one id, which is allowed.

| CPU of one store to try and apply an edit that drops one id and adds one, µs | 10,000 wide | 100,000 | 999,000 |
| --- | --- | --- | --- |
| searching | 7.0 | 49 | 515 |
| with the index | 3.8 | 3.7 | 5.6 |
| besides: its share of copying and indexing the list anew, before and after | 0.8, 1.5 | 1.8, 2.3 | 19, 23 |

That is one run of the classes alone, on a busy machine. A list takes 13 bytes a reference in memory, where it took 11.
**The cost is still not the same at any width.** The list is written whole after 2,048 changes, and one that is not in memory is [loaded whole](bugs/steps-that-are-still-undercharged.md). Both need a format that stores lists in pieces.

## Rejected

- **Sharing the body between versions.** Freeing, erasure, repair and evacuation all take a body to have one version. So an edit logs the body again, and a folder should keep its body small.
- **A row for each reference**, so that no list is ever loaded. Every whole write would then cost as many rows. Now the first edit of a cold list reads it once on each copy, and `store_lists_loaded` counts that.
- **Holding the log while a new copy fetches a list.** That is a round trip for each edited object, and a new copy must never hold the log back.
- **Edits in a backup that build on any earlier file.** A scan leaves out versions that expire while it runs, since the log has later ones. An edit would then have no base.

## Traps

- An add of what is there changes nothing, and is not logged. The leader must still hear of it: that id may be dropped before the commit is admitted.
- Two adds may each find one free place in a list of 999,999.
- An old version kept only a common head and tail. An edit that drops the oldest entry and appends one has neither.
- One old version in 32 kept its whole list, to end the chain that a read follows. That alone would be 10 kB for each edit, so the chain now grows with the width, up to 2,048.
- Validation must use the version that the edit was tried on. If it asked a store again, it could see another, and refuse with a `CONFLICT` that edits must not have.
- The request's key is made from the edits, and not from their effect, which differs between attempts.
- A full list may shrink and an absent object may be created, so both refusals are logged.
- `Transaction.link` appends a repeat, and an edit does not. So only the link of a new object is an edit.
- Gateways of 0.2.0 drop unknown gRPC fields, and would acknowledge a commit without its edits. So `Transaction` sends none until a reply has shown a newer gateway.

The rules' mutants are in `ListEditMutants`.
