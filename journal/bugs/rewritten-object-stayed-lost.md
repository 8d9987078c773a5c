# An object that was written again still counted as lost

- **Found by** an independent tester (a model), who followed the runbook.
- **How it showed.** In a pause, the status went on asking for the object to be written again, and audits failed. The runbook says to resume only after a clean audit, so that never ended.
- **Cause.** The count had every lost version that is kept, and a pause keeps those that dropped a reference.
- **Fix.** The scrub's pass over damaged bodies takes replaced versions out of the figures. They are still repaired if a copy turns up, and reads of them are still refused.
- **Not chosen.** Forgetting such an entry. The next check would find the damage again, and the copy would not count meanwhile.
- **Cost.** The status says nothing of a lost old version, although a whole undo would need it. After a restart it counts again until the first pass.
- **Wrong guess.** Our first change made the list of damage look empty, so the body was found lost anew.
- **Test.** `RepairTest.anObjectThatWasWrittenAgainIsNotLostAlthoughItsOldVersionIsKept` failed before.
