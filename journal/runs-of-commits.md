# A run of mid-sized commits shares one pass

**The problem.** A commit with over 2,048 orphans was judged by itself: a pass read it and threw that away, one core walked it a level at a time, and it waited for several records.
A job that deletes in batches makes thousands of those. An independent tester (a model) [counted 24 times the calls](bugs/judge-goes-one-at-a-time.md) of one large commit.

**The limit.** Each row is read once, and a pass needs a round for each level, however many commits it has. A pass holds 50,000 rows, so 450,000 orphans need nine.

| option | built | verdict |
| --- | --- | --- |
| One flood on the workers for the whole run | no | Floods carry bitmaps, which do not tell which commit an object fell with. With a paste in the run, one number for each object is not enough either |
| Let every commit fill a pass | no | Each really large detach would first waste 50,000 rows instead of 2,048 |
| Raise the share only in a run (`CommitShare`) | yes | The [pass](one-pass.md) is exact at any size already, so only its budget changes |

After two detaches that were judged alone and would have fitted, a commit may fill a pass. If that gains nothing, twice as many go alone before the next try. Ten quiet seconds end the run.

- A set of 4,096 or more is swept early, as it was marked. Only pieces could mark such a set, and name the copies that must not be its only witness. A verdict now names those itself, from cluster version 7. Until then, the share ends at 4,095.
- Halving cannot help against one commit, so each is also charged for the weight of its rows.
- A halved pass releases the wants of the commits that it gave up, and the next span goes by those that it kept.
- With over 256 tops, one stands for all, as in a commit that is judged alone.

## Figures

Calls of the judge's collector, with 32 partitions and three collectors on five crowded cores. The times say little.

| what is deleted | before | after |
| --- | --- | --- |
| 450,000 orphans in one commit | 2,293 to 2,480 | 2,414 to 2,429 |
| The same in 150 commits, three alternating runs | 56,366, 56,552, 57,301; 27 to 30 s | 2,786, 3,312, 3,153; 7 to 9 s |
| With a shared picture on every tenth object | 102,568 | 4,435 |
| 150 commits that each drop 3,000 leaves | 52,189 | 2,046 |
| 515,000 in 150 commits of very uneven sizes | 11,827; 6.6 s | 3,669; **11.5 s** |
| 450,000 in 15 commits | 13,237 | 3,517 |
| 4.5 million in 1,500 commits | not run | 19,412; 53 s |

All but the first two rows are single runs, and all of those but the last ended with a clean audit. We did not find out whether the uneven run's time was the machine's load. It took 5.6 s with the raised share alone.
That share alone gave 3,098 calls for the 150 commits, so the later work on [the pass's cost](judge-catching-up.md#on-64-machines) adds nothing to this count.
Folders of 300 always fitted a pass. 1,500 of them, deleted over 13 s, took 9,754 calls, since the judge kept up in short passes.

Six million objects were reclaimed with no death, on collectors of 1,024 MiB, both as 3,000 folders of 2,000 and as 200 of 30,000.
The simulator's oracle checks every size and mark, and 1,620 seeds were clean over the four steps. `CommitRunsTest` adds random runs and the tops. The Python model was not run, since no rule of judging changed.

## Wrong guesses

- We first counted every commit that was judged alone toward a run. A pointer that jumps about a ring then got too few pins, and a moved folder was ranked anew where its path should have been lowered. Only detaches count now, so a run of undos still goes one at a time.
- The raised share took commits away from the stories about lone commits, and one mutant survived. Those stories now switch runs off.

## What is left

**At ten times its size the tester's script still fails.** Its calls grew six times for ten times the data. But it allows five times the calls or the time of one commit, and a walk on the workers takes only 3,135 calls and 7 s for the same 4.5 million.
A pass holds 50,000 rows, so its rounds follow the data. Aiming at 1.6 times that size, as on many partitions, might bring the calls under the bound, and was not tried.

The pass runs on one core, and its orphans' marks are written into their rows. With 4.5 million, each took about a third of the judge's collector, which had a copy of every partition. Only the second is shared among more machines.
50 million in such commits have not been run.
