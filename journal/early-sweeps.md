# Sweeping inside the window, and keeping the result

**Problem.** A detach is known a whole window before it is due, and 0.1.0 began only then. Trials made before this change put 50 million aged objects on 64 machines at
290 s until reclaimed, while ten minutes went unused before it. Any election, lost copy or dead coordinator also threw the sweep away, so with one collector
killed each minute a long sweep never ended.

## Which horizon

| option | why not, or why |
| --- | --- |
| The greatest `used` among the members, capped at the position | One search covers uses after the detach. But the set may then be due later than some of its candidates, so those need a second sweep that ends the first |
| **The candidates' own due TID** | Chosen. An early sweep is then exactly the sweep that would run when they fall due, and the search needs no change. A later use is an anchor, as always; it is named in a `Suspect`, and the set is found again from there |

One stamp did need a change. A walk that stops at a reclaimed object left a stamp that was good "through my horizon". With a horizon in the future, that outlives the release which it
relies on, and two objects could be kept for each other. It is now good only through the present floor. This was found by reading.

## What is swept early

Preparing every orphan would keep millions of sets open. So a probe reads at most 4,096 rows for a batch of commits, halves the batch if there is more, and
throws its findings away. An early "keep" settles nothing either. The price is that small orphans are searched twice.

## When sets overlap

The first plan was that a due sweep ends an early set that is in its way. On a busy site that is the usual case and not a rare one: a large set shares some asset with a document that was deleted a
minute before it, the search rightly includes that document, and the large set would be thrown away minutes after it was prepared, again and again until its last second.

Instead the ledger spares the shared ids out of the later set. They still refer to its members, but by the time that it is due they have been reclaimed, and a reclaimed referrer keeps nothing. So the coordinator ignores
"a spared object refers to a member" until the set is due. `EarlySweepStoriesTest` has the case.

## Who holds what

That needs spares by someone other than the coordinator, which 0.1.0's chain of steps forbade, and it showed that the coordinator need not hold the set at all.

| option | why not, or why |
| --- | --- |
| Keep the evidence at the coordinator, and have a successor fetch it | Each partition's referrers are scattered over all ids, so 100 million edges would be merged on one core at each takeover |
| Witnesses also spare, and flood through the log | Every hop of a rescue then costs a commit and a round of reports, under a seal that should last 40 ms |
| **Witnesses ask the referrers' owners and keep only what is amiss; the coordinator floods rescues by calls and logs one `Spare`** | Chosen. The safety rule is still one place, over evidence that is normally empty |

A witness asks "was this id ever condemned by the sweep?", and that answer cannot go stale once the set is closed. What a spare breaks is caught from the other side, by reading the spared row. An Execute names the record of its
evidence, and the ledger refuses it unless that is still the newest. Coordinators choose witnesses in the placement's order, so a successor finds the same ones without asking who they were.

A new leader could have had coordinators condemn again in place of keeping the sets. That would put some 15 MB through the log at each election, and make every store plan again. The ledger now follows the sets with the same class as the copies do.

Sets of 0.1.0 have no horizon, and a `NewLeader` ends exactly those. So the record kept its meaning with no flag.

## Execute in constant time

An Execute rewrote a row for each block on every copy, in one step. Now the set itself counts as reclaimed, and is folded into the rows at the following ticks. Folding by a background task would have been simpler to pace, but the index names its batches of dead rows in
`Release` records, so all copies must cut them alike. For the same reason an Execute that 0.1.0 wrote is still taken whole on replay.

## What it gains by itself

The starting point is `7bb693c` with the benchmark of `8312efc`. The other side is `68cbb60`, which adds early sweeps and changes neither the store nor the index.
They ran alternately, three times each, alone on a 32-core machine, at 4,000 commits/s:
`burst --size 5000000 --objects 200000 --window 60s --warm-up 20s --duration 10s --patience 60s --no-audit`.

