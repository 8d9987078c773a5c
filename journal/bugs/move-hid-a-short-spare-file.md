# A move hid that a spare file had been cut short

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A spare file was truncated under load. The cleaner lengthened it again before the next check of lengths, and 512 live
bodies were a hole, under `healthy`.

**Cause.** Only appends looked at a file before they lengthened it.

**Fix.** `KnownLengths` has the length that each file was last seen with, and every write compares first. The cleaner starts once all files
have been measured. `FileCheck` uses it too, so a file that was already reported short is reported again if it loses more.

**Options.** Working the needed length out from the maps before each move would read 64 rows for each region.

**Cost.** One `fstat` for each write to a segment.

**Test.** `RepairTest.aSpareFileThatIsCutShortIsNoticedThoughAMoveLengthensItAgain`.
