# Tens of RocksDB instances in one node

**Problem.** Each copy of a partition has a RocksDB of its own, so that it can be saved, copied and dropped alone. RocksDB's
defaults assume one large instance: 64 MB write buffers, a preallocated log for each, and a cache of its own. They also
assume that writing never stops, while Winnow must give space back exactly when it does.

The settings are in `platform/disk/Rocks`. They were chosen by reasoning and checked by `TableTest`; no alternative was timed.

| need | choice | rejected |
| --- | --- | --- |
| Memory must not grow with the partitions or the data | One cache, which write buffers, indexes and filters are all charged to | Column families in one instance: they share a log, so one idle partition pins it for all, and damage to it takes them all |
| Deleted rows must go once writing stops | Every 10 s, a table with 64 KiB unflushed is flushed; a file with a long stretch of deletions is compacted. Stores and indexes ask for the rest | Flushing when idle: no table ever is, since replicas keep saving their position. Flushing whatever is there: each tiny file of deletions would rewrite a level |
| A torn log after power loss | Recover to the last whole write | Calling it damage: a power cut to every machine could then condemn all three copies at once |
| A crash while a copy is being deleted | Rename the folder away first | Deleting in place: half a table may open as a whole, empty one |
| `kill -9` must leave nothing in `/tmp` | Unpack the native library, load it, and unlink it at once | Unpacking into the node's folder: a full disk would stop the node that has to free it |

**The price of the third.** A flipped bit in the middle of a write-ahead log looks like a torn tail, so the table silently
returns to an earlier state. The design already treats that as a replica that is behind, and it catches up from the log or a peer.

**A wrong guess.** At first any file that was a third deletions was compacted too. But queues delete all the time, so nearly every
small flush qualified, and rewrote a level. On a graph of 20M objects at 4,000 commits/s that was a quarter of the collectors' CPU.
Since `5596875` the rule is gone, files go out in pieces of 256 KiB, and the compactions that a node's tables ask for take turns.
The last two are meant for the ledger's fsyncs, and were not timed alone.

## Does memory grow with the graph?

On a large machine it seems to: a store went from 1.8 to 4.1 GB between 2M and 50M objects. But it was allowed 8 GiB, and a cache that
is larger than the data grows with it. So one store and one collector were given `--cores 1 --memory-mib 700`, half their share of a
4 GiB machine, with 12 partitions each. They loaded 20M objects, twice a node's part of 200M on 64 nodes, and then 15M were detached.

| resident MB | at about 5M objects | 10M | 15M | peak | after a full collection, live heap |
| --- | --- | --- | --- | --- | --- |
| store | 550 | 704 | 666 | 963 | 62 |
| collector | 445 | 683 | 717 | 882 | 66 |
| store, `MALLOC_ARENA_MAX=2` | 571 | 665 | 698 | 875 | 60 |
| collector, the same | 443 | 655 | 656 | 768 | 150, in the sweep |

One run each, which a time limit ended: the first while space was coming back, the second in the sweep. It levels off, but above the
setting: the JVM keeps 125 MB beside its heap, and `malloc` another 90 to 150 MB that RocksDB has freed. We expected the arenas, of which
glibc makes eight for each core that it sees, to be that excess. Limiting them saved only a tenth, so no setting was added. Two default
shares and that excess come to 3.4 GB.
