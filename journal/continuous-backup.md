# A backup is scans and a log, taken side by side

**Problem.** The only way back from a detach that nobody noticed was the last full export. A backup had to restore any recent TID, survive its own death,
and hold nothing back, although a base of 60 TB takes half a day and the window lasts ten minutes.

Only the chosen options were built. The others were judged by reading the code.

## Where the commits come from

| option | why not, or why |
| --- | --- |
| Pull the log, like a store | It has references as splices, which are small. But it is cut within seconds, so every restart would be a gap, and keeping it would delay erasure |
| Repeated passes, like an export | They give one restorable TID each, and each reads every header of the database |
| **The change feed, and the stores' old versions** | Both reach back one window anyway. One call to a partition fetches the versions of many commits |

The price is that a wide object is stored whole at each edit. The editorial load has few of those: 1,490 bytes of log for a commit of 1,600 bytes on the wire.

## Scans do not stop the log

I first meant to run an export's passes until one was exact, and follow the feed from there. That leaves no restorable TID during each later base.
So the log starts at the scan's own TID and runs beside it. What the scan misses has been replaced or reclaimed, and the log has the replacement.
The result is whole from the oldest readable snapshot at the scan's end. It needs no second pass, and no hold.

Catching up is the same thing with a lower bound on versions. So is making up for reclaimed ids that were missed: a scan with no objects.
The catalog therefore has one kind of entry, and a fold of ten lines says what is covered.

Under `chaos`, with a 3 s window on overloaded cores, gaps came while the scan of the last one still ran. A backup that is too slow would have queued
scans for ever. A gap whose scan has not begun is now joined with the next.

## Knowing what was reclaimed

The feed has only written ids. Without the reclaimed ones, a restore would bring back every orphan since its base, and could not tell an object that
died before it was read from a hole.

| option | why not, or why |
| --- | --- |
| Keep only what the root reaches | It loses orphans that are inside their window, such as uploads that are not linked yet |
| Read all reclaimed ids at a marker, often | A bit for each id that ever lived, gigabytes in production. It is the fallback, and ends each scan |
| Store the sets in the feed | Every ledger member would write each burst's set, with or without a backup |
| **The leader remembers the last 16 MiB of sets** | It has them in hand at the Execute, and keeps none until a backup has asked |

The cursor is the count of reclaimed objects, not a TID. So a new leader can tell that nothing was reclaimed since, and an election on a quiet cluster costs no scan.

## Restoring

A map from id to its newest version would need 16 bytes for each object that the log touches, billions in a day. Reading the files backwards needs only a
bitmap: the first version that is not after the TID wins. The log's frames are read by one thread, and a scan's partitions in parallel.

A subtree is created empty and then written, which doubles its writes. In return, cycles can span commits with no ordering, and one last commit makes it all visible.

## What the checks found

`chaos` found no wrong restore in two runs with 18 restores, while it killed nodes and the backup.
The status's lag first read 18 ms on average, for a backup that steps every 250 ms: the ledger dates positions only to the second. The benchmark subtracts TIDs instead.
