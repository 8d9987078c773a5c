# A ledger member with a slow disk ran out of heap

**Found by** an independent tester (a model).

**How it showed.** At 13 MB/s of commits, a follower of 768 MiB whose fsyncs took 2 s stopped.

**Cause.** We counted on Ratis's limit of 16 appends in flight. But it forgets an append after 3 s without an answer, and sends another. The follower queued them all.

**Fix.** `Intake` makes the stream's thread wait while 32 MiB are unsaved, or less on a small heap. gRPC's flow control then stops the leader, which goes on sending heartbeats.

**Options.** A longer timeout would keep a timer for every append for that long, and bounds nothing across elections. A smaller queue in Ratis blocks under the log's lock, where heartbeats and votes wait too.
Refusing the append breaks the stream, and the leader sends it all again.

**Measured.** The same member still ran after 170 s, and the longest gap between commits was 0.4 s.

**Test.** `DiskTroubleTest.aFollowerWhoseDiskHangsTakesInNoMoreThanItsBound`.
