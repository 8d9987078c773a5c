# What copies and imports spend their time on

All figures are single runs on four cores of a crowded machine, so CPU says more than time. **The targets of 800 MB/s for a copy and 500 for an import were not shown.**

## Filling a store with small objects

A wiped store of 256 MiB fetched 17.6M objects of 80 bytes. Its one lane was the limit, and half of that went to the check which reads every body back.
The check scanned a stretch of headers, and then looked each one up again, in case a page had changed in the cache. A store that is being filled counts as cold, so each look-up was also rehearsed, and so was one for every object that arrived.

| | the fill | Java samples on the new store | CPU of all stores' lanes |
| --- | --- | --- | --- |
| before | 73 s | 3,831 | 69 s |
| the check trusts its scan, and arrivals are read ahead once for each page | 56 s | 2,073 | 57 s |

The second run also had a newer cache of header pages, and peers that had just started. What is left is flat: each object is decoded and encoded about five times.

**Not built: copying in the order of addresses.** A copy would take the peer's rows, and then its live bytes where they lie. But the rows hold that peer's own maps of regions, plans and dead ranges, which change while its files are read.
And it gains little for bodies that are never rewritten, since ids and addresses then both rise with time. It is still the only way to the speed of `cp`.

## Importing a file

An export of 2.07 GB with the real mix of bodies took the importer 44 s of CPU, and the three stores 48 s without their compilers.

| share of the importer's samples | change |
| --- | --- |
| 37% encoded each batch for its three stores. A buffer that had just grown to fit the batch was doubled for the next field | It grows by a sixteenth more than it needs |
| 22% was SHA-256, in both readings, though only the first adds the digests up | The second takes none |
| Frames were read in pieces of 8 KiB and joined | They are read in place |

Together these took the importer to 35 s, and the stores to 36. What each gained alone was not measured, and other changes to the transport came between the two runs.

With 8M small objects, the walk that finds what the root does not reach was half of the samples of the importer's main thread. Only the end of a load needs it, so it now runs beside the load.

**Not built: shares of one file in several processes,** and stores that forward a batch to each other. The importer still sends three copies, so a link of 10 Gbit/s allows 400 MB/s.
