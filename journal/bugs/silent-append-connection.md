# A follower that answered heartbeats got no entries

- **Found by** CI: `SilentLinkTest.candidatesReachTheirVotersAgain` failed once, with a member that was still behind after 90 s.
- **Cause.** Ratis has one connection to a follower for heartbeats and one for entries, and opens each at its first use. `Redial` went by any answer. So a silent connection for entries was kept while heartbeats got through.
  That is our reading of the one failure, which left no log: a new leader's heartbeat connection opens after the fault, and its other one before. Silencing that one alone gives the same symptom.
- **Fix.** A leader also dials again if a follower is behind and has taken nothing for 10 s. The wait then doubles, so that a long entry gets through a slow link.
- **Not chosen.** One connection for both. Heartbeats would queue behind entries of 32 MiB.
- **Test.** `SilentLinkTest.theLeaderReachesAFollowerAgainThatStillAnswersHeartbeats`, seen failing.
