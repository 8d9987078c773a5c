# Beside chains that were cut and B-trees that were rebuilt, small orphans waited

**Found by** an independent tester (a model). At under 800 commits a second, small orphans waited up to 94 s. Each part of the load did no harm alone.

**How it showed.** We wrote a like load, with two B-trees of 4,000 documents and two chains of 10,000 links, at about 170 commits a second. After 43 s the judge was 32 s behind.
A log of its steps showed that the large commits were not the cost: many took 25 ms. The batch before each took 500 to 1,400 rounds of reads.

**Causes.**

1. A batch read one level in each round trip, even where a chain's links lay in one partition. It learnt that a commit was large only after 512 of those.
2. A batch ends at a large commit, but had listed and rehearsed the whole backlog. The next did so again. So the further the judge was behind, the more each large commit cost, which is why it took a mix.

**Fix.** A walk that is deep and narrow asks the partition to send up to 256 rows ahead. Those count toward the commit's share when they are first used, so the same commits are large as before.
After a large commit, a batch spans only twice the distance to it, and then grows quickly.

| option | built | verdict |
| --- | --- | --- |
| Let a batch take larger commits once their rows are there | no | Each jump about a large ring would then be small, and cost a walk in memory that nothing overtakes |
| Call a commit large after fewer round trips | no | Scattered chains of a few hundred links would each be judged alone |
| Keep a batch's rows across a large commit | no | That commit changes ranks and marks |

**Result.** Under the same load the judge stayed within about 4 s, and small orphans were at most 1 s late, against 13 s. That is one run each on four crowded cores, with both changes.
By itself in the simulator, the first took nine cuts from 5,467 rounds to under 400, and the second took a backlog from 41,506 rows to 29,882.

**Cost.** A new field in a request, so rows are sent ahead only once an upgrade is finalized. After a large commit, a backlog takes a few more verdicts.

**Tests.** `BacklogCostTest.longChainsThatWereCutAgainAndAgain` and `smallDetachesAmongLargeOnesAreNotListedAgainForEachOfThose`.