| 5M aged | starting point | early sweeps |
| --- | --- | --- |
| reclaimed, s after the window | 32.4, 29.5, 33.7 | 0.30, 0.25, 0.29 |
| time to space, s | 76.5, 78.4, 77.0 | 40.3, 43.3, 42.5 |
| ready, s after the detach | | 39.2, 37.6, 36.1 |
| CPU inside the window, µs for each dead object | 0.8, −1.1, −6.1 (noise) | 20.2, 17.3, 17.6 |
| commit p99 inside the window, against paused | 1.09, 0.98, 1.06 | 1.49, 1.18, 1.23 |
| the same, from the detach until purged | 1.53, 1.29, 1.51 | 1.60, 1.59, 1.46 |

The host withheld CPU in the starting point's third run and in the other's second. The search's half minute has moved into the window, and its harm to commits with it.
What remained was the stores' work, which [planning-space.md](planning-space.md) moves there too.

`68cbb60` then alternated in the same way with `92dc56a`, which adds that, the spread search and the new index together. The host withheld two or three cores in all six runs.

| 5M aged | `68cbb60` | `92dc56a` |
| --- | --- | --- |
| time to space, s | 36.1, 37.5, 50.2 | 39.5, 1.4, 37.9 |
| the same, stores alone | 24.9, 36.4, 46.3 | 8.0, 1.1, 12.5 |
| index rows read for each dead object | 19.3, 22.2, 27.6 | 3.2, 3.3, 3.2 |
| CPU for each dead object, µs | 189, 206, 277 | 82, 64, 68 |
| commit p99 from the detach until purged, against paused | 2.5, 1.9, 4.6 | 2.5, 1.7, 4.4 |

The median of the number that matters did not move. The stores give their space back four times sooner, and I expected the total to follow. My reading is that the lazy removal of headers and index rows writes
more than the 10% margin before compaction takes it away; the runs do not say which role grew.

## What the seeds found

Six of the first 500 seeds hung. A deposed leader had answered a renewal with a record from before the Close; witnesses refuse to report before the Close, and nothing asked the ledger again. A coordinator now never goes below what its own copy has applied.

The first 100,000 seeds with early sweeps, at `68cbb60`, had 12 failures of three kinds. None lost data.

- Six hung. The fix above covered a renewal's answer that was too old, and I had not thought of one that was too new: a leader answered with a record that it had appended and that never committed. Witnesses waited for that TID for ever. Renewals had skipped the wait for the commit to save a round trip, a few times a minute. Now they wait like every other step.
- Five threw. A late copy of a Condemn reopened a set that had ended, and the coordinator took it for its closed one.
- One found hidden lag, older than early sweeps. While ticks were behind with moving candidates, those that were due at once got the present as their time, and stood in the list before older ones. The lag is read from the first in the list.

The next 100,000, at `52cd824`, had two.

- Seed 114 never ended a search. It took over the marks of a [spread search](spread-search.md), among them objects that another sweep had reclaimed since. The check in Extend refused them, and the failure counted as an interruption, which keeps marks for the next attempt. That check now drops them.
- In seed 3617 a new store replayed the log hardly faster than it grew. A clock had jumped ahead and back, so TIDs rose by one, five minutes of log looked like 4 ms, and the copy lingered between pulls. At first it pulled again at once after any answer that was cut short. Now the feed says how far behind a copy is by the ticks in the log, and trims its tail by them too. Before its first tick, it calls whatever it reads from disk far behind.

`chaos --seed 711 --burst 200000` found wrong answers from `preview`, which listed an early set as exactly counted after it had been re-linked, or under top 0. It now lists one only while `explain` agrees on its top and its commit.

## What a review found that the seeds did not

A model that had not written the code read it at `68cbb60`, and ran nothing.

- **A loss, with two coordinators.** x leads to y, and both are members. x is re-linked, a deposed coordinator spares x alone and dies, and the other seals. y's witness reports. A commit then drops x → y, which the seal let through, and x's witness reads x afterwards and finds nothing below it. So "anyone may spare anything" was false: it needs the references of spared objects to hold still. The seal now also holds back a commit that drops a reference to a member.
- An early search that another set blocked, or for which the ledger had no room, was repeated without being charged to the waste budget.
- Each hold started the reclaim lag again, so short and frequent holds could hide a stuck sweep. The oracle had the same rule, so no seed could see it. Both now subtract the time under holds.
- A set that a new sweep limit ended was not searched again until it was due.
- A witness that missed one partition's answer asked all partitions again.
