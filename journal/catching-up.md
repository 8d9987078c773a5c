# Catching up after every collector was down

**Problem.** After 10 minutes at 4,000 commits/s, collectors have a minute for 2.4M commits and about 4M orphans. At a quarter of that rate, on a busy machine,
they had taken 86 s. On the quiet one, at `e4979a7`, five minutes' worth took 34 s, of which about 8 s was starting the JVMs. That left no room.

One profile, of `bench outage --rate 8000 --duration 90s` on a busy machine (720,000 commits; caught up in 68 s), showed two things that we had not expected.
We had expected the index's own writes to be the limit. They took about 14 µs a commit on each copy, but that is spread over every lane of every collector.

**One thread of a ledger member fed them all.** Old records are read from the archive and analysed where the stream is served, a stretch at a time. That took
27 CPU-seconds on the ledger members: a quarter reading, the rest splitting.

| option | why |
| --- | --- |
| Send whole records, and let each collector analyse them | Every collector would get the whole log. Not built |
| Read several stretches ahead | A stretch's start is known only when the one before it has been read, and a fast lane would leave the others' stretches behind. Not built |
| **Split each stretch on four threads** | Chosen (`2efbc6c`). Only the reading stays in sequence |

**The third copy fell behind the cut.** Four of one collector's partitions were told that the log was gone, waited for a peer to catch up, and then copied it, one at a
time, the last 41 s after the start. The log waits a minute for a node that is down, and is then cut below the second-best copy. With all three down, that gained about a second
of log and lost a copy. A copy that is within a minute of the second-best now holds the cut, however long it has been down (`9929b4d`).

The two changes were not timed apart, and they did not reach the target: the full ten minutes took 101 s at `6883484`, in one run.

**Where the limit is.** One run of five minutes at `cbfb801`, on the quiet machine, with `status` read every 7 s, which costs it a little:

| seconds after the return | what happened | cores idle, of 32 |
| --- | --- | --- |
| 0 to 24 | 1.3M commits were analysed, about 55,000 a second. Next to nothing was reclaimed | 6 to 8 |
| 24 to 30 | 2M orphans were reclaimed | 15 |
| 30 to 45 | The reclaim lag fell to 10 s, and then under 2 | 20 or more |

That is no faster than the 34 s at `e4979a7`, and the time is about in proportion to the outage. Analysis takes most of the machine, which
three copies of the index share with the load; cores waited for the disk 2% of the time. Reclaiming cannot begin until it ends. The last 15 s were not
explained. Nothing more was tried.
