# A part that came after the prepare was acknowledged, and never stored

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A new part was staged under a prepared request id. The reply gave its name, and the `finish` committed without it.
- **Cause.** [An earlier fix](repeated-stage-was-invalid.md) took every such part for a repeat, since the ledger had dropped the parts' names. The oracle accepted any answer to a late part.
- **Fix.** A `Prepared` record holds the names, and they are remembered for as long as the commit is. Any other part is `INVALID`.
  The oracle now wants each acknowledged part in the log, and no refusal of its repeat. The random clients send stray parts.
- **Options.** Noting each name when it is staged would forget it before its commit, and then refuse a repeat. Comparing the part with the commit's writes fails, since a `prepare` may replace staged writes.
- **Tests.** `aNewPartOfAPreparedTransactionIsRefused`, which failed without the fix. So does the random simulation, with the mutant `prepared_takes_no_new_part`.
- **Cost.** A field in `Prepared`, and one remembered id for each part.
- **What is left.** The log of 0.3.0 has no such field. For what was prepared before an upgrade is finalized, a new part is still answered like a repeat, with no lease. Refusing both, as 0.3.0 did, would call a stored part invalid.

**Since 0.4.0.** [Cluster version 4 no longer runs](../dropping-cluster-version-4.md), so what happened only before finalizing is gone, with its tests.
