# Commits in two steps

## The problem

A trial ZODB storage committed in its vote or in its finish, and neither was atomic: beside a partner that commits in its vote, the partner committed 376 times for 200 transactions.
In a Plone site's stream, 63% of consecutive transactions rewrite a common object, so without locks the large ones also starve.
A vote must therefore promise that the finish succeeds. Here that includes the collector: an orphan that the transaction links may fall due between the two.

## Choices

Only the first option of each table was built. The others were rejected by reasoning, and have no numbers.

**Keeping objects from sweeps**

| option | |
| --- | --- |
| **The gate spares them before each seal** | The safety rule then keeps all that they reach, and the collector did not change |
| Make the prepare a use | A use keeps an object for one window, and a lease may be longer. An aborted transaction would also start its orphans' windows again |
| Hold the floor during a lease | Under a steady load some transaction is always prepared, and a stuck one would stop all reclaiming and erasure |
| Refuse the seal | Steady prepares could hold a large set off for ever. Sparing and sealing in one step cannot |

The kept ids include two kinds that are easy to miss. A commit need not wait for a seal on what it only checks, but a prepare must, or the finish would commit with a check of a reclaimed object.
And a finish waits for no seal, so what it unlinks must be spared too: dropping a reference to a sealed object removes evidence.

**The bodies, once the log is cut**

| option | |
| --- | --- |
| **A row in each member's table, and the bodies again in the finish** | Stores, the index, the feed and backups see an ordinary commit. A transaction that ends before the next save, a second at most, gets no row. Removed rows need a compaction, one in 30 s at most |
| Keep the log from the oldest prepared record | One stuck transaction keeps five minutes of everyone's bodies |
| Stage them in the stores | No second copy in the log, but every store path must learn of unseen versions. Transactions in parts will need this |

**Locks** are a queue for each object, which a request joins all at once. A waiter sleeps on the nearest request in its way, so a release wakes one or a few, and not all.
Locks that are kept after a conflict are not logged. Losing them costs one more conflict, and logging them would cost a log round while they are held.

## Measured

Eleven nodes and the client shared four cores of a machine that was busy with other work, and the JVMs were still warming up, so trust only the ratios. Each transaction reads and rewrites one object of 200 bytes.
Medians of three alternating runs of 5 s:

| | commit | two steps | two steps, keeping locks |
| --- | --- | --- | --- |
| 1 client, p50 | 5.7 ms | 12.3 ms | |
| 32 clients, own objects | 1,621/s | 819/s | |
| 8 clients, one object | 100/s | 68/s | 74/s |
| its conflicts for each commit | 3.8 | 6.1 | 1.0 |
| its p99 | 517 ms | 1,191 ms | 150 ms |

200 clients that kept locks on one object made 136 commits a second, and none waited over 2.6 s (one run).

With `memory-mib` 768, the ledger took 16,409 small prepared transactions, or 49 of 900 KB, or one of 22 MiB, and then refused more. A commit took under 50 ms meanwhile, and every finish succeeded.

A detached tree of 400,000 objects had its top linked by a transaction with a lease of 40 s, under a window of 5 s. Another orphan went after 5.5 s, and the tree 0.9 s after the lease.

`chaos --seed 42 --rate 300 --duration 0s` prepared 8% of the clerks' commits through 23 kinds of fault, and broke no promise in 777 s. Its commit p99, 0.38 s, now includes waits for the locks of transactions that are left to their lease.

## What went wrong

- Six of the first 600 seeds had a lease that was too short. The leader's reading of the log's clock went back by a tick while that tick was on its way. Orders never saw this, since they wait for the tick.
- All attempts at a request share one place in the queues. But only the first was told which object was locked, and the Java client has given up on that one after 2 s.

## Left to gain

- **The tree above was searched, condemned and spared 14 times during the lease**, since the collector does not know why its set shrank. It could wait until the transaction ends.
- A resolved conflict holds its locks for four log rounds. Two only confirm that the request has not committed, and the second could go if a conflicting version is older than the first.
- Requests that wait for locks hold commit memory. [A test](tested-prepare-and-undo.md) showed that this stopped other commits, so they are now bounded.
