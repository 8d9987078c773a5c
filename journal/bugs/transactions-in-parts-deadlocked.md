# Transactions in parts waited for each other until their leases ended

- **Found by** two independent testers (models), on 0.5.0.
- **How it showed.** Two transactions of 2.4 million writes, with no object in common, both stood for 282 s, and one then expired. So did 100 transactions of 100 small parts each, and all of those expired. The status was healthy.
- **Cause.** Two shared allowances were given out piece by piece, and nobody gave any back: 128 MiB for graphs, and 8,192 places for parts.

The two need different rules, because a validation can be done again and a part cannot.

**Graphs: the youngest gives way** (`GraphRoom`). Its validations are replaced by empty ones. It keeps its parts and locks, so its client sees only `UNAVAILABLE`. It then waits until the older one is prepared or gone, or it would take the same room again. A transaction that has already lost its locks gives way first, whatever its age. A prepared one never does.

**Places: one can always end** (`Staging.hasPlaceFor`). There are 4,096 more places, which only the largest unprepared transaction may use. So past 8,192 parts in all the others, it alone grows, and it can reach its limit. A call that is refused for this renews its lease.

| option | why not |
| --- | --- |
| Reserve a graph's room whole, in advance | Only validation finds how many references a transaction drops |
| The places' rule for graphs too | It needs half as much memory again. And a transaction that loses its locks in an election keeps its room, while the one that has taken those locks waits for that room |
| Abort the youngest, for places | The client must send everything again, and no client of 0.5.0 would know to |
| Leave out transactions that have been silent for a while, when the largest is chosen | With 100 slow clients, each is the largest that is not silent when it calls |
| A new record for giving way | An empty validation does the same, and 0.5.0 replays it, so this works before finalizing |

**A slip.** At first it lost its locks too. An independent tester (a model) showed that this broke `keepLocks` for a client that was resolving a conflict. Nothing needed it, since the older transaction has all its own locks by then.

**Another.** At first those 4,096 places came out of the 8,192. The same tester showed that 16 transactions of 500 parts, which had all committed in 0.5.0, then went one at a time, and 14 expired. A rule against deadlocks must not slow what never deadlocked.

**Results.** The two large transactions committed after 9 and 16 s. All 100 small ones committed, in 43 s.

**Cost.** A transaction that gives way is validated twice. If the largest transaction is abandoned while the others hold over 8,192 parts, they wait for its lease. Waiting counts toward a transaction's five minutes.

**Tests.** Three in `SharedAllowanceStoriesTest` failed before, and `aPreparedOneNeverGivesWay` guards the exception.
