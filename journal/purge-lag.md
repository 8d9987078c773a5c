# What the purge lag measures

**Problem.** Promise 5 says that a lag is reported. Space comes back through three durable queues on each of three copies, and `status` has one
number for all of them. It was wrong in five ways, each found by watching the status twice a second through [fault runs](promise-check.md).

| version | the figure | what was seen |
| --- | --- | --- |
| first | each partition's best copy; 0 on the log's clock if none serves | 25, 863, 29 s while stores restarted: the database's age (finding 10) |
| second | the same, but remembered while none serves | A slow copy did not show at all (17). Every "purged" benchmark figure was flattered |
| `f04b213` | the slowest copy that serves, on top of the second | 126, 38, 127 s while the slow store started; 198, 135, 185 s with every copy serving (20) |
| `039ead8` | the slowest open copy on a store that is up, remembered for each partition | |

**The dip with every copy serving** came from the store. It took the age of the first item in its queue of deaths. But a burst's deaths are added over
minutes, all with the burst's date, between newer everyday ones. Whenever a newer one was first, the burst did not count.

| option | |
| --- | --- |
| Keep the queue's running minimum in memory | It needs a scan of the whole queue at each start, and memory that grows during a long export. Not built |
| Remember only the oldest item that is out of order | Such items never stop coming, so it would overstate by up to the queue's whole length. Not built |
| **Date each item by the oldest work that has yet to add its deaths** | That work's own items will queue behind this one, so nothing is overstated. Dates then never fall, and the first item is the oldest. No format changes |

A fifth fault turned up by reading: a restart forgot how late pruning was. The newest death's date stood for it, which was [not enough](bugs/lags-low-after-a-restart.md).
`SpaceTest` has both cases and `HealthStoriesTest` the copy that does not yet serve. Each failed before `039ead8`.

**A store that is down adds no lag.** It frees nothing, but would make the figure useless for the others until it is replaced, and `status` names it.

The wrong guess, twice, was that the leader's arithmetic was the only thing to mend.
