# A hundred thousand seeds

**The question.** Seeds 0 to 9,999 had been run many times, and each failure mended. So their passing says little. What do new ones find?

| seeds | commit | failed |
| --- | --- | --- |
| 10,000 to 49,999 | `ade5d477` | 11 |
| 5,000 each from 1,000,000, 2,000,000 and 3,000,000 | `b68de5b2` | 1 |
| 50,000 to 74,999 | `2dc74058` | 0 |
| 75,000 to 94,999 | `175ed705` | 1 |

| cause | seeds |
| --- | --- |
| [Orphans passed the sweep limit](bugs/rescued-top-let-the-rest-pass.md), as in 0.4.0 | 11018 |
| [A read that outlasted the window showed a reachable object as reclaimed](bugs/slow-read-showed-a-later-reclaim.md) | 84755 |
| [A build never ended](bugs/abandoned-build-kept-its-table.md) | 14404, 15108, 49268 |
| [Two false alarms of the audit](bugs/audits-blamed-a-sound-index.md) | 14085, 26067 |
| [A false alarm of damage](bugs/erased-bodies-were-called-damaged.md) | 17093, 38907, and by its look 48650 |
| The simulator's own mistakes: a window's end, a commit after the last approvals, and a lock that its script did not expect | 26510, 29474, 2000787 |

So six of the nine causes were the product's, and all nine are mended. The ranges were not run again on the last commit.

**Our wrong guess.** We took 10,000 clean seeds as proof that the simulator had nothing left to find. The first new failure came after 1,018. The rate then fell from one in 3,600 to one in 30,000, so **more are left**, and each release should run seeds that no earlier one has.
