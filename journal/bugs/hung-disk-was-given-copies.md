# A store whose disk hung was given a lost copy, and never called off

**Found by** an independent tester (a model). Of five stores, a free one's fsyncs hung, and the status named it. A holder then died. After 421 s the partition still had two copies, while a sound store stood empty. A drain did not end either.

**Cause.** Placement took any node that sent heartbeats, and called a newcomer off only if it was full, dead or draining. A holder whose disk hung was never replaced, for the same reason.

**Fix.** Each node already reports how long its probe's fsync has taken. Past 20 s no copy there could count as caught up, so `Room` treats that disk like a full one: it gets no copy, and one under way is called off.
After five minutes the node's own copies are made again elsewhere, as a dead node's are. As ever, none is given up before three others have caught up.

A timer on each newcomer's progress would cover other causes too, but a large copy can rightly take hours, and its progress is not reported.

**Tests.** `DrainStoriesTest.aDrainEndsAlthoughOneFreeStoresDiskHangs` and `aHolderWhoseDiskHasHungForAsLongAsTheDeadAreAwaitedIsReplaced`. Both failed before the fix.
