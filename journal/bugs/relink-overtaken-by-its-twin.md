# A relink that its twin overtook gave a later TID

- **Found by** a model, by reading the [fix for repeats](repeat-of-a-relink-was-refused.md).
- **How it showed.** An attempt learned that its request had not committed. Another with the same ticket then did, and the parent was saved again. The first found the reference there, and gave that save's TID.
- **Fix.** An attempt that finds the reference asks the ledger once more.
- **Cost.** One more call for a relink that has nothing to do.
- **Test.** `RelinksTest`.
