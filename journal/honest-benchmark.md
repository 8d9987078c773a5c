# A benchmark that does not flatter

## The problem

The burst of 0.1.0 measured the easiest case, in the kindest way. Trials made before this change, on 64 one-core machines with 50M dead objects among 195M,
gave 216 s to space for its own layout and 347 s once runs of 16 ids were placed at random. With real bodies, 10 GB on each machine took 110 s by itself.

| what it did | why that flatters |
| --- | --- |
| A branch lay in neighbouring blocks | Most edges stayed inside a partition, and whole pages died together |
| One live object for three dead ones, and no reference to them | Little had to move, and nothing had to be released |
| Space counted from the window's end, or by marked pages | Undoing an early move would count as space won, and moved neighbours were free |
| 50,000 probes were read inside the timed wait | That one goes the other way, and would have hidden a gain down to a second or two |

## Layouts that take no memory

The client must make and check 200M objects, so each layout is a function in both directions: from an object to its id for references, and from a position to its object
so that an import writes in order of age and the final check reads in order of disk.

Runs of varying length have no simple permutation. Equal runs of 6 would have lined up with the stores' rows of 16 ids in only a few ways. The chosen way cuts each 120 slots into the same
20 runs, shuffles each of the 20 among the groups by itself, and starts each group at a random run. It leaves no gaps. Two dead runs are neighbours a quarter of the time, so a store sees runs of 8.

## Space under load

The editors write about 6 MB/s, and keep it for a window in three copies. Over the first ten minutes that is about 11 GB, by arithmetic, against 12 GB of dead bodies in a 50M burst.

| option | verdict |
| --- | --- |
| Subtract the editors' growth, as the model knows it | It knows their bodies but not their rows or the log, so it would be a guess |
| Follow marked pages | It ignores what moves take, and its search reads every file beside the run |
| Run the editors for a window before the detach | Chosen. It doubles the run, and needs no correction |

Garbage that a store never gives back still drifts, and counts against the burst. The ledger's log is cut in steps, which could count for it, so the stores must meet the goal by themselves too.

## Baselines

The first trial run gave a negative CPU for each dead object: the calm phase before the detach was still compiling. A paused p99 from that early was three times the one from the end.
Both baselines are now taken before and after, and the lower is used.

## The Plone load

It is generated from the counts of a scripted site's 8,861 transactions: the share and size of each kind, log-normal bodies, and the skew of rewrites.

| | the site's own stream | generated, 2,000 commits |
| --- | --- | --- |
| writes and bytes in a commit | 282; 253 KB | 264; 247 KB |
| live bytes moved for each byte freed, before the stores' freeing was changed | 0.17 | 0.17 |

It was not tuned to the second row. Its orphans are larger: a deleted item takes its whole history with it.

## Finding the coordinator

Counters could only guess which collector runs a sweep: an early one is counted after its search, and every kill makes others adopt small sets. The status now names the partitions that each collector sweeps.
On separate machines the client cannot kill anything, so it writes the victim's name into the root, which also keeps the choice of victims in one place.
