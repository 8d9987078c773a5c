# A step of a backup's log had no bound in bytes

**Found by** an independent tester (a model), in the code. A step took 32,768 ids, which may be 32 GB of attachments. It counts only if it ends before its first commit leaves the window. So a backup that came back within the window could still lose those moments, which it would have said.

**Fix.** A step of several commits is given up past 256 MiB, and taken again with half as many ids as it had fetched. The number doubles again after small steps. One commit is always taken whole.

**Cost.** What a step that is given up had fetched is fetched again. Ending it early would need all partitions to stop at one TID, and each is asked in the order of its ids.

**Test.** `BackupProofsTest.aStepOfTheLogIsBoundedInBytes` fails without the bound. The lost moments themselves were never shown.
