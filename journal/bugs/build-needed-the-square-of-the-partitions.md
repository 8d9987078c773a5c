# A build's coordinator needed memory for the square of the partitions

- **Found by** an independent tester (a model), who sized the messages. No crash was seen, since the largest run had 1,024 partitions.
- **How it would show.** With 4,096 partitions the coordinator encodes 1,463 MiB at once, and its deputy then does the same.
- **Cause.** Each request for a slice carried all 3 × P receivers, and all P requests went together.
- **The same mistake elsewhere.** Each step of the flood of hints carried all P walkers. An audit kept P sums for each of 3 × P store copies: 400 MB.
- **Fix.** A request only names the list of receivers. A store that lacks it says so, and `ReceiverLists` sends it, in at most 64 calls at once. Up to 64 partitions, requests carry it as before.
  Walkers get their list once, as they are enlisted. The audit adds the sums of one copy of each partition straight into the total, and sums again only if one of those differs from its peers.

| option | why not |
| --- | --- |
| Bound the requests for slices | A slice takes seconds, so most of 1,000 stores would stand idle |
| Stores fetch the list | The coordinator would encode as many replies at once |
| Stores work the list out from the topology | It has each copy's session, and leaves out the copies that have failed |

- **Cost.** Above 64 partitions, two more round trips for each store copy, and again whenever a receiver drops out. An audit that finds a store copy wrong may scan the stores twice. `Send`, `Sent`, `Enlist` and `Step` changed.
- **Tests.** `WideBuildStoriesTest` counts the bytes in flight with 16 and 64 partitions. Seeds draw one to three calls at once, so they brief too.
  `AuditStoriesTest.aStoreCopyThatDiffersFromTheOthersIsNamed` covers the second sum; nothing measures the audit's heap. 4,096 partitions have still not been run.
