# Charging memory in the stores

**Problem.** Five bugs had one cause: work was bounded in rows, and a row may be 8 MB. Only reads took a turn for memory, after they had decoded
their lists to learn their size, and each lane had its own allowance.

**Decision.** Looking a version up gives a header, which knows its size and builds nothing. `Metering` takes a look-up and the work that follows from it. It
runs small work at once. For larger work it waits for a turn and looks up again, since anything may have been freed meanwhile. Reads, validation, streams, the
scrub, repairs and evacuation all go through it. Scans of checkpoints cannot be measured ahead, so they are charged for the worst case.

**Why three shares.** With one queue, a read that holds its turn while it asks for a repair would wait for itself, two stores that copy from each other would
wait for each other, and a build's slice that waits for a slow collector would hold up commits. So there are three, in an order: background work may wait for answers, and
answers for repairs, but never the other way.

**Why for the node.** The largest piece is always let in alone. For each lane, that is 128 MiB times the lanes, and the manual's limits do not depend on cores.

**What is not charged.** One row for each lane, while it is measured. The decoded requests of an import, which the transport bounds as they were sent. An audit's marks, which
follow the graph. The plans of large sets, which follow the open sets.
