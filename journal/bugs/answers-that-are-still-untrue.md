# Some answers about a request are still untrue or vague (open)

An independent tester (a model) found the first three on real processes, while trying [the fix for undated requests](late-repeat-was-taken-for-new.md). Each showed twice, and its control passed. The random simulation found the last.

| what happens | cause |
| --- | --- |
| `abort` gives 0 for a stored transaction with no date, after a late copy of its first attempt with `keepLocks` | The resolution had dropped one write. That unwritten object shows that the content never committed, and the ledger takes it as proof for the id |
| A first attempt with no date, which writes only reclaimed objects, is `forgotten` and not `RECLAIMED` | The search for a version that shows it to be new does not look behind a reclaimed object. The fix caused this |
| A new part that is staged under a prepared id is acknowledged, and never stored | It is taken for [a repeat](repeated-stage-was-invalid.md). That fix caused this |
| A dated transaction in parts is `forgotten` seconds after its start, in 2 of 2,000 seeds | Its parts lapsed across an election. By the trace, the lapse is logged as an abort in doubt, and the prepare's date is then not used |
