# Jumping along chains

**Problem.** A dead chain that changes partition at every link took a message for each link, about 2,600 links a second. Nothing local says where a chain goes, so only starting in many places at once can help.

| option | built | why, or why not |
| --- | --- | --- |
| The index lists one link in 256 | no | Every commit would pay for it, and the format would change for a rare shape |
| Scan one block in 256 | no | A young chain lies in few blocks, which would leave gaps of thousands of links |
| Send every link to the coordinator | no | That is a share of the whole database, not of the chain |
| Each sample wakes the next, with no join | no | Still a hop for each sample, one after another |
| **Scan for samples while the flood is narrow, walk up from all, and join at the coordinator** | yes | The scan reads ids only, is paced, and ends with the flood. So it wastes at most what the slow way was taking |

Walks go up, since a link has one object above it and may have many below. Each worker keeps the paths of its walks, and when the flood visits a sample it sends that whole path on at once, so no piece is walked twice.
A walk passes the samples in its first 16 steps. Otherwise every shallow tree in the database would send the coordinator pieces. After a build, the leads of a list that is linked both ways point in random directions, so such a list is walked both ways.

A jump only names objects for the flood to read, so it cannot make a live object look dead. But a flood that then meets an anchor has gaps in what it visited, and the way back down is found within that.
So it is made again without jumps (the mutant `chain_gaps`). A jump over a link with a second referrer would make the sweep fail its own check (`chain_sole_referrer`).

| one run each, on seven cores of a busy machine | links | search | from the detach | links/s |
| --- | --- | --- | --- | --- |
| `dead-chain --live 1`, new JVMs | 300,000 | 4.7 s | 7.3 s | 40,900 |
| the same, beside two other clusters on those cores | 600,000 | 11.0 s | 14.4 s | 41,700 |

In the first, the lanes used 2.3 s of CPU and the JIT compiler 7 s, and the benchmark saw the Execute 1.5 s late. In virtual time, with 2 ms for each request, eight random shapes of 20,000 links took 1.4 to 2.1 s.
The walks read 1.5 rows for each link, or 3 in a list that is linked both ways. It has not run on separate machines, or in a database much larger than the chain.

**The audit had the same problem.** It took a turn of the pacer for each link, and a build over 600,000 links had not ended after eight minutes. Small steps now skip the pacer, and it took 474 s, until it got [shortcuts](sifts.md).

## When to scan

"It wastes at most what the slow way was taking" was true of the time, and not of the work: every collector scans while one walks. A chain of 30,000 links had the whole index scanned.

| option | why, or why not |
| --- | --- |
| Scan once the walk has taken as long as one worker's share of the scan | The work is still that of the walk times the workers |
| Scan once the walk has cost as much processor time as the whole scan | At 14 billion objects that is hours of walking, so a chain that met the ten minutes would miss them |
| **The same, but after 100 s at most, and at once for work that is 100 s overdue** | A chain is at most 100 s later than it was. The second clause is for many short chains in a row, of which none would scan by itself |

`ScanPermit` takes a hop for 256 scanned objects. That is an estimate, which counts the walks from the samples too. A sift that runs out of rows on a chain also scans, since it would otherwise be given up.
In `ScanCostTest`, 400 links beside 320,000 live objects went from about 46,000 rows read by surveys to none, and so did a sift of 200.
On real processes on four shared cores, 30,000 links beside 12 million objects went 8 s after the drop, with 2 rows read for each link and no scan.
A scan at 14 billion objects has never run. Its sample of all the live chains may not fit the coordinator, so the manual's deepest chain counts on the walk alone: 600 s at 2,600 links a second.
