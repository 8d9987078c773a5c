# Five wrong assumptions about libraries and the kernel

All were found by reading, or by an independent tester (a model). The first four tests failed before their fixes.

| assumed | in truth | fix | test |
| --- | --- | --- | --- |
| A `setOptions` that fails changes nothing | RocksDB applies it, and then fails to save its file. After a full disk, compaction stayed off until a restart | After a failure the setting is unknown, and is set again | `CrampedTableTest` |
| A compaction rewrites at most 400 MiB | That bounds only the files that it adds by choice. Level 0 goes whole, and piles up while compaction is off | `LargestCompaction` works it out from the files | `CrampedTableTest`, for level 0 only |
| `fallocate` needs only the space that the file lacks | XFS wants the whole range free, so a ballast of 25 MiB could not grow to 30 with 28 free | It asks for the new part | `FileSystemsTest` |
| `posix_fadvise` sets `errno` | It returns the error, so a reading back could come from the cache unnoticed | It is an error | `FailingCallsTest` |
| A fiber cannot wait inside `synchronized` | It can, and the lock then keeps out none of its loop's fibers | No code was found to do so. A test now keeps it that way | `NoWaitUnderALockTest` |

- **Not chosen.** Asking room for the whole table: a large one would stop compacting on a disk that is far from full. Looking for held locks at each wait: the JDK tells only through a thread dump.
- **What is left.** Several compactions at once are covered only by the factor of two in `hasRoomToRewrite`. The test of locks does not follow lambdas.
