# Admitting calls

Three rounds of testers killed nodes or stopped commits with floods of one legal call, and each fix guarded that call. In 0.5.0 four more did it:
[listings after a large commit](bugs/listings-of-a-large-commit-killed-the-ledger.md), and [edits of wide lists and plans of an undo](bugs/abandoned-calls-starved-the-stores-log.md).
The guards were in five places: a backlog of 128 MiB for each loop, a share for large requests, another for large replies, the stores' turns for memory, and a count of parts being read. Previews and explanations each gave up after 15 s.
None knew how long a caller would wait, none covered the ledger's histories, and none bounded CPU. The simulated network had none of the first three.

## What was built

`CallAdmission` admits every call on the node that serves it, on real sockets and in the simulator. `@RequestId` has a `cost` with no default, so a new request does not compile without one.

| cost | of the requests | when it runs | if its caller has given up |
| --- | --- | --- | --- |
| `PROMPT` | The log, commits' decisions, probes, heartbeats, orders | In order of arrival | It still runs |
| `PACED` | Background work, whose callers bound it | In order of arrival | Dropped before it begins |
| `READ`, `REPAIR` | Reads of objects, the feed, parts, previews | At once if it is small, and otherwise in turns | Dropped, also after a wait for memory or the log |
| `QUERY` | Lists and histories | In turns, with 4 MiB | The same |

A call is charged for one thing after another, with no gap:

| for | until | allowance, as a part of the heap | when that is full |
| --- | --- | --- | --- |
| Its request, at 8 bytes a byte for a read | It replies | 1/32 for each type of read, for short and long ones apart. 1/8 for each other type. 1/16 for all large ones | Refused |
| Its handler's work | The reply is encoded | 1/10, and as much for repairs | It waits, as one of at most 512 of its kind. One that is alone always fits |
| Its reply | The last byte is with the socket | 1/4 | Refused, unless its connection has no other. Then it takes the memory of work |

A call that runs in turns has every step of its fibers queued behind the loop's other tasks. After a millisecond of such steps, or one long step, the other tasks get as much time if they want it.

## Options

Only one that lost was tried. The others have reasons and no numbers.

| question | chosen | lost, and why |
| --- | --- | --- |
| How does a node learn that a caller has given up? | The timeout is in the upper 24 bits of the call's number, which every release only echoes. So it works before finalizing, and costs no byte | A field in the envelope needs the new cluster version. A frame that cancels is unknown to 0.5.0, which drops the connection. A time of day needs agreed clocks |
| Where is the cost declared? | In the annotation that each request has anyway | A method on 190 records is 900 lines. Nearly all sizes are known only to the handler, so a number of bytes on the request would be a guess |
| What is queued for the loop? | Each step of the call | Only its start: calls that wait for the log all wake in one turn. A count of calls at once: on one lane, work that never waits is always alone, which is how 0.5.0's bound of 256 was never reached |
| How long do the others get? | As long as the last slice took, while they have tasks | One turn of the loop: the log then gets a millisecond for each trial of 100 ms. A fixed pause slows large reads on an idle node |
| Which call goes next? | The type that has had least. Within it the oldest, unless half of its time has passed | First come, first served: in a standing queue each call begins just as its caller leaves, and one flood starves all other questions. At ten times the capacity, in `CallAdmissionTest`, 18 answers came in time, against over 1,100 |
| May a call ask for more while it holds some? | No. It gives back and starts again | Two such calls wait for each other |
| Does a reply keep its work's memory? | Only when the replies' share is full | Always: one paused gateway would stop a store's large reads. A connection that reads nothing for five seconds, and whose caller has given up or is silent, is now closed |
| Are `PROMPT` calls dropped too? | No | A loop that is always a second behind would never hear a heartbeat |

**Two wrong first choices.** `GetOrphans` was a `QUERY`. A plan of an approval holds memory on one collector while it asks the others for that, so two plans would have waited for each other. It is a `READ` that charges nothing.
So was `GetReferrers`. An undo's many small pages would then have waited for previews and explanations, of which one stayed open for over 25 s under faults. Only a large page is charged now.

**A bound that was deleted too soon.** At first only their requests' bytes bounded the calls that wait for memory. `ExplainTest` then showed 2,000 previews waiting at once, each with its fibers, so they are counted again.

**A worry that was checked.** A handler that never ends would keep its charge for good. In 200 seeds six calls were open for over 25 s, and all of them ended.

## What it gains

The testers' scripts, unchanged, on five cores of a crowded machine. The figures for 0.5.0 are the testers' own, on other cores.

| flood | 0.5.0 | now | with ten times the callers |
| --- | --- | --- | --- |
| 400 of `list-commits`, after 2.4 million writes | Two members died | All answered in 4 s | All in 44 and 66 s |
| 200 of `log`, and of `plan-undo`, at 256 MiB | Two members died of each | All answered | No death. 1,786 and 1,457 were answered in 15 s |
| 900 editors of wide lists | About 40 edits. A small commit waited 199 s | 1,270 edits, and 2 s | Not reliably within its 30 s: see below |
| 400 of `plan-undo` | No plan. A small commit waited 74 s | 49 plans, and 1 s | 85 and 33 plans, and 1 s |

With 9,000 editors no node died, and 3,500 to 5,500 edits were stored. But a small commit waited 11 s in one run, and 26 and 34 s in two runs after the calls that wait for memory were counted again. The script allows 30 s.
The machine was far more crowded by then, so whether that bound matters is not known. The stores were at times over 15 s behind the log, at which the ledger refuses all their commits.
Probably that is the work of applying the edits that were accepted: one copy tries an edit, and every copy loads its list to apply it. It was not profiled.

**Tried and taken out.** A store that was behind the log refused trials that had to load a wide list. The waits were 13 and 40 s, and that refusal was not among the six commonest answers.
What is left to try is for the ledger to admit edits by the width of their lists, or a drop that does not load the list. [The second was built later](bugs/edits-of-cold-lists-stalled-commits.md).

Nineteen of `EveryCallTest`'s floods of reads and questions were also run at once, by hand, with 2,850 callers on the same five cores as the nodes. No node of 256 MiB died in the two minutes that were watched.
But a small read and commit took from 0.7 to 27 s. The gateway was the busiest process. Where they waited was not measured.

## What it costs a commit

CPU of all four nodes for a commit of one write and one new reference, with 200 committers, on the same crowded cores. Each run is the last 90,000 of 360,000 commits, and old and new took turns.

| | runs | median |
| --- | --- | --- |
| Before | 98, 115, 103, 108 µs | 106 µs |
| After | 137, 127, 97, 104 µs | 116 µs |

The ranges overlap, so these runs neither show a cost nor rule out a tenth. A bare call over a socket, with both ends counted, took 3.6, 5.6 and 4.0 µs before, and 3.4, 4.1 and 3.3 µs after.
A small call gains one object, a few atomic additions and a few readings of the clock. It takes no lock, and no further turn of its loop.

## What it does not do

- The simulator still charges nothing for CPU, so only `CostlyCallsTest` and `EveryCallTest` see the turns on a loop.
- A step is not interrupted. A trial of one edit of a cold list of a million references holds its loop until it ends.
- A gateway of 0.5.0 states no timeout. Its calls are bounded and take turns, but are dropped only when its connection closes.
- A `QUERY` is charged before its handler waits for the log. So lists of versions at a copy that is a little behind can delay its large reads.
- A gateway's own memory for public calls has other guards. Only an undo and a relink gained one here.
- Nothing checks that a declared cost is true, apart from the floods of `EveryCallTest`.
