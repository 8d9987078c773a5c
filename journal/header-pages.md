# A row for 16 headers

## The problem

A 50M-object burst removes 50M headers from each of three stores, and an import writes as many. With a row for each
object, every one is a look-up, a tombstone, and later some compaction. Trials made before the build had found that pages
of index rows write 50 times more on an update, so pages were not an obvious win.

## Options

The size of a page is one constant, `HeaderPage.BITS`, so each option is the code of `d9683b3` with that line changed.
One partition on RocksDB with fsync, one loop, no network and no pacing: create 4M objects of 64 bytes with two references,
rewrite 300,000 at random, read 500,000 at random, then purge half in runs of 10 to 50 ids and let the rewriter move the rest.

Microseconds of process CPU for each object, compaction and the JVM's collector included. Two runs each, on a machine with
several times more runnable threads than cores, so trust the ratios only. The last column has one run, and is for each dead object.

| ids a row | create | rewrite | bytes written a rewrite | read | purge | move |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 6.4, 6.6 | 32.5, 31.6 | 236, 297 | 19.1, 16.4 | 13.7, 13.3 | 18.3 |
| **16** | 1.5, 1.1 | 38.9, 31.3 | 999, 1,060 | 17.9, 15.3 | 4.0, 3.0 | 5.6 |
| 64 | 1.2, 1.2 | 57.9, 52.1 | 3,278, 3,155 | 19.4, 18.9 | 3.1, 3.1 | 6.3 |

16 has nearly all the gain of 64, and a random rewrite costs about the same CPU as with a row each, because the look-up
dominates both. The price is four times the bytes for a rewrite. A list of more than 16 references gets a row of its own, or one
wide folder would be copied whenever a neighbour changed.

## Reading ahead

A profile then put 60% of a dense purge in RocksDB's point look-ups. After three misses in order, `Headers` now fetches 64
pages by one scan (`a51653d`). With three quarters of the objects dead, the loop's CPU for each went from 0.86 and 0.82 µs to
0.51 and 0.61 for the purge, and from 0.83 and 0.88 to 0.67 and 0.55 for the moves.

That guess at order had two faults. A document that spans three pages set it off, and once slices were short, the reads between them hid a
purge's order. It now takes seven misses, and a purge asks outright (`ebe1e34`).

## A cache of rows

Under the editorial load, fetching header pages was 41% of a store lane's time: 256 decoded pages for each partition hold too little, and
a look-up passes the unsaved rows, the write buffers and several files. A cache of encoded rows in front of them all (`baf2bb2`, 96 MiB a
node) brought that to 20%, and one store's lanes from 130 to 101 µs a commit, on a busy machine with 1M objects; one run each, with the
change above in the second. It helps only while the pages in use fit. More decoded pages, which take several times the heap, were not tried.

## Old versions

They stay out of the pages, in a row for each (id, TID that replaced it), so a folder that is rewritten thousands of times
inside a window does not grow a row that its neighbours share. A wide object's old references are kept as the splice that the
log record already carries, with a whole list about every 32nd version to bound a read. `SnapshotTest` holds 1,000 edits of a
5,000-reference folder to under a tenth of 1,000 copies. What to prune next is a queue in the rows, in TID order, so neither a
scan nor memory grows with the window.

## Wrong guesses

- Slices of background work had fixed counts. A step costs ten times more among scattered ids than among dense ones, so a dense
  rewrite used a third of the time that the pacer charged it for. Slices now end by the clock.
- A purge was expected to need a search for the object's old versions. It needs none: an object is reclaimed a whole window after
  its last write, and by then the pruner is due to take them anyway.
