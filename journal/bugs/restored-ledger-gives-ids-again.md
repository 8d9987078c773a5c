# A restored ledger gave ids again

**Found by** a model, by reading the code.

**How it showed.** The ledger's folders were restored from an older copy. It then gave out ids that the lost history had given out, and that a client might still hold.
Two forced recoveries from one log could do the same. A restore also went on reclaiming although holds were lost, and took tickets and holds with lost TIDs.

**Cause.** The next id is part of the restored state. Only a forced recovery jumped, and by a fixed amount.

**Fix.** A leader that has not seen the log grow since its process started may be on a copy. Its first batch skips 1,024 ids for each microsecond since the last skip, or the founding (`LostIds`).
All copies of a log so skip to one rising line, and a later start is above every earlier one. If TIDs are ahead of the clock, a random skip of up to 2^48 is added,
which makes a repeat unlikely but not impossible. A leader that hears of a lost position pauses reclaiming, once for each lost term. `Orders` refuses a TID that is in doubt.

| option | why not |
| --- | --- |
| Jump when a lost history is heard of | Ids given before that would repeat, and nobody may be left to tell |
| Count the time from the last record | Our first fix. An independent tester (a model) started an old copy and then the newest folders, and ids went back |
| A fixed jump | The second start from the same copy repeats the first's ids |
| Jump at every election | Needless: a member that saw the log grow has no old copy |
| Refuse to create a skipped id | After a restore, applications hold such ids, and they are theirs alone |

**Cost.** Ids are large after a restart of the whole ledger: each day since the last adds 88 trillion, so they pass 2^53 after about 100 days, and must be kept as the 64-bit numbers or strings that the API gives. Creating a skipped id is no longer `INVALID`; nobody else is ever given it.
The argument assumes under a billion ids a second, on average.

A skip is dated no earlier than the log's end. Without that, a start with the clock years behind made the next one skip those years, as an independent tester (a model) showed.

**A restore from a backup or an export** jumped by 2^40 and one for each microsecond. The old cluster may have skipped far further at a restart after the backup's end, so the new ids could later run into its.
Now both use `IdLine`. The "next id" of a backup or an export is the line's height at its TID, so no format changed, and a restore follows that line to the present and adds 2^40.
Files of earlier releases have the plain next id, so a restore also goes above the line of a database founded in 1970. `salvage` has no ledger to ask, and draws a line from the founding through its highest id.
Two restores with the clock behind the file's TID gave the very same ids; they now jump by chance, as a ledger does.

| option | why not |
| --- | --- |
| Only the line from 1970 | A database that was imported with high ids, or restored before, is above it |
| Only the carried line | An export made just before an upgrade has none |
| A new field for the last skip | A new version of the export, for a number that fits the old field |

It costs large ids: about 1.8 × 10^18 after any restore, where they were 2 × 10^15.

**Left as it is.** Where a clock is wrong, only chance keeps histories apart. So too for two clusters that both go on running after one was restored from the other.
A copy that was made during an import skips nothing: finishing that import again gives the ids that any import of the file gives.
`preview --since` a TID in a gap lists all that was detached after the gap, which is right. If a wrong clock made TIDs repeat, it may leave out
what was detached between the restore and the first heartbeat of a lost node.

**Tests.** `HistoryStoriesTest`: `idsThatTheLostHistoryGaveOutAreNotGivenAgain` and the six after it.
`IdsAfterRestoreTest` has the restores. It shows the order of the ids, not an id that is given twice.

**Why a wrong clock stays open.** A restore knows only its file, its clock and chance. Two restores of one file whose clocks show the same time go on at the same id, and a billion ids overlap if the clocks are within a second.
No rule can prevent that for certain. Both restores run one program on the same input, so any id that the first can choose, the second can choose too. Only something that both can see would tell them apart.

| option | why not |
| --- | --- |
| Note each restore in the backup's folder | Folders are copied, and may be read-only |
| Ask the old cluster | It is usually gone, and does not know of other restores |
| A random jump at every restore | It only makes the overlap less likely, and gives up the certain order of restores whose clocks are right |
| A random jump, and then a wait until the line has passed it | That keeps the order, but a wait of a minute spreads the starts over only a minute of the line |
| Random high bits for each history | The line already takes 61 of an id's 63 bits |

`twoRestoresWhoseClocksShowTheSameTimeGoOnInDifferentPlaces` is expected to fail.
