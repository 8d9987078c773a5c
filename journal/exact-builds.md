# Exact index builds, and what happens when the index is wrong

**Problem.** On a busy machine, an import of 800,000 objects gave 38 wrong index copies of 48. The audit paused reclaiming, the build counted as
done, `resume` was accepted, and living objects were reclaimed. A slice of a store's checkpoint had come to end by time, so two copies cut different slices
from one start. The request for a slice is hedged, and the receiver dropped a repeat by its start alone.

## Why 100,000 seeds missed it

A slice was up to 65,536 rows and 4 s, and a seed's graph has about 30 objects. So the values that cut, page, hedge and time out went into one record
for each module (`Limits`, `AuditTuning`, `ReplicaTuning`), which the seed draws. A module asks its `Host` for its record. Passing records through
constructors was the other way; it would have changed `Membership`, `Routes`, `Lane` and every test that makes them.

With the values drawn and the build unfixed (the commit "Let the seed draw the values that cut, page, hedge and time out"), seeds 0 to 2,499:

| seed | failure |
| --- | --- |
| 2256, 2301 | the new index's audit finds 2 index mismatches |
| 2090 | during a rebuild, a living object has no row, and is explained as never created |

That is 3 in 2,500 seeds, which finished 282 builds, in about a minute on six cores. The seeds were run before that commit was rebased, and other changes shift them.

The first runs with drawn values found three other things:

| symptom | cause |
| --- | --- |
| 10 of 811 seeds: a lag of 2 to 3 s was reported as under 1 s | **Real.** A tick moves at most 4,096 queue entries, and those left over counted in no lag. After a long hold that is minutes. The time at which the queue fell behind is now saved and reported |
| 7 of 157: "no candidate leads to the orphan" | The oracle did not know that a tick is capped. It now moves as many entries as the collector does, and is otherwise as strict |
| 3 of 157: a reachable object explained as detached | `Ascent` took a first page of one referrer for the whole list. It needed a page size of 1 |

Not drawn: the parts in which a partition is copied, the pacer, save intervals, and the leases that both ends of a call must agree on.

## Making it exact

| option | verdict, by reasoning |
| --- | --- |
| Cut by rows only | Exact until the next change to a scan, or until two nodes differ in a constant. That is how it broke |
| Do not hedge; keep to one copy | The network still repeats requests, and a retry after a timeout cuts anew |
| The receiver takes each source id once | Chosen. It assumes nothing about where slices end |

A part says where its slice ends. The coordinator goes on only when one whole slice has arrived everywhere, so all below any slice's start is
there, and the receiver takes what lies above the furthest end so far.

Each reply also carries a sum of hashes for each index partition. The coordinator adds up the replies that it used, and a copy with another total is
thrown away. The audit's sums would not do alone: it leaves out a copy that is down for a moment.

## Other requests that are hedged or repeated

| request | finding |
| --- | --- |
| `Audited` | A late repeat of a clean audit hid a newer finding. It now carries its TID |
| a witness's `Report` | If its sweep had just ended, it showed no uses, which could pass for a breach of the safety rule. It is refused now. Found by reading |
| an audit's sums, an export's items, a copy's reclaimed ids | Each reply holds both its data and where to go on, and the caller uses one reply |
| `Mark`, `Follow` | They have state, but a repeat gets the same reply, or a trail of its own |
| `Suspect`, `Release`, `Cursor`, `Rebuild`, a first `Condemn` | A repeat costs work or time, and nothing else |

## A wrong index

The ledger keeps two TIDs: where the index was last seen wrong, and the marker of the last build that ended. It is wrong while the first is
greater. A flag that a clean audit clears was rejected, because an audit can leave out the wrong copy, and its records can come late.

A build from stores with a dangling reference always differs from them, so "build until it is right" would never end. Such a build counts as
ended, the index stays marked, and the next clean audit starts another.

Release 0.1.0 kept only the words of its last audit. The first leader after the upgrade looks for a count of mismatches in them.

An alarm may be the search's fault and not the index's. It starts a rebuild all the same: two copies disagreed, and nothing says which is right.

## Evidence from another copy

Each sweep notes the copies that it asked, and takes its evidence from another. Choosing "any that has not just failed" would let one timeout on each of
the other two put the searched copy back in charge, so they are probed first. `evidence_from_searched_copy` counts the times that none served.

Outside referrers are looked up at the seal before an alarm is raised. No seed has been seen to need that; it comes from a model of the protocol, and
only a unit test of the rule covers it.
