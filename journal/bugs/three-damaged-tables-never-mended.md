# Three damaged tables never mended, and one bad row could stop a partition

- **Found by** following a lead in the simulator.
- **How it showed.** With three stores, each with a different bad row, none was replaced in 5 minutes. With the same bad row in all, reads of other objects got no answer at all.
- **Cause.** A damaged copy waited for a sound peer. Meanwhile the routine check of bodies ran at each opening, met the bad row and stopped the copy again, before it had saved how far it had got.
- **Fix.** The scrub no longer stops a copy that knows of its damage. A store whose peers are all damaged reads from them all that a new copy would need (`CopyRehearsal`). If they have every row between them, it is replaced from them, and the others then have a sound peer.
- **What failed.** Just trying, and going back to the old generation after 15 s without progress. By then the log was cut past the old generation, so a row that only it had could never be read again. The story in which two peers share a bad row showed that, in 2 of 4 seeds.
- **Cost.** The partition is read once more for each try. Tries are 30 s apart, doubling to an hour.
- **Not covered.** It takes two peers that serve. While a copy has a bad row, the routine check does not get past it.
- **Tests.** `TableDamageStoriesTest`. `DamageStoriesTest.aDamagedTableThatNoPeerCanReplace…` only marked its tables, which now mend each other, so it damages the same row in all.
