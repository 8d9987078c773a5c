# An orphan that a prepared transaction linked was swept again and again

**Found by** our own [trial of two-step commits](../two-step-commits.md), and listed again by an independent tester (a model). A large tree was searched, condemned and spared 14 times in one lease.

**Cause.** The gate spares what a prepared transaction names. No row shows that, so the sweep's candidates were tried again after at most 3 s, as after any failure.

**Fix.** The leader remembers which sweeps each prepared transaction has had spared. The candidates of a large set wait until one of those transactions has ended.
They wait three minutes at most, since some may have been spared for another reason. A new leader knows of none, which costs one more sweep.

| option | built | verdict |
| --- | --- | --- |
| Wait twice as long after each vain sweep | no | It needs no new request, but still sweeps several times, and is then late after the lease |
| Count a prepare as a use in the index | no | An abort would then give the orphan a whole new window |

**Cost.** One small request a second for each waiting set. It is new, so the wait begins only once an upgrade is finalized. Sets of under 4,096 objects are still tried every few seconds.

**Test.** `PrepareStoriesTest.aLargeOrphanThatIsLinkedIsNotSweptAgainAndAgain`: 17 sweeps in a lease of 40 s without the fix, and two with it.
