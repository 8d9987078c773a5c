# The blob cache filled its disk, and stayed full

**How we knew.** An independent tester (a model) read 160 MiB of blobs through a cache of 20 MiB, on a disk of 100. Every later read and upload failed, even after a restart.

**Cause.** The trim spared every file of the last minute, whatever their sum. Only a write that had succeeded started a trim.

**Fix.** Each thread holds a shared lock on the last file whose name it was given, and only those files are spared. The cache also takes no more than it leaves free.
Whenever the free space has halved, the next write trims first. A download that still meets a full disk empties the cache, and goes on.

**Not chosen.** A shorter sparing time would still depend on how fast blobs come.

**Cost.** One descriptor for each thread. A program that gathers more files' names than the cache holds may find the first ones gone, as with ZEO.

**Found with it:**

- An append that met a full disk kept part of the content as its working file, and the next append committed that part. The wrapper of `Blob.open` drops the file.
- A killed process left its temporary folder for good. The next process that makes one removes those that nobody has locked. Folders that 0.3.0 left stay.
- The folders that ZODB makes for savepoints were never removed as abandoned. This one has no test.

**Tests.** Those about a crawl, a full disk and a killed process in `test_blobs.py`.
