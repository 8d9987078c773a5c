# Bases, restores and imports that need not wait for one machine

## The problem

A base ran at 88 MB/s through one process, which is eight days for 60 TB. An import of 200M objects into 64 machines took 250 s: it stood nearly still for 100 s
behind one slow store, and spent 25 s at its end.

**Nothing below has been timed on several machines, or run on a network file system.**

## Bases

| option | outcome |
| --- | --- |
| Stores write the files | Every store would mount the backup, and a fault of that mount would reach the database |
| Fixed shares | A machine that is down stops every base |
| **Assistants that lock a partition's file** | Built. The files were already independent and could be resumed. The backup does whatever is left |

A scan counts only if all that it read is of one history, and only the backup writes the catalog. So an assistant saves its positions in a small file before it keeps what it read there.
The scrub and the read-back before expiry still pass through the one backup.

## Restores

Shares are fixed here, because a restore may not write to the folder. The sum that `--finish` takes is no proof by itself. The import's last check is: it reads the stores, and refuses if a reference would dangle.
A share that was forgotten and held only orphans would pass. An import of a file still runs in one process, since its check needs the whole file. The Java `Import` takes any number.

## A slow store

A copy that misses one batch takes its whole partition again, so leaving one out is dear.

| rule | outcome |
| --- | --- |
| Return after two answers, and queue for the third | The queue has no bound |
| Leave out a copy that answers seconds after the others | Whenever the stores are the limit, the queue gathers at the slowest. It would be left out, and then the next slowest |
| **Leave it out if it was busy for 90% of 10 s, and two whole copies for under 60%** | Built. In the simulator, 40 batches past a store that takes 4 s for each end in under 40 s. One that is a third slower than its peers is waited for |

Each process decides for itself. If two leave out different copies of a partition, the finish [fills them from each other](bugs/senders-left-out-different-copies.md).

## Other changes to imports

These follow from reading the code, and their gains were not measured.

- A batch was encoded once for each copy, and its objects stayed on the heap until all had answered. It is now encoded as it is filled.
- At most 192 MB were on their way, about a million small objects, and each answer waits for a save. That is near the rate that 64 stores showed. The window now grows to 24 MB a store, within an eighth of the heap.
- The last check merged all references on one thread. It now uses many.
