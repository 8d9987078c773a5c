# An audit's marks, an import's last check and the queue of dead rows had no bound

- **Found by** reading the code. None was seen to exhaust a heap.

| what grew | with | fix | test |
| --- | --- | --- | --- |
| A store's marks, in an audit or a build | Its objects. An id far from all others took about 32 bytes, by calculation | Older marks move into an `IdSet`, which takes 8 to 12. Past half of the heap, the store gives the mark up, and the audit fails with "raise its memory-mib" | `AuditMemoryStoriesTest.marksThatDoNotFitOnAStoreEndTheAudit` |
| The auditor's sets of orphans, and its queue for each partition | The orphans | The same failure once one of them passes a sixth of the heap, or half in a build | `soDoOrphansThatDoNotFitOnTheCollector` |
| An import's last check, in the importing process | All ids, twice | Past a third of the heap, `LinkCheck` halves its range of ids, and reads the links again for the rest. It names the faults of the first range that has any | `LinkCheckTest.idsThatDoNotFitAreTakenInRanges` |
| `DeadRows` | The sets that wait for their release or removal | It holds the oldest 4,096 batches, and reads the next from its rows once those have left | `DeadRowsTest` |

Each test failed with its bound switched off.

| option | verdict |
| --- | --- |
| Marks on disk | The audit would then always end. But each reference would be a random read, and a full disk would need its own rule |
| Stop sweeping while `DeadRows` is long | Other partitions' sweeps fill it too |

- **Limits.** A build whose marks do not fit tries again until memory is added, and nothing is reclaimed meanwhile. The status names the node. The bounds were a third and a ninth at first, which could have refused a build that 0.3.0 finished. By calculation, 0.3.0 took at least twice as much for the marks, and held the orphans twice. That was not measured. The auditor's bound is for each set, and not for their sum.
  Each refill of `DeadRows` scans its whole queue on the loop. Its bound at first [hid some reclaim lag](lag-missed-batches-not-in-memory.md).

## A lead that was no danger

`keepsAlive` lets a single new empty object with references pass a full disk. The ledger charges it like any other link, so a flood of them stops at a quarter of the reserve, and a detach still fits.
`ExhaustedDiskStoriesTest.emptyObjectsThatPassAFullDiskLeaveRoomForADetach` passed with no change.
