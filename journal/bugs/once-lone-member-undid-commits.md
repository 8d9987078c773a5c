# A member that was once alone could spoil the ledger's log

**Found by** an independent tester (a model), who asked what happens after the case that [changing the members](../changing-members.md) left open.

**Cause.** A founder comes back with its disk and its `--ledgers` from when it was alone, as from a snapshot of the whole machine. If nobody reaches it within a second, it leads by itself.
Only proven members announced their list, so one that had restarted too did not count. It then stayed proven when the others came, and Raft took its log for one of their own.

- Its next term was the one in which the real ledger had gone on, so different entries had the same term and index.
- After a few starts its term was the highest, and its short log the newest.

**Fix.** Nothing on that machine can prevent the lead, so it is made harmless to the others.

| part | why |
| --- | --- |
| A member that is proven by being alone takes no appends, votes or fences | It has forgotten its promises to the others |
| It is shut again once it hears of a completed change that its log lacks | It then rejoins as any old disk does |
| Members that are not proven announce a completed list too | Such a list was in force, whichever disk holds it |
| A lone member skips a random number of terms at each start, below a million | Two starts of one disk share a term once in a million times |
| Terms leap by 2^34 as a second member is added, and when two members compare logs | The real log outranks some 30,000 starts of the stray one. The second leap covers a kill before the first |

The stray entries are then replaced as after a forced recovery, and reclaiming pauses until an operator resumes it. The leap costs one election, when a ledger grows from one member to two.

**Tests.** `MemberChangeTest.oneThatHasLedUnheardGivesWayToTheOthers` on Ratis, and `RareHistoriesTest.itAlsoHearsOfThemFromOneThatIsNotProven`.
On processes, a stray founder led for 8 s, gave no ids to a gateway that knew better, and was proven again 2 s after it heard of the others.

## Still open

While it is cut off from the other members, it still leads. Nodes that know of the change, or were started with the new `--ledgers`, refuse it.
But nodes that also restart with the old list take it for a restored ledger, and what they commit through it is given up later. `RareHistoriesTest.itWaitsIfItIsCutOffFromThem` is expected to fail.

Stores could be witnesses, by keeping the list's version on their disks. That needs a way out for a ledger that is restored on purpose, and was not built.
