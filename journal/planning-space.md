# Set the doomed aside before they die

## The problem

A large set is condemned minutes before it is due, but the store heard only of its Execute. It then removed headers, learned the
addresses from them, waited for neighbours, and moved the survivors. On 64 machines, 50M aged objects had their space back 57 s after they were
reclaimed, and 10 GB of real bodies on each machine took 110 s (trials made before this change).

## The roofline

One machine's ext4, without a journal and with `discard`, shared with other work. A Python loop over eight files of 16 MiB, one run.

| 256 KiB for each of 64 regions | written with an fsync each | freed |
| --- | --- | --- |
| a mebibyte apart, punched one by one | 322 MB/s | 1.0 GB/s |
| a mebibyte apart, the file deleted | 293 MB/s | 1.3 GB/s |
| back to back, the file deleted | 380 MB/s | 3.0 GB/s |

Freeing costs by the extent, even when the whole file goes. By arithmetic, with a punch at 0.2 ms:

| | to do at some time | left after the Execute, if the doomed lie back to back |
| --- | --- | --- |
| 50M small bodies, three copies on one disk | 36 GB of survivors and 12 GB of doomed to write: 150 s | 12 GB to free: 4 s. 48,000 maps to rewrite |
| 10 GB of real bodies in runs of six | 300,000 punches: 60 s. 10 GB to write: 30 s | 3.3 s |

So the punches too must happen inside the window, and a page can be punched then only if the doomed have left it.

## Options

| option | outcome |
| --- | --- |
| Move only the survivors | Built (`be3803a`) and taken out. Their old pages stay until the Execute, so the files grow by all that moved, and every punch is still to do |
| Move only the doomed | Not built. With small bodies no page empties, so deleting the copies gives back only what they took |
| **Move both, and punch the old pages at once** | Built (`3087fb8`). It is the ordinary cleaning, done early, with the doomed bytes copied to a third file instead of dropped |
| A fixed mebibyte of that file for each region | Not built: 1.3 GB/s against 3.0. Regions take areas back to back instead, and the maps say which |
| One file for each set | Not built. Whatever is spared or abandoned would have to move back. An area belongs to its region, so it can stay |

Runs of 256 KiB stay in place, since punching those already reaches 1 GB/s. That threshold comes from the table above and [was later raised](lazy-headers.md#real-bodies-set-aside-everything).

## Results

`bench burst --rate 0 --window 60s`, aged, three live objects for each dead one, three stores on one disk. Six cores of a machine that
was shared, with a load average of 25 to 110 on 32 cores. One run each, in turn, so trust only large ratios. "Before" is `68cbb60`.

| | | before | survivors only | both |
| --- | --- | --- | --- | --- |
| 1M small bodies, 241 MB in all copies | the stores' 90% back | 13.8 s | 14.7 s | **1.0 s** |
| | their growth at the window's end | 1 MB | 665 MB | 11 MB |
| 120,000 real bodies, 1,602 MB | the stores' 90% back | 19.0 s | 14.1 s | **3.0 s** |
| | their growth at the window's end | 0 | 164 MB | 25 MB |
| | the stores' cores in the window | 0.1 | 0.4 | 0.5 |

Every variant moves the same live bytes for each byte freed: 2.99 and 0.17. The winner also writes most dead bytes once more.
Commit latency was not measured; the machine was too busy for that.

A prepared region takes 70 to 120 µs of its lane after the Execute, in a loop without I/O. It was 200 µs until ranges that come in
order stopped being sorted.

## What it costs

- Each partition takes up to 16 MiB more during a visit. In the small run, one store's files peaked at 363 MB against 313.
- The purge rewrites every page of headers, and the table grows until it is compacted: from 68 to 94 MB for 7 s, and then down to 53.
  That is a third of the bytes that had just come back.
- A first run, with 2M objects and only 11 s between the Close and the window's end, gained nothing: 20.0 s against 21.5.
  Its purge began as soon as its plan was done. The purge now rests for up to 10 s, so that other partitions' plans finish first.
- The status counts a set as unerased until its purge has ended, long after its bodies have gone. Only the purge proves that no plan missed one.

## Spares

A plan that maps each id to its addresses would take more memory than the set. Ours holds only addresses. A spared id takes out those of its header
and of all its old versions, one of which is the one that was planned, unless that is already dead. Addresses are never reused, so the order of
adding and taking out does not matter, and spares are worked off in the background. Freeing waits until the plan has seen as many as the set has.

Seeds' graphs are small, and only 179 of 2,500 set anything aside. So each of the seven new rules has a mutant that `PlanStoriesTest` catches.
