# An upgrade threw the index away if converting it took 15 s

**Found by** an independent tester (a model). With 7 million objects of release 0.1.0, the ledger ordered a rebuild because no copy was left, while the copy was converting its rows.

**Cause.** A copy reports nothing until it is open, and the ledger took a node that is up and does not serve for one that has lost its copy.

**Fix.** Only a copy's own report that it does not serve counts. The collector logs that it is converting. The status names the partitions that have no serving copy, but does not say why.

**Test.** `RebuildStoriesTest.copiesThatAreSlowToOpenAreNotTakenForALostIndex`.
