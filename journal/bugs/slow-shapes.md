# Shapes that take a round trip a link

**Found by** an independent tester (a model), with 16 partitions on busy cores. Each passed the ten minutes.

| shape | measured then | now |
| --- | --- | --- |
| a ring that is linked one way | 2,640 links a second; too slow from 1.6M links | It jumps, if its links hold nothing else. Otherwise **open** |
| a chain whose links refer to the next two | 1,760 links a second; from 1.06M | **Open** |
| a history like git's with 24,000 branches, of 1.3M objects | 45 objects a second if its oldest sixth stays, and about 600 if all goes | **Open**, but the lag is now true |
| the audit of a live list, which a rebuild waits for | under 3,300 links a second; from 2M or fewer | **Open** |

**The ring.** A climb first followed hints all the way round, and that flood never jumps. The flood over referrers jumped only along links that point both ways.
Now hints are given up after 32,768 hops, and an object with one referrer and one referent is a link: a flood that visits the referent is sure to visit it.
A longer live chain pays for this with a survey, and a walk that is made again without jumps. The first try gave up after 4,096 hops, and `RankStoriesTest` caught that cost: a live list of 6,000 had about twice the rows read. The cost is still there beyond 32,768 hops, where the ten minutes begin to matter more. A link with several referents does not say which of them leads on.

**The chain with shared links** is decided one link at a time, by a descent and then a `Confirm`. A jump there must know that all of a link's referrers are dead, which a survey of single rows cannot tell.

**The history.** Each branch is a candidate with a sweep of its own, and they all climb the same main line and wait for each other. They should be searched together.
A smaller history of 163,100 objects took 161 s after [the cascades](cascade-of-releases.md) were fixed, against the tester's 217 s; both were single runs on a crowded machine. The lag rose all the while, where it had fallen to 6 s.

**Tests.** `SlowShapesTest`, and `AuditStoriesTest.aLongLiveListIsAuditedInFewRoundTrips`. The open shapes are marked as expected to fail.
