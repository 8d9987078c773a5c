# `backupTid` stood after damage inside a file

- **Found by** an independent tester (a model) for a flipped bit, and by reading for `rescued`.
- **How it showed.** With one bit flipped in the only base, or in its log, the status kept a `backupTid` that `restore` refused. A removed `rescued` file was never missed.
- **Cause.** A file was read whole only when it was written, and when its base became the oldest, a week later. The log was not read at all until then.
  The catalog did not list `rescued`, so "missing" looked like "never needed".
- **Fix.** `FolderScrub` reads the files back in rounds, past the page cache, and damage takes the path that a missing file took. The catalog now lists `rescued`.

| option | why not |
| --- | --- |
| Let `restore --check` mark the catalog | The catalog has one writer, and somebody would have to run the check |
| One pass over everything, oldest first | With a week of daily bases, the files behind `backupTid` would get a ninth of the reading. They get half |
| A cursor in the catalog | More state, for what a random order also gives: restarts do not always cut off the same files |
| A fixed rate in bytes | Too slow for a large folder or too heavy for a slow disk. A share of the time suits both |
| Infer `rescued` from a base's lost bodies | Needs a full reading, and is wrong for folders of format 1 |
| Refuse a restore without `rescued` | It would lose every object for want of a few bodies. The restore names those as lost, as before |

- **A slip.** No checksum covered the version's byte. With 2 no flipped bit gave another valid version, but 3 gives 2. The test that flips each byte found it.
- **What is left.** Damage counts as covered until a round reaches it. A backup that is stopped scrubs nothing. The time of a round was not measured on a large folder.
- **Cost.** Up to a tenth of one thread and of the disk's time. `--once` reads up to two bases more.
- **Tests.** Three in `BackupProofsTest` that flip a bit, and two in `BackedUpStateTest` that remove `rescued`. All five failed before.

## Why the rest cannot be fixed

Take two runs that are the same until a file was last read. In one of them, the file is then damaged. No process of Winnow sees any difference until it reads that file again, so the status is the same in both.
It can be right in the second only by giving up that TID in the first too. Every file was last read at some time in the past, so it would have to say 0 always.

What can be chosen is how old a reading may be. A status of 0 for every stopped backup would pass the test below, but would be false for each sound `backup --once`, and would still miss damage between two rounds. So it was not built.

`BackupProofsTest.theStatusDoesNotVouchForAStoppedBackupThatHasLostAFile` shows what is left, and is expected to fail.
