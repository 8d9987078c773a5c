# The mend of supports never ended beside a queue

**Found by** an independent tester (a model), on real processes, before the [mend](../mending-supports.md) was released.

**How it showed.** A database had a doubly linked queue of 20,000 jobs, and a worker took two a second. After an upgrade or a partial build the cluster never became healthy, so `winnow upgrade` gave up.

**The cause.** A copy stopped asking for floods only when it lacked nothing, or when a flood met a limit and found nothing. A flood ends after 512 links of a chain, and the head had moved since the last one, so each found a few more.
The story showed a second way: a head that moves faster than the flood is detached under it. That flood meets no limit at all.

**The fix.** A copy also stops asking once it has walked three floods to their end. That holds whatever the commits do. A flood that failed does not count.

**That was not enough.** The tester's `partial` run still failed, with one flood in 150 s. Before a flood, each copy was asked whether the row at which it waited still lacked its support. At ten jobs a second that row was gone by then, so no flood began. A copy now answers whether it is waiting at all.

| option | why not |
| --- | --- |
| Stop after any flood that met a limit, or that found little | The flood that loses the head meets none, and many queues together yield much |
| Walk chains to their end | Each link costs a record of the log and several round trips, and a fast head still escapes |
| Leave the mend out of the health | The floods would still go on for ever, and each reads the whole index |

**What it costs.** What three floods missed has no support until the next build, so a detach that refers to it is judged more slowly. No verdict depends on it. Each copy counts its own floods in memory, so three copies of a partition can take nine, and a restart begins its count again.

**Test.** `SupportStoriesTest.aMendEndsBesideAQueueThatIsInUse`, with a flood that is faster than the head and one that is slower. Before the fix, both were still not healthy after 1,000 jobs.
`aFloodBeginsThoughTheRowThatAskedForItIsGone` shows the second part, and the mutant `mend_asked_by_a_row_that_goes` puts the old answer back.
