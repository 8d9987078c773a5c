# One failed call left an index without supports, for good

**Found** in a run of 0.5.0 on 64 machines, where a detach of 50 million objects had no verdict after 20 minutes. An independent tester (a model) then showed it on one machine, where a verdict went from 8 s to 147 s.

**Cause.** One machine was slow, so the build gave up its copies. The flood of supports chose it as a walker all the same, one call failed, and the whole flood was dropped. It could not be run again, since the supports of two floods could form a cycle. One line of a log said so, and the status was healthy.
There was no flood either after a partial build, or after a deputy had taken over. A copy that was being fetched, or that missed one batch, kept its rows without supports.
[The design](../build-hints.md) had reasoned that only speed depends on supports. The ten minutes depend on speed.

**Fix.** [Supports are mended](../mending-supports.md).

- A build's walkers are copies that serve. Its flood is tried three times, for as long as it has written nothing.
- Every copy of a built index makes sure that it has its supports, and the cluster is not healthy until then.
- What a copy lacks is found by a flood beside the judge, and goes through the log. That is repeated until no copy asks.

**Cost.** After an upgrade, each copy of an index that was ever built reads its rows once, and the cluster is not healthy meanwhile. If supports are missing, that lasts until they are mended.
Until the upgrade is finalized, a partial build that directly follows a mend, with no commit in between, builds all partitions.

The flood's calls changed, and now count as calls among collectors, so their lines left the released forms. A build that runs while collectors have two releases gets no flood, and is mended afterwards.

**Tests.** `SupportStoriesTest` lets each collector alone judge a commit that needs every support, after a collector was away in the flood, after a partial build, and after a build with no flood.
The mutant `supports_mended` takes the mend out, and fails it. `mend_parent_refers` and `mend_parent_lives` show its two checks.
