# The erasure lag left out files that a ledger member had yet to delete

- **Found by** an independent tester (a model): a member's log held a body that was reclaimed 10.6 s before, while `erasureLagMs` said 4.9 s.
- **Cause.** The lag went by the `Cut` record and by how far each member had applied. A member deletes later: after its next save, once the file is closed, and as a leader once its followers have it. With a stalled save the lag stayed 0.
- **Fix.** Each member notes which cuts its files have passed, saves that with its state, and reports the age of the oldest commit that they may hold.
- **Not chosen.** Reading the oldest file's first entry would load a whole file into a small heap.
- **Cost.** A file is closed after 10 s, so under a shorter window the usual erasure lag is some seconds higher than it was shown.
- **Test.** `HealthStoriesTest.theErasureLagCountsFilesThatAMemberHasYetToDelete`.
