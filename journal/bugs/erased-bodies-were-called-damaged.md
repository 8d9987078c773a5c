# A store called bodies damaged that it had erased itself

- **Found by** seeds 17093 and 38907, on `ade5d477`.
- **Cause.** A copy [erased what had died](../erasing-while-catching-up.md) while it caught up, gave up, and went back to its earlier rows. Its scrub then read the erased bodies before the copy had learned that it was behind the log.
  Nothing was lost, but the log and `store_damaged_reads` told the operator to replace a sound disk.
- **Fix.** The scrub starts only once the copy has applied some of the log.
- **Test.** `LongAbsenceStoriesTest.itThenTakesNothingThatItErasedForDamaged` counted 202 damaged reads before.

Two other seeds of that run were the simulator's own mistakes.

| seed | what it took for a fault | change |
| --- | --- | --- |
| 26510 | No lag for an orphan whose window had been made longer just after an outage | The oracle lets the added time pass only while the window's clock runs |
| 29474 | Versions that were kept behind a question, which a late commit had raised after the last approvals | If requests were under way, the run comes to rest once more after they have ended |
