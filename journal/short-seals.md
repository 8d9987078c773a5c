# A seal reads no rows

**Problem.** Commits that touch a sealed set wait, so a seal may last tens of milliseconds. Yet under it the sweep must learn
which of 50M members were used, spare all that those reach, check the safety rule on evidence that the search did not gather,
and know the members' exact size.

Reading the rows under the seal costs about 0.6 µs each, or seconds for a burst, so it was not built.

**Chosen.** Each partition's `Witness` reads its members once, as they are condemned, and from then on is shown each row that a
commit is about to change. A report under the seal is three figures from memory. The state is soft: a copy that has not examined
every member refuses to report, and the sweep starts again. A repeated request is harmless, because a row that was used
meanwhile says so itself.

**The rule after a repair.** One union of all members' referrers cannot show that a spared object no longer refers to what is
left, and a union for each member would not fit. So the rows of the spared are read once more, by the witness, and the rule
requires their referents to miss the set. If a seal lapses during a repair, that check can fail with no bug behind it. A breach
after a repair therefore means "seal and look again"; only one that stands with nothing left to repair is an alarm.

**Steady re-links.** A large sweep repairs before it seals, until a round is small. Under the seal it gets 40 ms, and unseals
if that is not enough. With a fixed allowance, a slow cluster taking 1,000 re-links a second could overrun it every time, so it
grows at each failure (by half at first, now by a quarter), up to a second. That risk was reasoned, not seen: with the fixed 40 ms, `bench rescue --size 5000000`
took 11,819 re-links in time and reclaimed the rest in 13 s, on an overloaded machine.

**The stall is at Execute.** At 50M, commit p99 while reclaiming was 3.5 times that with reclaiming paused. Profiles showed little
work at the ledger, but each store turning its millions of ids into runs, one id at a time, on the loop that serves reads.
`IdSet` now reads runs straight from its containers. That this was the main cause is an inference; the current figure is in
[earlier-figures.md](earlier-figures.md).

The leader had the same kind of stall. It merged each sweep's members into one set of held ids, one of sealed ids and one of reclaimed ids,
on the loop that admits commits: several passes over 1.6M runs for a 50M burst. It now tests the few sealed sweeps' own sets, and keeps a large
executed set as it is (`25593d0`). This was found by reading, and not timed alone.

**How long a seal really is.** The 127 ms that was taken for a missed target was the p99 of all re-links during a burst. Of tens of thousands,
only about a hundred meet a seal, so that figure was mostly ordinary commit latency. A large sweep now logs its longest seal, from asking for it
until the next step that lifts it is in the log, which is longer than any commit waits.

Reading the code showed one real waste: a sweep sealed as soon as one repair had been small, with all the uses that had gathered behind that
repair still to spare. It now repairs until a round no longer halves them (`b65c195`). One `bench rescue --size 20000000` on a busy machine then
took 9,290 re-links in time, spared 29,107 objects, and was sealed for at most 85 ms; all re-links had a p99 of 145 ms, and the editors beside them 99 ms.
The old rule's seal was never timed. A 30M burst with nothing to spare was sealed for 74 ms on a machine with one idle core: the least is two
records and a round of reports, so on a saturated machine the target has little room.

**The waits themselves.** A client cannot tell which of its commits met a seal, and the sweep's own figure is only an upper bound. So the leader counts them, by length (`27f60ba`). At 50M, in the first run, 75 of
18,656 re-links met one. They waited 42 ms on average, and none over 100 ms, while the slowest of all re-links took 231 ms. With so few, the p99 is the worst. [earlier-figures.md](earlier-figures.md) has three later runs.
