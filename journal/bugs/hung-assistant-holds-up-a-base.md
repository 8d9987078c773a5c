# An assistant that hung held up a base

- **Found by** reading.
- **How it showed.** The base was never done while an assistant was frozen with a partition's file claimed. If that was a first base, or the scan after a gap, `backupTid` stood still.
- **Cause.** A claim is a lock on a file, which ends only with its process.
- **Fix.** If a claimed file has not grown for 5 s, the backup writes that partition into a partial file of its own. Whoever ends first publishes, and the other stops at its next page.
- **Why that is safe.** The scan counts only if every position that a writer saw is of the ledger's history. A writer saves its positions, and only then checks for the last time that the file has no name yet. The backup reads the positions after the file has its name.
- **Not chosen.** Going on in the assistant's file would save work, but a process that wakes would write into it. A lease on the claim needs clocks that agree.
- **Cost.** The backup reads that partition from its start. An assistant that is reading a large file back looks stalled too, so the backup may read some pages in vain.
- **Test.** `BackupProofsTest.aBaseIsDoneWithoutAnAssistantThatHangs`, which failed before.
