# Placement by room left a rack unused, and moved a copy for ever

- **Found by** an independent tester (a model), on real processes, after [small-store-stopped-commits](small-store-stopped-commits.md).

| How it showed | Cause | Fix |
|---|---|---|
| The only store of a third rack had under three reserves free, and got no copy | A move that gains a rack also had to keep the room | It needs only leave the newcomer two reserves. No move loses a rack, so the copy stays |
| A partition above the average size was copied to a small store and dropped, every few seconds. A larger one filled the store each time | The size is a guess, and nothing remembered that it was wrong | Each call-off doubles the size assumed for that store |
| After an election, a store that had died with the leader was given copies that did not fit | A store not yet heard counted as roomy | It was made the last choice, and now gets none (last row) |
| The first try at a large partition still filled a small store for a moment | Every copy was taken to be of the average size | Each copy's heartbeat has its size, and placement goes by the largest report for that partition |
| A third rack whose store would be left under two reserves got no copy, and the status said nothing | Nothing looked | The status names that store. It now also takes those partitions that are small enough |
| The third store of a cluster of two got all eight partitions within a second, though three fitted | Only a fourth holder's copy counted as arriving | Room is set aside for every copy that is placed and does not serve yet |
| A store that was emptied, and had no room for its copies, began them again for ever beside a roomy one | A move began only once all three holders were caught up | One that relieves a store needs only the other two. Nothing is given up before three are caught up |
| A restart of the two old stores gave a small third the copies that it had been refused. It began them for ever, and commits were refused | With no copy serving, every size was 0, and a third copy was placed all the same. A third holder is never called off | A store's partition gets a new copy only while one serves, and so reports its size. Room stays set aside for a placed copy while none serves |
| So did a restart of the ledger and the third store | A store not yet heard was still the last choice, and here the only one | It gets no copy. Within 2 s it is heard, or down |

- **Not chosen.** Gaining a rack whenever the copy fits at all: the store ends at the edge, cannot hand the copy back, and the next commits fill it. Remembering the size that a copy reached: other data that fills the disk for a moment would bar the store. A pause after a call-off: the store fills again after each pause.
  Calling off a third copy that fills its disk: placement cannot tell it from a holder that is restarting, which may have the last whole copy.
- **Measured** on real processes. The third rack got 8 of 8 partitions. The large partition was tried once in 45 s, not 10 times. Two elections gave the dead store nothing. With a partition of 50 MiB among three of 20, the one try filled the store and 1 commit was refused, where 6 had been.
  After the two restarts the third store kept its 0 and 4 copies and refused no commit, in one run each; the tester had seen 4 and 8 copies, and 18 and 32 refusals.
- **Cost.** After a call-off a store may hold fewer copies than would fit, until an election or until it has more room.
  A cluster founded on one or two stores, which all stop before others join, gives those others nothing until one of the first serves again.
- **An emptied holder** had a [cause of its own](emptied-store-filled-up.md).
- **Limits.** The size counts live bodies and 32 bytes for each header, and leaves out references and old versions' rows. If those make a copy much larger, a try can still fill the store for a moment; the doubling remains for that, and an election forgets it.
  A copy that has just restarted reports the size that it has replayed so far. A third copy that was placed and then outgrows its disk is not called off.
  A rack that lacks room does not make the status unhealthy, since every partition has three copies.
- **Tests.** `PlacementByRoomTest`. `aCopyThatWouldFillAStoreIsNotEvenTried` was expected to fail until sizes were reported. `withAnySizesAndDisksPlacementEndsAndFillsNoStore` and `PlacementEndsTest` passed 4,000 seeds each with reported sizes, and 600 after the later fixes. The three `aThirdCopy...` tests each failed without their part of the fix.
