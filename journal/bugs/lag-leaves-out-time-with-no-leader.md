# The reclaim lag leaves out time in which the ledger had no leader (open)

- **Found by** independent testers (models), twice. The second saw 28 s for an orphan that had been due for 121 s.
- **Cause.** `Lags` measures on the log's clock, which does not run while there is no leader. That is right for windows, and wrong for what was already due.
- **Not yet tried.** A new leader could log how long the gap was by the wall clock, and add it for work that was due before. A wrong clock would then overstate the lag, which is the safe side. The oracle's rule for lag needs the same change.
- **Test.** `HealthStoriesTest.theReclaimLagCountsTheTimeWithNoLeader`, expected to fail. It gets 12.5 s after 70.
