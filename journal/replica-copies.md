# One table and one folder for each copy, replaced only when the new one is whole

**Problem.** A copy of a partition must be saved, checkpointed, copied, found damaged and deleted by itself, while the
node's other copies go on. The choices below were reasoned; the alternatives were not built.

**A table for each copy**, not one for the node. Deleting or replacing a copy is removing a folder, with no tombstones, and
one damaged file costs one partition. The price is an fsync for each copy at each save, so a busy copy saves once a second
and an idle one every five. The log, not the save, is what makes a commit durable.

**Changes wait in memory**, in layers over the table. A save freezes a layer together with the position, so a marker needs no
pause: the layer is frozen at the marker's TID, and the table's snapshot is taken just after that layer is written.

**A scope instead of shutdown code.** Each copy gets a loop and a network that can be closed. Its fibers then simply never run
again, so neither role has a stop flag. Only work on other threads is waited for, since a late punch must not outlive it.

**Rows are copied as rows**, from a snapshot, and not as RocksDB's files. That is slower, but it passes every row through its
checksum and runs unchanged in the simulator. Body files are sent without their all-zero pages, so holes stay holes. The peer
frees nothing while it is being copied, which is the known cost: a 60 GB partition holds back its space for as long as that takes.

**Never the last data.** The obvious rule, "on damage, delete and fetch", loses a partition when all three copies have one bad
page each. So:

- A copy goes into a new generation, which counts only once its bookmark is written, last. The old one stays until the new one
  serves, unless the disk cannot hold both.
- With no sound peer, a damaged copy is opened again, and tries for repair every five seconds.
- A partition that was moved away is deleted only on a topology newer than the one saved with its rows, and only once two of
  its holders answer at or past its position. A restarted node may hear an old topology first.
- A position is always a TID of the log. A feed that passes over one without finding it answers `Diverged`, and the copy stops
  and keeps its data. That is the whole of the replicas' part in forced recovery.

Five of these rules were removed in turn: the file fsync before a save, the fsync of a copied file, the pin, the topology's
version and the `Diverged` check. Each removal failed one of the story tests. The random `StormTest` at first caught none, because a copy
that finds itself damaged repairs itself from a peer and ends up right: self-repair hides faults from a test of the end state.
It now fails on any damage that it did not plant, and catches both missing fsyncs at its first seed.

Stores have since stopped copying files, and the pin has gone: see [streaming-objects](streaming-objects.md).

**Holes made copies slow.** A fault run showed a store taking 5 to 35 s to copy 20 MB. Its segments were mostly holes, and each megabyte of
them cost a round trip and a turn of the pacer. Since `e2c4e38` a part reads on until it has 4 MiB of data, or has passed 32 MiB. On one-core machines
under load, three dense partitions of 175 MB then moved in 12 s. The old code was not timed on those.
