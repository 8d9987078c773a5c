# A backup's file names had the locale's digits

**Found by** an independent tester (a model).

**How it showed.** A backup from a machine with an Arabic locale restored nowhere else.

**Cause.** `%06d` follows the default locale, and each file's checksums cover its name.

**Fix.** Names are written with ASCII digits. A file that is not found so is looked for under its stretch's other digits.

**Cost.** A listing of the folder for each such file.

**Test.** `OldBackupsTest`, on folders that fd991a4 wrote.
