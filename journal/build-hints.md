# A build sets hints from the root down

The flood has since come to set [supports](ranks.md), and its preference for parents has changed. It was wrong that it needs no recovery: [supports are now mended](mending-supports.md).

**Problem.** A build took each object's lowest referrer as its hint, because ids rise with time. In an aged graph with parent pointers the lowest
referrer of an inner object is a child eight times in nine. A burst of 2M among 8M then read 18.7 rows for each dead object, and the collectors went on
working for a minute and a half after it was reclaimed, confirming the 200,000 survivors.

| option | verdict |
| --- | --- |
| Guess from the row alone | Parent and child refer to each other, and look alike |
| Carry parents in the audit's mark | Every reference would pass through the audit's coordinator, at 8 bytes in place of a few bits |
| Mark the stores first, and send depths with the references | A second mark in series, and a depth in memory for every object |
| **A flood over the new index, beside the audit** | Chosen. Only speed depends on hints, so it needs no recovery and may leave objects out |

It goes a level at a time. Depth first would bound its memory, but it would enter a subtree by a cross link and turn it upside down. Instead a partition
keeps a million ids of each level and drops the rest, which are the lowest objects. It gives up on a chain after 128 narrow levels.

Single runs of `bench burst --size 2000000 --rate 0 --window 5s` on six cores of a shared machine. The search and the rows' format changed
between them as well, so the times say little; the rows are counts.

| | rows read for each dead object | reclaimed |
| --- | --- | --- |
| lowest referrer | 18.7 | 21.9 s |
| the flood | 6.7 | 13.0 s |
| and Confirm does not widen while its walks keep meeting | 2.8 | 10.6 s |
| and a referrer that the object refers back to is preferred | 2.8 | 10.2 s |

Confirm widened every open walk at its eighth round. The benchmark's trees are deeper than that, so it read the children of every ancestor.

**Wrong guess.** The last rule was expected to save rows, because a dead object often reaches a survivor as early as its parent does, and that
survivor then looks likely to be dead. It saved none here. A sweep that is due stops confirming such referents after 2,048 in vain. An early sweep confirms them all, so the rule
was kept; that case was not measured.
