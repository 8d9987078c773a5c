# A bad bit in the change feed stopped the leader, again after its restart

**Found by** an independent tester (a model). That the damaged table was deleted at once was found by a model, by reading.

**Cause.** Opening a table does not read the feed's pages, and a read that met damage stopped the node without marking anything. A
table that did fail to open, or to save, was deleted before anything had replaced it.

**Fix.** `ReadDamage` fails only the request, for the feed and for request ids. Once all other members answer as proven, the member
marks the table as given up and stops. Its next start takes the state from the log or a peer. A damaged table stays on the disk until
the member is proven without it.

Giving the table up at once would let one read stop a ledger that has a member down, or has only one.

**Cost.** The member still stops once. While another member is down, the damaged page is `UNAVAILABLE`.

**Test.** `LedgerDamageStoriesTest`.
