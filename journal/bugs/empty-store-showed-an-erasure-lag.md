# An empty store that was being filled showed an erasure lag

- **Found by** an independent reviewer (a model), on 0.5.0.
- **How it showed.** With 64 partitions the lag rose by 35 s in a fill of 36 s, though no body had ever died. The late erasure that we had inferred for [the lost machine of two billion objects](../two-billion-objects.md) was probably this.
- **Cause.** An empty copy said that it had nothing to erase only while it waited for room. While it waited for its turn it said "not known", which counts as lag.
- **Fix.** It says so from the moment that it is found empty, until its fetch begins.
- **Test.** `ErasureLagStoriesTest.emptyCopiesThatWaitForTheirTurnHaveNothingToErase` failed before.
