# A failed call loses only its own work

## The problem

On 64 machines a detach of 50 million objects was walked three times, at a minute each. Some call failed after each of the first two walks. It was logged only at DEBUG, so we never learned which.
Later the judge was stuck for 19 minutes, and the status blamed 256 late partitions.

`WalkedOnceStoriesTest` shows it in small. One commit drops two trees of 400 objects, on six collectors, and is judged with 917 rows read. One kind of call then fails for 8 s, from its first or its last occurrence on.

| what fails | rows read before: from the first, from the last | cause |
| --- | --- | --- |
| `GetTouched` | 1,520; 2,435 | Each copy was asked once, and then the attempt ended |
| `GetSupports` | 1,736; 2,647 | The same |
| `FindFallen` | 26,018; 26,877 | The same. Every attempt walked before it failed again |
| `Read` | 1,884; 2,360 | The same |
| `Follow` | 3,294; 4,202 | The same, and a worker dropped its marks after one failed read |
| `Enlist` | 5,437; 5,843 | One node's failure ended the flood |
| `Poll` | 4,628; 5,851 | Three failures with no pause gave a worker up, even if all workers failed alike |
| `Deliver` | no loss; 1,820 | The same |
| The verdict | one more attempt; 1,829 | It was sent once, after the workers had been dismissed |
| A piece, `Fetch` or `Find` | no loss | |
| The judge dies before its last piece, or its verdict | 755 and 750 again | Workers were dismissed when their search ended |
| One worker can send to no other | 19 shares of 12 walked again | Every worker that it named as unreachable was replaced |

Now every outage costs under 40 rows more and no attempt. A dead judge costs under 400, mostly its own node's share, and the mute worker at most six shares. Those are the stories' bounds. Nothing was timed, or run on real machines.

## What was built

- **`CallRepeater`** repeats one call, at each copy in turn. All calls of the judge, of thorough and early sweeps and of purging go through one, those to the ledger included. It replaced the pieces' own loop.
- **Walks are kept** until the verdict counts, and renewed meanwhile. A walk's name had the attempt in it, so only one that was made before the first piece could be adopted. It now has a sum of hashes of the pieces' orphans, which a new judge arrives at too.
  A walk through the trash keeps the attempt. Once another attempt has dropped the pieces, it would miss their orphans, where a walk among the living only sees more.
- **`WorkerLosses`** replaces a worker at once if it is down, says that it has lost its marks, or is one of few that are silent. Otherwise it waits for 30 s, and then blames a sender that reaches few others.
- **`FailureLog`** warns of three failures that span 10 s, at most once a minute. Heartbeats carry the last cause, and the status names the judge in place of the partitions that only wait for it.

| option | why not |
| --- | --- |
| Repeat for ever | Some refusals last until a fresh start, as when a row is purged while its references are read. So a call is given up after four times as long as the work had taken, and not before 30 s in a large commit |
| A fixed number of tries | Too many for a batch, which should soon try a shorter span, and too few after an hour's walk |
| A new judge adopts the pieces too | It would also need every border that is still unchecked, which only the old judge knew. Adopting the walks is cheap, and logging the pieces again is a small part |
| The ledger works out that the judge is stuck | It knows only the last judged commit, whose age says nothing after a quiet night, and it cannot know why |
| Repeat a quick sweep's calls | Its work is bounded, and it would hold its lane meanwhile |

## Wrong guesses

- I first waited only if most workers were suspected. A failure of the last `Deliver` concerns one, so that one was replaced although it answered every poll: 1,102 rows.
- My first story of a lost report lost one in every partition, and passed on the old code. All nodes were then shunned alike, so the same witnesses were chosen again.

## The same fault elsewhere

| where | before | now |
| --- | --- | --- |
| A sweep's `Condemn` or `Close` gets no answer | The sweep began again | Repeated alone |
| A witness's report is lost | Another copy read that partition's share again | A large set asks once more |
| A `Release` gets no answer | The round read its rows again: 1,200 for 600 | Repeated alone |

These remain. The first two lose one partition's share, and the others one climb, one repair or one proof.

- Under the seal, one failed report changed the witness. That is [now mended](bugs/a-late-witness-held-up-a-set.md).
- A witness that meets a missing row drops what it has read. A missing row also has the index rebuilt, so there is nothing to keep.
- A climb that ends at a live object dismisses its workers before it has lowered the path. If a fetch then fails three times, or the judge dies, the climb is made again. So is an adopted one that ends so.
- A failed call restarted the walk that spares the used part of a closed set. That is mended too.
- `Lookahead`'s proofs and sifts that are not spread live in the judge's memory, and die with it.
