# A stored transaction in parts was called invalid when it was repeated

- **Found by** an independent tester (a model).
- **How it showed.** After the commit, the same `stage` was told that the id had been used with other content.
- **Cause.** The part's hash was compared with that of the whole transaction.
- **Fix.** Such a `stage` keeps nothing and gives the part's name. The `prepare` then gives the TID, or `INVALID` for other parts.
- **Tests.** `aTransactionInPartsThatIsRepeatedFromItsFirstStepGetsItsTid`.
- **What it broke.** [A new part](new-part-after-the-prepare.md) was acknowledged in the same way.
