# Sweeps went in circles on what the judge was unmarking

**Found by** an independent tester (a model), with `bench dead-chain --no-import --size 200000` and a window of 1 s. That writes a list in pieces during a pause, and the pieces are detached until the last commit joins them.
After the resume, the judge was still on that commit 600 s later, and every later orphan waited. The collector had lowered 14.5 million ranks after 460 s. 0.4.0 had lowered 2.1 million after 185 s, and had not ended when we stopped it.

**Cause.** The judge logs what a large commit links again, and then gives those objects their ranks. Until its verdict they are marked, and here they were due as well.
A sweep kept such a candidate by lowering its path. The index takes no rank from a sweep for an object that the judge is unmarking, and queues the object again, due at once.
So each sweep queued its whole path. The queue grew for as long as the judge took, and the sweeps took the judge's time.

**Fix.** A due candidate that a draft revives waits, as one in another sweep's set does. It is no orphan at that commit, so nothing is reclaimed later for it. After the verdict it has no mark, and one read settles it.

**Cost.** The waiting jobs count toward a partition's limit of 2,048 jobs. If they fill it, the candidates behind them wait for the verdict too.

| | before | after |
| --- | --- | --- |
| `SlowShapesTest.sweepsDoNotCircleOnAListThatTheJudgeIsUnmarking`: candidates kept, for 10,000 links and a verdict that is 20 s late | 8,795,090 | 10,000 |
| The benchmark, one run each on crowded cores with only the quick compiler | Failed at a lag of 600 s | Ended after 324 s in all |

**Wrong guesses.** Our first three tests passed without the fix. Virtual time charges nothing for rows, so the judge was done before the queue could grow. The test has to delay the verdict.

**Left.** The judge itself [is slow to rank such a list](slow-shapes.md#the-survivors-of-that-history).
