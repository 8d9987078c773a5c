# The reclaim lag grew although nothing was left

- **Found by** an independent tester (a model), on real processes. It came with [stretches](question-held-the-cursor.md).
- **How it showed.** A question stood, a collector was killed, and the operator approved. All orphans went, but `reclaimLagMs` grew by a second each second.
- **Cause.** `CandidateQueue` remembers how old handed-on lists are. Only the cursor cleared that, so a deleted stretch left its entries. On a copy that took over, the cursor stopped before them.
- **Fix.** Every removal drops its entries, and notes again the earlier lists whose entries they had displaced. Only dropping them would make the lag too short.
- **What it costs.** A stretch with such an entry reads the waiting lists before it once more.
- **Test.** `CandidateQueueTest.theLagIsThatOfTheListsThatRemainWhicheverStretchesAreSettled`, which failed before.
