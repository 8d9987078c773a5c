# An audit doubts an object that the judge is reviving (open)

**Found by** seed 411989 of the simulator at `3dfe9b48`, among about 20,000 new ones. It was not seen on real processes.

**How it shows.** The audit reports "orphans that no referrer of lower rank supports" for an object that is reachable. Nothing is lost: the audit queues the object, and the next verdict unmarks it.

**Cause,** from the trace and the code. A commit had linked a ring again. The judge logged the ring in several pieces, and a sweep's new ranks for it arrived between two of them.
A partition ignores such a rank for an object that a piece revives. So the parent kept its rank, and its child, whose piece came later, was lowered below it. The verdict sets that right, but the audit's marker came first.
`RankCheck.finish` excuses an unmarked object whose support is about to be revived, but not a marked one that is about to be revived itself. That code is older than the faster judge.

**Open.** Taking `Verdicts.mayBeRevived` from the marked objects too should end it. That was not built, and it has no test but the seed, which any change to the judge may move.
