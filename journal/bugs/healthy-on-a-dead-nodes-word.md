# The status was healthy on the last word of a node that had been emptied

**Found by.** Independent testers (models), on real processes: one for ledger members, and one for stores.

**How it showed.** A script replaced disks in turn, and waited for `healthy` in between, as the manual says. The status was healthy at once each
time. With ledger members, only a forced recovery was left. With stores, all three copies went within two seconds, and so did the database.

**Cause.** A heartbeat counts for 2 s, and it was the dead process's.

**Fix.** A status that would be healthy first holds a `RollCall`. Each node on which health depends gives its incarnation, which must be that of its last
heartbeat. The status is then built again. Requests within 10 ms share a round.

**Options.** A settling time is a guess about how fast scripts are. Waiting for newer heartbeats would add up to 500 ms to every status, and a heartbeat
that was delayed on its way would still count.

**Cost.** A healthy status takes 10 ms and a round trip more, and one small call from the leader to each such node, also where there are relays. Just after a node has frozen it takes up to 2 s.

**Test.** `HealthStoriesTest.theStatusIsNotHealthyOnTheLastWordOfANodeThatHasSinceBeenEmptied`, for all three roles.
