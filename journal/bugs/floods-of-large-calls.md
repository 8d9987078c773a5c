# Previews had no bound, and the largest reads starved

Independent testers (models) saw 60 previews at once take over 40 s each, and a small gateway refuse all of 53 reads near the size limit under a mix of large calls. We did not repeat either on real processes.

| | previews | reads |
| --- | --- | --- |
| Cause | Every call made its page at once, and a page can have 10,000 subtrees | In a standing queue, each turn is overdue when it comes first. A small read fits as soon as one other ends. The largest needs all others to end, and was refused at the first |
| Fix | A page waits for its share of the node's memory, as an explanation does. It is refused after 15 s, or if the queue is full | A read that needs over half of the pool may wait twice as long, while those before it end |
| Not chosen | A bound in the gateway, since there may be any number of gateways | A longer wait for all, which would only lengthen the queue |
| Cost | A collector of 768 MiB makes about three pages at once. The 16 MiB for each is an estimate | Smaller reads may wait four seconds behind a large one |
| Test, which failed before | `ExplainTest.aFloodOfPreviewsIsTurnedAwayInPart` | `ReadMemoryTest.theLargestReadIsNotStarvedByAStandingQueueOfSmallerOnes` |
