# The largest commit stops a collector if it all falls in one partition (open)

- **Found by** a model, on real processes, in one run.
- **Steps.** Import 8M objects with random 61-bit ids into a database of one partition, with a `memory-mib` of 1024. One commit then replaces 4 × 1M references by 4 × 1M others.
- **How it shows.** The commit is acknowledged, and the collector runs out of heap. The ledger's three members, the store and the gateway stay up. With 16 partitions on one collector, the same commit stops no node.
- **Cause,** by reading. The share is decoded one use at a time, but all 8M changed rows stay on the heap until one save, since a copy saves its position with its rows. Nothing cuts a share.
- **Also seen.** A collector that was restarted just after such a commit did not serve within 15 s, on starved cores. Its partition was taken for lost, and the index was built again from a later marker.
- **Not yet tried.** Cutting a share by ascending id, with the last applied id in the bookmark; the copy must not serve between the parts. Refusing the commit would lower a documented limit.
- **Test.** `LargestCommitStoriesTest`, expected to fail. It measures the save at a thousandth of the size, and does not exhaust a heap.
