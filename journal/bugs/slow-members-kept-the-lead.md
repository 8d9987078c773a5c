# Slow members kept the lead in two cases that 0.4.0 had handled

The author of [the new rule](../slow-leader.md) noted both as limits, and an independent tester (a model) showed them. Neither was released.

## Before an upgrade was finalized

- **How it showed.** At cluster version 5, a leader whose fsyncs took 450 ms led for all 40 commits of `aLeaderWithASlowDiskHandsOver`. The test had passed only because its members were told that the version was 6.
- **Cause.** Every new request had to be `@Since(6)`, and sending one sooner fails. An upgrade may stay unfinalized for weeks.
- **Fix.** A node of 0.4.0 refuses a request that it does not know, and nothing else happens. So a request whose caller can do without the answer may be `@Dispensable` instead.
  The complaint, the rehearsal and the reading of clocks are. The tests on Ratis now run at version 5, and `ReleasedFormsTest` pins such a request once a release has it.

| option | verdict |
| --- | --- |
| Keep the watch of 0.4.0 until finalizing | Two mechanisms, and the old one sees only disks |
| Let any new request go out early | Most callers need their answer, and the test of forms would no longer catch one that forgot to wait |
| **Mark the few that can be refused** | Chosen |

## Two slow disks among five members

- **How it showed.** The leader gave up, and the lead went to the other slow member. One that is slow from the start of its term stays for five minutes, since the load may be the cause.
- **Cause.** The heir was the follower with the newest log, and the first in the list among equals. A slow disk holds as many entries as the others, only not yet saved.
- **Fix.** The heir is one of the followers whose rehearsal was quick, if a majority would vote for its log. Otherwise it is the one with the newest log, as before.
- **Test.** `theLeadPassesOverAFollowerThatIsSlowToo` in `DiskTroubleTest`, which failed before.
