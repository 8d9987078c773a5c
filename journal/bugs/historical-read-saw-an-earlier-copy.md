# A historical connection saw half of a transaction from before a migration's end

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Between two runs of a migration, the old site moved 30 from `a` to `b`, and later wrote `a` again. A connection to the moment between gave (100, 30), which had never been so.
- **Cause.** `read_before` dated the last copy of an object by its old serial. If that was too new, it fell back on an earlier run's copy, which it dated by its TID. The revision between the two was never copied.
- **Fix.** If the last migrated copy is too new, there is no answer, as after a pack.
- **What it costs.** An earlier copy is refused even where it happened to be right.
- **Test.** `test_a_historical_connection_sees_no_copy_of_an_earlier_run`, which failed before the fix.
