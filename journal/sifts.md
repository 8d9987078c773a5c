# Sifts and shortcuts

**Problem.** [Some shapes](bugs/slow-shapes.md) missed the ten minutes. The [jumps](chain-jumps.md) of a spread search need to know that a link is dead once the one before it is, which is false where links have several referrers.

**Design.** A sift floods down, then up, and takes what it has visited for dead only if the flood upward met no anchor. That holds wherever the flood began, so its jumps are only hints, and can come from a rough method.
`Shortcuts` is that method: breadth-first walks from a sample of the objects, which note the samples that they meet. The audit uses the same class over the stores, where every shortcut is a true path in one checkpoint.

| option | built | why, or why not |
| --- | --- | --- |
| Bring the links to the coordinator, and walk them in memory | no | It stops working at the size of the heap. Samples grow sparser instead |
| Search from all of one commit's candidates | no | One branch that another commit dropped, or another sweep has reclaimed, would keep all that is older |
| Sift beside the ordinary sweeps whenever work is late | no | It would double the work of a large burst, just when there is least to spare |
| **Sift inside a sweep that has met a long, narrow way** | yes | The sweep has the evidence, and its claims stop the others |

An earlier sift [was taken out](hash-ids.md). It went up only, with no jumps, and ranks ended it.

## What went wrong

- **With ranks, the sift found almost nothing.** Other sweeps had lowered dead commits, which then kept the rest. In virtual time a history of 3,000 commits took 18 s as before; ignoring ranks, under 1 s.
  Ranks are what keeps a search out of the living, so a sift without them is bounded, and then tries with them.
- **On real processes the first version had reclaimed 47,142 of 1.15M after 220 s.** Virtual time charges nothing for rows. Each quick sweep of branches read its 16,000 rows, split in eight, and did so again, and the first sift's walks began only after 110 s.
  Those parts now have one slot, and rest. The walks then began within 45 s.
- **36 sifts each walked the whole index.** Now the oldest has the turn. With this and the rests, only 28,495 had gone after 251 s.
- **The walks went down**, and each read the whole tree of a commit: about five rows for each object. Going up they read about two, and the history went in 216 s.
  The audit has no referrers, so its walks go down.
- **A count for the sweep limit sifted a plain live list three times**, and lowered nothing, which `deletionsFromALongLiveListShareOneWalkToTheRoot` caught. While counting, only a climb that has branched is given up.

The changes for real processes were made one after another, and the last was not measured without the other two.

## Stages, which were taken out

The flood downward runs to its end, through whatever live tree the dead refer to. In `9f29e676` it stopped after 2,048 rows, and the floods upward decided those. The next stage started from the referents of the dead, and could go eight times as far.
That changed nothing about what is dead, since a flood upward proves that wherever it began.

| step, in the simulator | rows read for a tangle of 1,000 over a live tree of 30,000 | the slowest of three histories, without a limit |
| --- | --- | --- |
| before | 94,504 | 8.75 s |
| stages that each jump lengthens, as it does other floods | 94,504 | 8.75 s |
| stages that no jump lengthens | 9,283 | over its bound of 9 s: each stage went down the live part again from its far anchor |
| and what is known to be anchored counts as an anchor | 9,283 | 6.25 s |

Six other runs of histories read from 18% fewer rows to 13% more. On real processes, on three cores of an overloaded machine, a run of the history of 1.3M objects was cut short for lack of time, after about 220 s.
An independent tester (a model) then ran it to its end: **502 and 526 s, against 212 s** without the stages and the count's bound. Each stage floods upward through most of the history again, and three sweeps in turn did that.
The simulator's histories were too small to show it. A history so near the ten minutes is worse than a live tree that is read, so the stages were reverted. The history then went in 113 s.

## Costs

- A sweep that holds a live object deep in a long list now scans the index for samples, and floods what lies above and below that object, up to four million rows a flood. Its claims keep younger sweeps out of those rows meanwhile.
- An audit of a graph that is over 128 hops deep and narrow scans the stores once more, and reads the unmarked objects again, a few times each if they are shared.
- A small orphan whose quick job also holds tangles waits for the rests of those parts, up to 20 s each.
