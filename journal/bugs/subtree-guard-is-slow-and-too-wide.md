# The guard against a second copy is slow, and refuses too much (open)

**Found by** an independent tester (a model), who tried [the fix for a member that was copied twice](subtree-copied-a-member-twice.md). Each case failed two runs of two. Neither loses data.

- One document at the end of a deleted list of 20,000 links was not restored in 75 s. With `--again` it took 3 s. By the code, `Subtree.withAncestors` reads the backup's history once for each level of reclaimed ancestors.
- A document's first restore was refused as a second copy, because its former folder had been restored, rightly without it. The advice is to link the existing copy, and there is none.

No fix has been tried, and neither has a test. The guard stays, since the second copies that it prevents were made in silence.
