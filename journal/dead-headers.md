# When a large set's headers go

## The problem

A burst's space was back 1.5 s after its window, and then went again. The stores removed the dead objects' headers at leisure. With
aged ids that writes most pages of the table anew, and the table grows until it is compacted. The benchmark stopped watching once the index was
purged, and reported 18 s. Watched for 12 s longer, the same burst's space stayed back only from 44 s.

## Options

1M aged objects among 4M, a 30 s window, 12 partitions and no editors. All nodes ran on six cores of a crowded machine, with cold JVMs.
Each figure is one run, and the CPU of code that did not change differed by a third between runs.

| | space stays | stores' CPU for each dead object | stores at the end |
| --- | --- | --- | --- |
| Removed at leisure | 44 s | 33 µs | 887 MB |
| **Left in the table** | **1.8 s** | **18 µs** | 938 MB |

A header now goes when a commit writes its page. A pass takes the others once they are a third of the table, or the disk runs short.

- **This puts work off, and keeps 17 bytes for each dead copy meanwhile.** It saves work only where commits or later bursts meet the same pages. The pass was not timed again, and the table still grows while it runs.
- **A pass also runs after a week.** Without that, a quiet database would keep dead objects' references for ever.
- **No page is deleted unread,** even if the plan saw no survivor there. An object may have been created on it since.

## Which headers a write may drop

"All reclaimed ones" is wrong: until the purge has come to it, only the header says where the body is, and that body would never be erased.
A saved bitmap of the purged ids would cost every write a look-up. The purge instead keeps its queued ids in memory while they are under
8,192, and nothing is dropped while it does not know them. A copy that catches up learns of reclaimed ids before it queues them, so it drops nothing either.

## A wrong guess: that hashed ids could stay too

With 300,000 hashed ids among 1.2M, the stores then gave back 41 of 72 MB. Each such id gets a row that says it is reclaimed, and
that takes about as much as its header. So a header with a page to itself still goes at once. That space was back after 17 s, with the compaction.

## The stores' profile afterwards

| case | found | done |
| --- | --- | --- |
| Aged | Of 23 s of CPU in 45 s, the JIT took 11, the lanes 5.7, and the threads that move and fsync 3.4 | Nothing. The JIT's part should not grow with the set |
| Aged, at 200 commits/s | Lane tasks of over 2 ms came to 0.4 s in 70 s on three stores, and the longest took 13 ms. So long slices are not what slows commits | See [burst-latency.md](burst-latency.md) |
| Hashed | Of about 1,200 samples, the plan took 340 and the fold 374, mostly for look-ups of single rows | One scan for each slice: 140 and 75. Removing the headers takes 436, and still looks each up |
| Shuffled, 500,000 | The check of files' lengths took 34 of the lanes' 194 samples. It decoded a segment's maps twice, in one slice | Once, in slices of 8,192 pieces. Not measured again |
| The same | The stores fell by 90% of the dead bytes in 1.6 s, but met the goal only after 11 s. We suspect the rows of the regions' maps | Nothing |

## Whether a week weakens a promise

It does not. The promise is about bodies. Release 0.2.0 said that ids and references "may stay in tables until those are compacted", and set no time for that:
it compacted once half a busy table was removed rows, or 1% of a quiet one, and below that only as RocksDB chose.
In practice a burst of between 1% and a third of a quiet database now keeps its references up to a week longer. To remove them sooner is the pass that made disk use rise.
