# Tens of RocksDB instances in one node

**Problem.** Each copy of a partition has a RocksDB of its own, so that it can be saved, copied and dropped alone. RocksDB's
defaults assume one large instance: 64 MB write buffers, a preallocated log for each, and a cache of its own. They also
assume that writing never stops, while Winnow must give space back exactly when it does.

The settings are in `platform/disk/Rocks`. They were chosen by reasoning and checked by `TableTest`; no alternative was timed.

| need | choice | rejected |
| --- | --- | --- |
| Memory must not grow with the partitions or the data | One cache, which write buffers, indexes and filters are all charged to | Column families in one instance: they share a log, so one idle partition pins it for all, and damage to it takes them all |
| Deleted rows must go once writing stops | Every 10 s, a table with 64 KiB unflushed is flushed; a file that is a third deletions is compacted | Flushing when idle: no table ever is, since replicas keep saving their position. Flushing whatever is there: each tiny file of deletions would rewrite a level |
| A torn log after power loss | Recover to the last whole write | Calling it damage: a power cut to every machine could then condemn all three copies at once |
| A crash while a copy is being deleted | Rename the folder away first | Deleting in place: half a table may open as a whole, empty one |
| `kill -9` must leave nothing in `/tmp` | Unpack the native library, load it, and unlink it at once | Unpacking into the node's folder: a full disk would stop the node that has to free it |

**The price of the third.** A flipped bit in the middle of a write-ahead log looks like a torn tail, so the table silently
returns to an earlier state. The design already treats that as a replica that is behind, and it catches up from the log or a peer.
