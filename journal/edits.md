# Edits: adding and dropping a reference without a version

**The problem.** To add one child, a client read and sent the folder's whole list, and conflicted with every other editor. One writer made 38 adds a second to a folder of 100,000. The aim is 2,000.

**What is built** is the interface, and not that speed. The gateway reads the object, applies the edit and proposes an ordinary write. If the object changed meanwhile, it starts again.
A gateway's edits of one object wait in a queue, so they race only with other gateways'.

Sixteen Java callers each added new children to one folder. The cluster had one cold node of each role, on four cores that also ran tests, so only the ratios mean much. There were two runs of 5 s.

| folder | adds a second: read and write | edits | runs of the work for each add: read and write | edits |
| --- | --- | --- | --- | --- |
| 100 | 25, 56 | 74, 109 | 5.8, 4.7 | 1 |
| 100,000 | 5, 4 | 26, 30 | 7.8, 7.6 | 1 |

## Why the log has no record for an edit yet

Each write in the log has the whole new state and what it replaced. Every reader leans on that.

| what an edit meets | as a write | as a record of its own, it would need |
| --- | --- | --- |
| the index, the judge's dates | nothing new | the exact diff. An add of what is there is no use of the referent, and only the store knows that |
| the gate and seals | nothing new | the same diff, at admission |
| locks | exclusive | a mode that edits share |
| old versions, snapshots, undo, the window's replay | nothing new | lists in chunks, or each store still rewrites 800 kB for each add; and the places of dropped references |
| the feed | nothing new | nothing new |
| backups' logs, restores | nothing new | a restore that applies records to earlier states, where it now takes the last write |
| exports, copies that catch up, salvage | nothing new | a base version for each edit, which a copy that is being filled may lack |

A way there: the gateway asks a store only whether the list has the edit's ids. The leader remembers recent edits by folder and id, as it does writes, and so knows that the answer still holds.
It logs the exact diff. The stores and backups are then the larger part of the work.

## Traps

- Validation must use the version that the edit was applied to. If it asked a store, it could see another, and refuse with a `CONFLICT` that edits must not have.
- The request's key is made from the edits, and not from the writes, which differ between attempts.
- A full list may shrink and an absent object may be created, so both refusals are logged.
- `Transaction.link` appends a repeat, and an edit does not. So only the link of a new object is an edit.
- Gateways of 0.2.0 drop unknown gRPC fields, and would acknowledge a commit without its edits. So `Transaction` sends none until a reply has shown a newer gateway.
