# Undo, and the versions that it needs

## The problem

`relink` appends one reference. An independent tester (a model) followed the runbook on a site whose bodies are pickles: the command exited 0, and the next save dropped
the link again. The runbook's first step, `pause`, stopped sweeps but not the floor, so a window later the parent's earlier body and order were erased while its orphans still waited.

## Undo

The ledger's feed has the ids that a commit wrote, and a store has each version under the TID that replaced it. So an undo is an ordinary commit whose writes name the undone
commit as their version. That makes a late or repeated undo harmless, and it works while the index is down or being built.

A store cannot tell an object that the commit created from one whose earlier version it has pruned: neither has a row. Guessing would undo half a commit. So inside the window
a missing row means "created", and past it the ledger names only rewritten objects, and a missing row is a refusal.

The first version refused if any object of the commit had been reclaimed. A large detach that waits for days, and that also touched one short-lived object, could then
not be undone at all. Such objects are now left out and named, and the command exits 1.

## Keeping versions

These were weighed by reasoning; only the last was built.

| option | why not |
| --- | --- |
| A pause holds the floor | It keeps every save's versions too, and so stops erasure for the whole database. A question can stand for days |
| The log tells every store which commits detached something | At 1,000 detaches a second, each partition would store a window of TIDs that it almost never needs, and each new copy would have to fetch them |
| The ledger copies the versions into its own table | Bodies of up to 32 MiB in a state that every member copies, and a second place to erase |
| Ticks carry an outline, and a store asks about what falls inside it | Chosen. With no pause or question there is no call and no extra row. A new copy needs no list, since it asks too |

A wide object's old references are a splice of the next version's, and pruning later versions breaks that chain. Writing the whole list for each kept version would cost
up to 8 MB for each delete from a folder of a million. It is not needed: a whole undo is made only if there is no later version, and an undo of links needs only the dropped
ids, which are in the splice, and their places. The store notes those places when it applies the write, since a new copy may never see the neighbouring versions.

The collector may ask about a commit only after its window has ended. Keeping just the commits with a question would lose that race, so while the limit can bind, a detach is kept until the collector has decided it.

## What is left

- What a pause keeps stays until the pause ends, even if the orphans were linked again. The ledger does not know which commit's orphans a link revives.
- Kept versions cannot be read with `at`, since they make no whole snapshot.
