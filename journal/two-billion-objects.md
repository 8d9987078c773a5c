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
We lost the machines before we had fetched their logs, so **neither cause is known**. For the second build we suspect the leader's watch for lost index partitions,
since the deputy would have gone on with the old marker. There was no load, burst, reboot or audit.

## An eighth of it

**Question.** Does a store outgrow its memory because of the 94 million objects that it holds, or because of its 63 peers? Eight such machines with 250 million objects hold as much each.
One machine cannot answer this, as it has neither the disk nor the same limit on memory.
