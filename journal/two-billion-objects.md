# Two billion objects on 64 machines

## The question

Nothing has run on data that is much larger than memory, and one machine cannot hold two billion objects in three copies. Do the import, the bootstrap and the audit
take ten times as long as with 200 million, or does something grow faster? Does a 50M burst cost the same in a graph ten times as large, as "work follows the garbage" says?
What do a reboot and a lost machine cost the editors when each machine holds 94 million objects?

## The run did not get past its bootstrap

`burst --size 50000000 --live 39 --outages 2` on `d5280bcd` with a more patient benchmark, laid out as [before](fleet-runs-with-the-judge.md): 64 one-core machines with 4 GiB, and 256 partitions.

| after the start | what happened |
| --- | --- |
| 903 s | Two billion objects were imported, at 2.2M a second: 550 GB, or 8.6 GB on each machine |
| 22 min | The stores had sent their objects to the index, in 367 s |
| 23 min | A second collector began a new build, which cancelled the first while its rows were being written |
| 33 min | The stores had sent everything again, in 542 s. As the collectors began to write rows, stores began to die: 22 within three minutes, and 31 by the end |
| 38 min | The index was written, at 1.2 GB a machine. It was thrown away, since some partitions had lost every store and so their checkpoints |

The one death that we looked at was the kernel's: a store that was given 1,394 MiB had 2,107 MiB resident. `fleet-run` does not restart a node, as a service manager would.
We lost the machines before we had fetched their logs, so **why the build began again is not known**. For that we suspect the leader's watch for lost index partitions,
since the deputy would have gone on with the old marker. There was no load, burst, reboot or audit.

## An eighth of it

**Question.** Does a store outgrow its memory because of the 94 million objects that it holds, or because of its 63 peers? Eight such machines with 250 million objects hold as much each.

**It is the data.** Ten minutes into the build, six of the eight stores had 1,940 to 2,350 MiB resident. The other two had been left behind by the import, and held far less.
The Java heap was within its 906 MiB. We asked the C library's allocator on three stores:

| resident, MiB | the allocator held | of which free | resident after `malloc_trim` |
| --- | --- | --- | --- |
| 1,989 | 1,198 | 794 | 1,446 |
| 2,348 | 1,418 | 1,013 | 1,622 |
| 2,315 | 1,415 | 1,012 | 1,603 |

So about 400 MiB were in use, which is RocksDB's 348 and the JVM's own. Our reading is that a cache which turns over is filled by many threads, and each thread's arena grows to hold much of it.
Data that fits the cache never shows this. Nodes now run with `-XX:TrimNativeHeapInterval=30000`, which makes that same call twice a minute.
We made it by hand at that rate for two minutes, and stores peaked at 1,804 MiB, which is 29% over their share.
Collectors, which we did not trim, reached 1,761 MiB in the audit. Fewer arenas or another allocator might close that, and were not tried.
**The option has no test, and the published figures were taken without it.** Its cost to commit p99 is not measured.

On these eight machines the import took 748 s, sending the objects 398 s, and writing the rows 338 s. No node died, and the build did not begin again.
We stopped eight minutes into its audit, before any load.

## The second attempt

The questions are those at the top. Since then audits survive restarts, a new index no longer lists every id, and a busy owner keeps its build. One machine has shown that nodes survive [as many objects for each MiB](audits-that-go-on.md#memory).
