# A sweep that had to lower a long list failed for ever

**Found by** an independent tester (a model). The list stayed out of one partition for 20 s of the walk, and then had an edge inside it. Every attempt failed at the end, and 101 orphans never went.

**Cause.** A partition got its fence once, and forgot it with its trail. Without a fence it reported no local edge, so the way seemed cut. The failure also threw away the dead set that had been found.

**Fix.** A partition with no fence reports every edge. That costs a round trip a link there, as between partitions; sending the fence again would have needed another message. A referent whose path cannot be lowered is left to its release, and its set goes.

**Test.** `ProgressTest.aWayDownEndsThoughAPartitionHasForgottenIt`.
