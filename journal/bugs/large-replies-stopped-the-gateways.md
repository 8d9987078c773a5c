# Small requests with large replies stopped the gateways

**Found by** an independent tester (a model).

**How it showed.** 450 long polls and one commit of 100,000 writes ran a gateway out of heap. So did 900 calls for a page of 100,000 referrers.

**Cause.** A reply was built, then waited for the event loop, and only then was charged to the `Budget`. Nothing bounded the pages of referrers that were being fetched.

**Fix.** `Call.Exchange.encode`, which every whole reply passes, charges on the thread that has the result, before any queue. Changes, referrers and the status give it
their size and are built only afterwards. A stream makes and charges its shared frame on the lane. A page of referrers takes a turn in a `ReadMemory`, by its
`limit`, before the collector is asked.

**Options.** Charging a long poll for its largest reply while it waits would admit about 90 of them. Letting referrers share the turns of reads would make reads wait
for a collector that is down.

**Cost.** When very many polls want one very large commit, some are `UNAVAILABLE` and must ask again. A call that is far behind is still not charged while it gathers its
pages from the ledger, which at most four fetches at a time feed.

**Test.** `LargeRepliesTest`.
