# An assistant that hangs holds up a base

This bug is open.

- **Found by** reading.
- **How it shows.** The base is never done while an assistant is frozen with a partition's file claimed. If that is a first base, or the scan after a gap, `backupTid` stands still. Ending the assistant frees the file.
- **Cause.** A claim is a lock on a file, which ends only with its process.
- **A way to fix it.** Each process could write a partial file of its own, and the backup could take over a partition whose file has stopped growing. The positions that the assistant saw must then still count if it wakes and publishes first. This was not tried.
- **Test.** `BackupProofsTest.aBaseIsDoneWithoutAnAssistantThatHangs`, which is expected to fail.
