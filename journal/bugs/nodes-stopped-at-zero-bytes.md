# A store or ledger member stopped when something else took its last byte

- **Found by** reading the code, after [an independent tester (a model) found](nodes-could-not-start-at-zero-bytes.md) that such a node could not start.
- **How it showed.** The node stopped at its next save, within five seconds. Each start spent a third of its ballast, and the fourth failed.
- **Cause.** Saving a position asked for no room, and neither did a member's table, its log, or its copy of a peer's state.
- **Fix.** `Disk.isExhausted` says that less is free than Winnow's own work ever leaves. A store's saves then wait, while it goes on applying ticks and answering reads. A member skips its saves, and closes its log until there has been room for two seconds.
  A write to the log that fails on such a disk closes it too. The member then proves itself again, as after a restart. The node also gives up one start's share of its ballast, once.
- **That alone would have been worse.** A dead node does not count for the leader, but a waiting one would have refused every detach. So `DiskRoom` leaves it out, unless it is a partition's last store.

| option | verdict |
| --- | --- |
| Every write of `Disk` waits | The simulator would no longer notice a step that overfills its disk, and a table could not be closed |
| The leader keeps its log open and holds back its appends | Reads would go on with every member at zero. But it could not hand over, since that writes a term |
| Open the log again as soon as there is room | Tried. With all nodes on one disk, the ballast's space was taken again in mid-opening, and a member stopped |

- **Cost.** One `statvfs` for each save, and ten a second on a member. One of the three starts may be spent while the node runs.
- **Limit.** Nothing can be read while most members wait. `readsGoOnWhileTheOnlyMemberWaitsForSpace` is expected to fail.
- **Tests.** `ExhaustedDiskStoriesTest` failed before. `FileSystemsTest.aRunningNodeOutlastsWhateverTookItsLastByte` uses a real file system.
  On real processes under load, a program took every free byte for 20 s, twice: from a store, from a member, and from a whole cluster. No node stopped, and no commit was lost.

## The fix caused two bugs

Another independent tester (a model) found both. Each has a story in `ExhaustedDiskStoriesTest` that failed before.

| how it showed | cause | fix |
| --- | --- | --- |
| One of four stores stayed at zero. Its partitions moved away, but uploads stayed refused, and its bodies were never erased | It waited for space before deleting too, since a deletion first wrote to the table | It waits only while the partition belongs there. On an exhausted disk the whole table goes first, which takes no write |
| Two of three stores stayed at zero, and after 15 s every commit was refused | The leader still measured the stores' lag by their copies | It leaves them out there too |

## Writes that were under way

A write that had begun when the last byte went still stopped its node. So did a `DamageNote`, since creating an empty file can need space.
Asking first cannot close that gap, so the failure itself is handled. `Scope` closes the one copy, as a crash would. It is opened again once there has been room for two seconds, and so is a copy whose opening found no space.
A build or a new copy that runs out is deleted, and tried again later.
`ErasureNote` skips its turn, and `DrainMark` and the note that bodies hold ids are tried again. A closed index copy reports nothing, since the leader would otherwise take it for lost.

| option | verdict |
| --- | --- |
| Repeat the failed write | RocksDB keeps a failure of its log, and a failed fsync may not be repeated |
| The same handling in the simulator for any lack of space | It would no longer notice a step that overfills its disk. There it applies only if something else has left exactly nothing |

- **Limits.** A closed copy answers no reads. The failure is recognised by the English text of `ENOSPC`.
- **Tests.** `aStoreWhoseSaveIsUnderWayWaitsToo`, `collectorsWhoseSavesAreUnderWayKeepTheirIndex` and `aStoreWithNoSpaceToNoteItsDamageRepairsItLater` failed with the handling switched off. So did `aCollectorOutlastsTheLossOfItsLastByteInABuild`, and one case of `soDoesAStoreThatCopiesAPartition`. The simulator's disk now needs a byte to create a file.
  On real processes under load, a program took one store's last bytes again and again. Copies were closed three times, the store stayed up, the audit was clean, and that store alone then gave the newest bodies.

## Stops around a new copy

An independent tester (a model) showed each twice on real processes. Nothing was lost.

- `PeerCopier.copyFromPeer` deleted the other generations while it held the new one open. If that found no space, nobody closed the table, and the next opening stopped the store on RocksDB's lock.
- `ReplicaLifecycle.giveUp` lay outside the handling of such failures, and deleting a generation writes to its table.

**Fix.** The handling now surrounds a partition's whole life, including its removal, where it had covered two steps. The mark of damage is tried until it fits, and a new copy's table is closed on failure.

**Test.** `RefusedWriteStoriesTest` runs five stories once for each write that the node makes, and refuses that write, or that and the next. Seven of its ten cases failed before.
It found two more stops: deleting a partition that had moved away, and creating an empty generation, which also left its table open.

**Limit,** by reading. A new node still needs space to note its database when it first joins.
