# Folders and buckets share one format, whose files never change

**Problem.** A backup went only to a folder, uncompressed and unencrypted, with a full base daily. At 60 TB that reads 700 MB/s and keeps 540 TB of bases on one file system.
Its files were appended to, cut back, renamed and locked, and a bucket can do none of that. `restore-subtree` read the whole backup several times.

## What a bucket gives

The code assumes four things of S3: an upload is whole or absent; `If-None-Match: *` lets only one writer take a name; reads and listings show all that was acknowledged; and a deletion by version removes the bytes.
The conditions and the deletions were checked against Amazon's API pages, and the listings only against accounts of them. Every test ran against MinIO, and none against Amazon.
`Storage` offers no more than that, and a folder gives the same with a hard link, or [a rename under a lock](bugs/backup-needed-hard-links.md).

| option | why not, or why |
| --- | --- |
| Keep the folder's format, and copy closed files to the bucket | The status could vouch only for files that are ten minutes old, and it needs the 540 TB as well |
| A multipart upload for each partition | Nothing in it can be read or checked until all 59 GB are there. One that is abandoned keeps bodies that no listing shows |
| **Parts of 16 MiB, each one upload** | The only one that was built. A base of 60 TB has 3.6M of them |

## Three kinds of names replace the locks

- **The catalog** takes the next number at each change. That alone is no fence: old numbers are deleted, so a paused writer finds its number free. A write therefore counts only if a listing afterwards shows no higher one. `BucketStorageTest` has both cases. There is no lease and no clock.
- **A part of a scan** is named after its first id, and says where the next begins. A writer that loses a name goes on from the winner's part, so any number of processes leave one chain. Each part carries the stores' positions for itself and all before it.
  That deleted the file locks, the files of assistants' positions, the detector of stalled assistants and the second file for a takeover.
- **A file of the log** has a random key, and only the run that began it goes on with it. What a killed run left is never in the way, and expires with its stretch.

A step of the log costs a bucket seven calls: a look at the last part, the new part, the catalog and its copy, a listing, and two to delete the old catalog. Steps are now a second apart, unless the window is under 16 s. At four a second, nine days would leave 3M files.

**Outages.** I first ended the whole backup at any failed call and opened it again, since a write of unknown outcome is then no special case. But reading a base back before expiry takes most of a day at 60 TB, and each restart would begin it again.
So each call is repeated with the same bytes instead. If the name is then taken, it reads the file to see whether that is its own.

## Figures

Four cores of a machine at a load of 60 to 130, one node of each role, and MinIO on loopback. Each is one run, so read the CPU seconds. About 4 s of each are the JVM's start.
The database has 1.5M objects in 16 partitions, with 600 bytes of shuffled words each. Bodies that are compressed already would gain nothing.

| | before | folder | bucket, with a key |
| --- | --- | --- | --- |
| `backup --once`, size | 890 MB | 369 MB | 370 MB |
| its CPU | 17 s | 25 s | 33 s |
| `restore-subtree` of 101 objects, CPU | 13.8 s | 8.0 s | 11.2 s |
| the same of a list of 600,000 live objects, time | not ended after five minutes, in a tester's run | 10 s | |

Beside `bench editorial`, which saturated those cores, with 64 partitions and at 3,800 to 5,300 commits/s for a minute, a bucket's lag was 1.2 to 1.4 s on average and 2.2 s at most. The backup took 0.2 to 0.3 cores and 1.2 GB.
With a step each second the least possible mean is 0.5 s plus the step. The cost to the commits' p99 could not be told from the machine's noise, and is not measured.

## A subtree's cost

Each part says which blocks of ids it holds, refers to and reclaims, and an index gathers that for each partition and each ten minutes of log. The walk loads only the blocks that it meets, and the questions about former parents read only parts that name them.
`BackedUpStateTest` counts 2 parts read of 40. What is left grows with the backup: every index is read once for each question, which I estimate at 400 MB or more for 60 TB. So is the log of a busy object that shares a block with a member.
A walk that meets new blocks more than 256 times reads everything. [The shared objects](bugs/subtree-explained-each-shared-object.md) were a fault of their own.

## How often a base is taken

Daily bases of 60 TB move 12 times as much as the log. The default is now a day for each 8.6 TB, up to `--keep`, so smaller databases keep their time to erasure.
Merging the last base with the log would spare the stores, but it reads and writes the same 60 TB in the bucket, and never meets damage that the backup has copied. It was not built.

## What stands in the way

- One process takes the whole log, and one thread applies it in a restore.
- A base is read back when older ones are due, which adds that time to erasure, and begins again if the process does.

[A standby](standby.md) came later.
