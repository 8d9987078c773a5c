# Erase where the cleaner frees, and check a copy before it counts

## The problems

Of 200 reclaimed documents among 20,000, 121 could be read with `grep` on every store of 0.1.0. The cleaner weighed space alone, and a
small body on a live page is not worth a move. Separately, ten flipped bits in one store became four lost bodies once the other two
stores had been emptied in turn: a copy took files, and nobody read them.

## Erasure

| option | outcome |
| --- | --- |
| Move the survivors off every page that has a dead byte | Not built. A write, a map entry and a punch for each speck |
| Punch the partial page | Not built. It zeroes too, but at the price of a punch |
| Write the page again without the dead | Not built. It races with a save that appends to that page |
| **Write zeros over what the old map named and the new one does not** | Built, as `Wipe` |

The difference of two maps covers the dead and what survivors leave behind with one rule, and does not ask why a map changed. So moves
made before a death can use it unchanged. The backlog of deaths was already a durable mark for a region. After a restart, and once for
folders of 0.1.0, "the old map" is the whole region.

The extra cost under load, a dirty page for each ragged edge that stays, has not been measured, and `Repack` does not price it.

With drawn tuning values, 2 of 4,000 seeds left bodies for over ten minutes. It looked like a gap in the zeroing, but the status showed the same
lag: the cleaner slept for a second after each visit, even when deaths were waiting in the rows for room in memory. It now goes straight on.

## Checking

Copying objects instead of files would check each body on the way, but replaces the whole transfer. For now the copy gets one extra row,
which makes the store read every body before it counts. Any other sign of damage writes the same row.

- An unchecked copy must serve. Otherwise two new copies wait for each other's answers.
- A repair asks all copies at once. That is how the source of a bad copy learns of its own damage.
- A dead node is replaced only once the other copies count, and they would wait for its answer for ever. So a repair gives up on nodes that
  are down after the same five minutes, and goes on asking.
- The cleaner cannot check bodies, since it moves bytes without knowing whose they are. It need not: the checksum stays in the header.
  But a move could carry damaged bytes away from under their repair, so the two now take turns.
  We looked at checking again later. It would need a map from addresses to headers, or a second checksum for each page, in a step that is already a third of a store's CPU in a burst. All that it would
  buy is an earlier repair of one copy, so it was not built. `RepairTest` moves a damaged body with both peers down: it is still refused, and is repaired when they return.
- Writing a repair to an unreadable page fails too, because the kernel first reads the page. So does the next append. A failed write now
  looks for unreadable pages and punches them. This is modelled in the simulated disk, and has not been tried on a failing device.

A wrong guess: the first story of a lost body saw nothing wrong, because the emptied store replayed the young log and copied nobody. The stories now
assert that a copy was made.

## XFS

XFS allocates beyond a write that lengthens a file, and the next write further on traps that space. Giving files their full length at creation
would have hidden short files, and made every copy read 64 MiB of holes for each. `SparseFile` sets the length just before such a write instead.
