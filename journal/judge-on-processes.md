# The judge on real processes

The [judge](judge.md) was built in the simulator. An independent tester (a model) then ran it on real processes. The six cores were shared with several other clusters, so rows and counts
are sound, CPU is rough, and times are only upper bounds. Each figure is from one run.

## Rows and CPU for each commit

`bench editorial --objects 100000 --rate 1000 --connections 100 --warm-up 60s --duration 80s --seed 7`, on three collectors of 1 GiB with four partitions and a 10 s window. Both held only 632 commits/s.
The sweep limit could bind in both.

| | `fa252377` | the judge |
| --- | --- | --- |
| index rows a commit | 25.8 | 9.1 |
| collectors' cores | 0.7 | 0.6 |
| reclaimed after the window, p99 | 3.3 s | 1.5 s |

**The rows fell by two thirds, but the CPU hardly moved,** and the target of 8 rows is missed. The cores are known to one digit, which is about 1 ms a commit in both.

| load | index rows a commit |
| --- | --- |
| `bench tangle --size 5000 --objects 60000 --rate 500 --warm-up 60s --duration 80s`, by quarters | 7.4, 5.8, 4.0, 5.3 |
| a scripted tangle of 1,500 live objects at 80 commits/s, in steps of 30 s | 1.7, 3.7, 3.9, 4.9, 4.5, 4.7, 5.8, 6.7 |
| `bench tangle --size 5000 --objects 60000 --rate 400 --duration 14m`, 20 s window, by quarters | 4.8, 5.7, 6.6, 6.4 |

In the last, orphans went at most 1.1 s after their window. The second is **not yet level** after four minutes, while its trash was still growing. No tangle has run for 40 minutes.

In 30 s of the first tangle, the loop of the judge's node used 312 µs a commit, and the other two 233 and 237, by the threads' own CPU times. The difference, 77 µs, would fill a core at 13,000 commits/s.
That sample probably overlapped the final audit, and batches were small, so it is only a warning: **nothing here shows that the judge keeps up with 40,000 commits/s.**

## On a quiet machine

`bench editorial --objects 400000 --rate 4000 --warm-up 60s --duration 60s --no-audit`, with a 20 s window and a limit that could bind, on 32 cores that ran nothing else. The runs alternated. The host held back the CPU most in the first pair, and least in the second.

| | `fa252377` | `a54423e8` | target |
| --- | --- | --- | --- |
| index rows a commit | 29.2, 30.1, 30.0 | 8.8, 8.8, 8.7 | 8: missed |
| collectors' cores | 3.8, 3.9, 4.7 | 2.3, 2.3, 3.0 | 1.5: missed |
| commit p99, ms | 81, 28, 54 | 23, 24, 35 | |
| everyday space back, s | 25.6, 12.2, 10.2 | 5.8, 5.3, 5.1 | |

So the CPU did fall, by two fifths. At 632 commits/s the fixed costs had probably hidden that. A profile of the judge's node in a tangle is flat: applying the log is 23%, and the calls and their encoding about 20%.

## Meeting the older mechanisms

Nodes had 768 MiB, and five ordinary orphans a second were watched meanwhile. The status's count of reachable objects had to equal the script's after each step. It always did, and no alarm was raised.

| step | index rows | collector's heap, at most | ordinary orphans, at most late |
| --- | --- | --- | --- |
| a tree of 2M is detached, past the limit | 2.1M | 184 MiB | 1.8 s |
| that is undone | 4.7M | 161 MiB | 2.1 s |
| it is detached, and undone 2 s later | 1.9M | 185 MiB | 1.8 s |
| the judge's node is killed 3 s into that undo | 4.7M | 193 MiB | 3.2 s |
| 0.9M of the 2M are linked again; the question then has exactly the rest | 2.3M | 191 MiB | 1.6 s |
| 1M unlinked uploads in 20 commits, and then one commit that links them | 11.2M | 243 MiB | 4.3 s |
| one commit drops those million references | 5.4M | 295 MiB | 18 s |
| they fall due | 2.9M | 278 MiB | 18 s |

- Uploads cost 11 rows each, and the judge took 105 s over them. The reported lag then stayed at 47 to 92 s for about another minute. A million candidates that fall due together seem to keep ordinary ones waiting. That was not compared with 0.2.0.
- The judge's node, and then a worker, were also killed 3 s after a detach. Those walks took only 3 to 4 s, so the kills may have come too late to interrupt them.
- All collectors were down for two minutes, while 60,000 commits changed a folder of 5,000 and a hub of 200,000, some of them in two steps. About 20 s after their return the lag was under 1 s. That took 335,000 rows and 178 MiB.
- Under that load, a pause and then a hold each met a detach of 200,000 past the limit. Its question had the exact size, nothing was reclaimed meanwhile, and the audit was clean.
- Beside a pending detach of 1M, 1,100 deleted documents that linked into it went at most 1.4 s late.

## Chaos

Five minutes at `--rate 300 --burst 100000 --own-disk` met a freeze, a filled and an exhausted disk, killed collectors, a killed leader and a replaced collector. The checker still expected a preview to count
only what lay below a top during the call, and faulted 186 of 5,637 rows. A row now keeps what was later deleted inside it. With the checker brought up to that, the same record has no such fault. No other promise was broken.

One run of `ChaosTest` reported an `EXPIRED` inside a lease, just before a freeze of 24 s ended. Its record was not kept. The checker knew a lease only from a reply, so it did fault the repeat of a prepare whose answer was lost
and whose lease had run out. A written record showed that, and it is fixed. That this was the cause of the report is a reading, and was not confirmed.
