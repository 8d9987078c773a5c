# Copy and export objects, and pin nothing

## The problem

A copy took files, and an export read a checkpoint's bodies, so both stopped the cleaner in the whole partition. In trials of 0.1.0, exports 8 s apart let nothing come back for
480 s. A copy read every hole, could not resume, and held the log back for an hour at most, which a large partition would outlast.

## Copies

A peer now answers one stateless call: these ids as they were at a TID, less what has died since.

| option | outcome |
| --- | --- |
| Fetch everything, and then replay the log from the start | Not built. It still holds the log back, and with it the erasure of bodies there |
| **Follow the log from the start, and fill in what came before** | Built, as `Filler`. The new copy is an ordinary one with a mark, so saving, resuming and erasing needed no new code |

A model had shown that such a copy is exact only from the greatest position of any answer. In place of saving that position, the copy takes an answer only once it has got there itself.

- A version that the log replaces before its answer arrives is passed over, and comes again among the old versions. So that call needs a peer that is as far as the copy.
- Old versions arrive by id, and the queue for pruning is in TID order. At its end they would have been erased a window late, so they have sorted rows of their own.
- A peer sends damaged bodies as they are. Waiting for its repair would deadlock: a repair waits for every copy that is up, and the new one answers nothing yet.
- An unfinished copy keeps no checkpoint. Otherwise an audit or an index build could read it after the copy had become whole.

The old story of damage that spreads no longer fails without the new copy's check, because the sender now finds its own damage as it reads. A second story asks the new copy alone.

## Exports

| option | outcome |
| --- | --- |
| Keep the snapshot's dying bodies until they are read | Not built. That is a pin, and delays erasure by as long as the export takes |
| A base, and the log since its start | Not built. A slow pipe must then hold the log back or spool it: 2.4 TB in twelve hours at 56 MB/s |
| **Passes, each of what was written during the one before** | Built, as `Passes`. It needs no log, and a quiet database gives the same file as before |

The price is that an id can come twice in a file, so an import reads such a file once more. Every pass scans all headers, so under a window shorter than that scan the passes would never
end. The last one then takes a hold, which the status names.

## Files over the years

A segment lasted as long as one body in it, and its 64 maps for ever. Maps of deleted segments are now one row of ranges. `Evacuation` appends the survivors of sparse segments again.
Doing that in the weekly scrub would have saved a scan, but left a week's churn of files, some 25,000 on a production machine by arithmetic.

## What it gave

One run each, on seven cores of a shared machine.

| | |
| --- | --- |
| A burst of 2,660 MB of real bodies: time to space alone; with exports back to back | 2.0 s; 1.6 s |
| Repairing a store of 2.2 GB, its start included, in three runs | 145, 102, 141 MB/s. The target is 600 |
| Repairing 393 MB in two segments for each of four partitions; in 21,000 each | 5.2 s; 8.4 s |

For the last row, a scratch build gave each imported body a segment of its own. In the profile of a repair the sender's lane was 13% busy and the receiver's 22%, with one partition at a time. So it
mostly waits, probably for its pacers on that crowded machine. No quiet machine was measured.

## Tests that changed

Three stories used the pin to hold a cleaner back. Two now stall its disk. The third, of a slow store whose lag levels off between 60 and 125 s, lagged only 13 s without exports, so its disk is twice as slow.
Twelve new rules have a mutant that a story catches, and 30% of the seeds take an export among their faults.
