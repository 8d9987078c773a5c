# An upgrade in the middle of a fold left dead rows in the index

- **Found by** following a lead. A scratch story stopped one collector 20 s before the others, and started all with a faster fold.
- **How it showed.** Answers and audits were right, but 1,052 to 1,422 dead rows stayed, in 3 of 3 seeds.
- **Cause.** Release 0.1.0 took one step at each tick, and later ones take more for a large set. A copy that replayed old ticks after the upgrade got ahead. It released batches that the others did not have yet, and those kept them until they led.
- **Fix.** A tick of 0.1.0, known by its missing time of day, folds one step. The pace again follows from the log alone. Any later change of pace must also be told by the log.
- **Test.** `FollowingTest.theTicksOfTheFirstRelease…`, which failed before. The story was not kept, since the simulator's ledger cannot write old ticks.
