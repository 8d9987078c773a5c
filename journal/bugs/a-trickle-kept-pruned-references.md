# A trickle of writes kept pruned references

- **Found by** an independent tester (a model), who compared the runs of old versions with what the manual says of erasure. No release had it.
- **Cause.** A run went only once all of it was pruned, and was closed only at 16,384 versions. With one write a minute, a partition kept the ids and references of pruned versions for eleven days, in rows that no compaction removes. Bodies were erased on time.
- **Fix.** A save writes the open run anew once half of it is pruned. At a steady rate a version then stays for one more window.
- **Test.** `VersionRunsTest.aTrickleOfWritesKeepsNoPrunedVersionInTheTable`, which failed before.
