# Orphans went one level every 20 s, under "the promise is being kept"

**Found by** two independent testers (models), with two shapes: a chain of revisions that each have 1,100 referrers, and a chain of issues whose entries lead to 2,100 live articles.
40,000 and 69,000 orphans outlasted the ten minutes on an idle cluster, and the lag never passed 21 s.

**Causes.** A quick sweep left a referent with over 64 referrers undecided, and a thorough one stopped confirming after 2,048 live referents. Either way the next level waited for the release.
The purger held the release of 1,024 rows or more for 20 s. And the lag started again at each `Execute` and `Release`.

**Fix.** [Work carries a due TID](../due-tids.md). The 20 s are gone. A sweep whose candidate was itself left to a release leaves nothing undecided, so such a chain takes two or three sweeps.
With only the 20 s gone, a level still took about 0.4 s of virtual time, without bound.

Making every sweep with an undecided referent thorough would have been simpler, but then a small set waits for the walk from a live referent, which may be a long list.

**Cost.** A large set's releases now run beside the stores' freeing of its space. That was not measured here.

**Tests.** `CascadeTest`, and the oracle's check of the lag in every seed. `SweepStoriesTest` had a test of the 20 s, which now asserts the opposite.
