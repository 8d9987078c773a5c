# The purger rested whenever it had released what was in memory

- **Found by** `SlowedCommitsStoriesTest.commitsAreSlowedOnlyOnceTheAnalysisIsTwoMinutesBehind`. It came with [the bound on the dead rows' queue](marks-and-queues-had-no-bound.md), and was never released.
- **How it showed.** After two minutes of lag, reclaiming did not catch up under a steady load. The story then ran long enough to use its ids a second time, and failed with `RECLAIMED`.
- **The wrong guess** was that this answer was false. It was true.
- **Cause.** The purger rests once it has released all that is ready. It took the batches in memory for the whole queue.
- **Fix.** It goes on while the queue has more than it holds. The story fails without that, and also passes with the bound lifted.
- **Left.** Each refill reads the whole queue, and a small set cannot pass the 4,096 batches that are held. Neither was measured.
