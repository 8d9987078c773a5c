# A stored transaction in parts was called invalid when it was repeated

- **Found by** an independent tester (a model).
- **How it showed.** After the commit, the same `stage` was told that the id had been used with other content.
- **Cause.** The part's hash was compared with that of the whole transaction.
- **Fix.** Such a `stage` keeps nothing and gives the part's name. The `prepare` then gives the TID, or `INVALID` for other parts.
- **Options.** Remembering every part's hash would cost the ledger memory for ten minutes.
- **Tests.** `aTransactionInPartsThatIsRepeatedFromItsFirstStepGetsItsTid`.
- **What is left.** Another tester (a model) showed that a new part is acknowledged in the same way, and that a `finish` then commits without it. The ledger does not keep the names that would tell the two apart. `aNewPartOfAPreparedTransactionIsRefused` is expected to fail.
