# One large commit with many subscribers stalled every gateway

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** After one transaction of 2.4 million writes, with 900 subscribers, small edits took up to 35 s for two minutes.
- **Cause.** A stream encoded its page on the lane, and charged it afterwards. Frames were shared through a cache of 8 MiB, which this one did not fit. So it was built for each subscriber, nearly always to be refused, and the client asked again after 100 ms.
  The gateway's cache of pages had the same hole. It dropped the large page as soon as a newer one came, so the ledger read and sent it again and again.
- **Fix.** A stream is charged before it encodes, and a bulky page is encoded off the lane. The cache of frames has no size: it holds a frame weakly, so the frame lasts while any stream, which is charged for it, is sending it. `PageCache` keeps the last page that is too large for it beside the others.

| option | why not |
| --- | --- |
| A larger cache of frames | Memory that nobody is charged for, and the next limit is only further off |
| Let a subscriber wait for room, with heartbeats | An empty reply says that there is no newer commit, and caches rely on that |

**Result.** The same script, on four crowded cores: the slowest edit took 1.9 s, and all 900 had the commit after 50 s.

**Cost.** A gateway keeps one more page, of up to 20 MB, until the next such commit or election. A small frame may be encoded again after a garbage collection.

**Tests.** `StalledClientsTest.aSubscriberThatFindsNoRoomCostsNoEncoding`, which counts allocated bytes, and `FeedStartStoriesTest.aCommitTooLargeForTheGatewaysCacheIsFetchedOnceForAllWhoAreBeforeIt`. Both failed before.
