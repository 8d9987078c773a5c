# While a question stood, every later candidate stayed in the queue

- **Found by** reading, and then shown in the simulator.
- **How it showed.** Later orphans went, and the log was cut as usual. But no due list was deleted until the operator answered. After a restart of the collectors, all that had been settled meanwhile was swept again,
  ahead of newer orphans. Those lists also used up a preview's allowance, so it was incomplete for as long as the question stood.
- **Cause.** The cursor is one position, and cannot pass a candidate that waits.
- **Fix.** A `Cursor` record may name a stretch. The sweeper writes one for what is settled behind each ticket that has awaited approval (`Backlog.settledAhead`), and every copy deletes those lists.

| option | verdict, by reasoning |
| --- | --- |
| Let the cursor pass, and queue the tops again at the answer | The audit, `preview` and the count all rely on each orphan's having a queued candidate |
| Queue the waiting candidates anew now and then | They would be owed to their last use, and no longer to their commit. A million tops would be logged each time |

- **What it costs.** One field in the record. While a question stands, up to one record for each waiting ticket whenever the cursor is saved.
- **Taken for no bug.** `reclaimLagMs` counted the wait for approval, as it does a pause. That [blamed the collectors](shared-subtree-of-two-questions.md) for an operator's delay, and no longer holds.
- **Tests.** In `StandingQuestionStoriesTest`: `candidatesThatAreSettledWhileAQuestionStandsAreNotSweptAgain` and `…DoNotFillAPreview`. Both failed before. The oracle checks the new record as it checks the cursor.
