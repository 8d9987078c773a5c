# What each failure cost

These fault runs were made before 0.3.0. Times are in seconds. The live graph had under a million objects and the window was 5 s; refilling a disk takes longer with more
data. While collectors are down, reclaiming waits and the status shows the lag.

## On one machine

Each cell has three ledger members / five, and is the worst of one to three trials on one 32-core machine, which also ran the
clients. A fault lasts up to 15 s, and its time counts under "no commit" if all nodes are down. Health is awaited for at least
3 s, and includes the start of a JVM.

```sh
./winnow chaos --seed 301 --rate 5000 --duration 30m --cut-links --relays 2 --jump-clocks --burst 500000
./winnow chaos --seed 205 --ledgers 5 --duration 17m --cut-links --relays 2 --jump-clocks --burst 500000 --own-disk
```

Outages included, the first held 4,947 commits/s through 67 faults, and the second 3,883 through 38. Neither broke a promise.
Each client waits for its commit, so a long stop delays few commits and may not show in the p99.

| failure | longest time with no commit | commit p99 until healthy | from repair to healthy |
| --- | --- | --- | --- |
| The leader is killed | 1.3 / 1.4 | 0.1 / 0.1 | 7.6 / 6.6 |
| The leader freezes | 1.0 / 0.5 | 0.1 / 0.1 | 3.2 / 13.7† |
| The leader is cut off | 1.3 / 1.0 | 0.0 / 0.1 | 15.8† / 3.1 |
| The leader cannot send | 1.8 / 1.1 | 0.2 / 0.1 | 3.2 / 3.2 |
| The leader cannot receive | 1.7 / 1.7 | 0.1 / 0.0 | 3.2 / 3.2 |
| The leader is replaced by an empty member | 1.3 / 1.0 | 0.1 / 0.1 | 6.1 / 5.5 |
| The leader, a gateway, a store and a collector are split off | 1.5 / 1.0 | 0.1 / 0.2 | 3.1 / 3.2 |
| Ten links fail one way | 0.3 / 0.5 | 0.1 / 1.5 | 3.2 / 3.2 |
| A ledger member, a store and a collector are killed | 1.3 / 1.0 | 0.1 / 0.1 | 5.8 / 10.9 |
| Those three freeze | 1.1 / 0.9 | 0.1 / 0.0 | 3.2 / 3.1 |
| Those three are cut off | 1.4 / 1.1 | 0.1 / 0.1 | 3.2 / 3.1 |
| Those three lose their disks | 1.1 / 0.1 | 0.0 / 0.1 | 12.5 / 22.0† |
| Those three are rolled back | 0.1 / 0.1 | 0.1 / 0.1 | 11.2 / 7.4 |
| Every clock jumps, and those three restart | 1.5 / 1.1 | 0.1 / 0.1 | 3.2 / 14.7† |
| A gateway is killed | 0.0 / 0.1 | 0.6 / 0.5 | 3.8 / 3.2 |
| A gateway freezes | 0.5 / 0.7 | 0.1 / 0.1 | 3.1 / 13.2† |
| A relay is killed | 0.0 / 0.0 | 0.0 / 0.0 | 3.1 / 13.5† |
| Every collector is killed | 0.0 / 0.0 | 0.0 / 0.0 | 4.4 / 4.1 |
| Every copy of the index is lost | 0.0 / 0.1 | 0.0 / 0.1 | 25.9 / 34.6† |
| The index is rebuilt | 0.0 / 0.0 | 0.1 / 0.0 | 7.3 / 15.4† |
| A store's segments are damaged | 0.0 / 0.0 | 0.0 / 0.0 | 3.9 / 3.2 |
| RocksDB tables are damaged | 0.1 / 0.2 | 0.1 / 0.1 | 10.1 / 23.2† |
| RocksDB's logs are damaged | 0.0 / 0.0 | 0.1 / 0.0 | 6.1 / 8.8 |
| A Raft log is damaged | 0.1 / 0.2 | 0.0 / 0.2 | 8.0 / 5.0 |
| A store is added, and one drained | 0.0 / 0.0 | 0.0 / 0.0 | 3.2 / 3.2 |
| A collector is added, and one drained | 0.1 / 0.0 | 0.2 / 0.0 | 3.0 / 3.2 |
| Every node is killed and started in turn | 1.4 / 1.1 | 0.2 / 0.2 | 3.1 / 3.1 |
| Every node is killed | 21.2 / 17.3 | 21.4 / 0.2 | 8.1 / 22.8† |
| Likewise, and three disks are rolled back | 10.8 / 10.1 | 0.4 / 0.4 | 18.0 / 17.4 |
| Every node loses power | – / 9.4 | – / 9.6 | – / 7.9 |
| Every node is killed, restarts, and loses power | – / 8.7 | – / 0.2 | – / 27.2† |
| Every disk is nearly full | – / 4.5 | – / 9.8 | – / 3.2 |
| Every disk has no byte left | – / 18.8 | – / 18.9 | – / 5.8 |

† Includes a rebalance that went on at the same time. – Not in that run.

## On separate machines

Two runs of `./winnow chaos --url … --burst 500000` on virtual machines. Ledger members and storage machines had 2 cores, the two gateways 4,
the two relays 1 or 2, and the clients 8. A storage machine runs a store and a collector. A power loss dropped the machine's unsynced
writes. Neither run broke a promise.

| ledger members | storage machines | flags | commits/s held |
| --- | --- | --- | --- |
| 3 | 5 | `--seed 303 --rate 4600 --duration 15m` | 4,505 |
| 5 | 6 | `--seed 305 --rate 4800 --duration 32m` | 4,679 |

Cells again have three members / five, and the worst of up to three trials. A dash was not measured.

| failure | longest time with no commit | from repair to healthy |
| --- | --- | --- |
| The leader is killed | 1.5 / 1.7 | 11 / 22 |
| The leader freezes | 1.0 / 1.3 | 1 / 6 |
| The leader and another member cannot send | – / 2.6 | – / 7 |
| The leader and a few other nodes cannot receive | 2.2 / 2.3 | – / 7 |
| A majority of the ledger cannot receive from the rest | – / as long as it lasts | – / 1 |
| The leader is replaced by an empty member | 1.1 / under 1 | 13 / 22 |
| A member loses power, and the leader is killed | – / 1.0 | – / 20 |
| Every clock jumps, by up to a day | under 1 | stays healthy |
| A storage machine loses its disk | under 1 | 40 / 41 |
| A storage machine never returns | – / under 1 | – / 312, from its death |
| Every storage machine loses power, and starts again within 3 s | – / 8.6 | not measured apart |
| Every ledger member does | 14.2 / 18.1 | 13 / 23 |
| Every server does | 9.4 / 14.0 | 27 / 39 |

The later runs had 4-core storage machines and 5 million live objects, with `--rate 4400 --live 4000000 --burst 1000000 --largest`. They had three or five
members and windows of 5 s to 10 minutes, for up to 25 minutes. They held 3,705 to 4,390 commits/s, and broke no promise. The longest time with no commit
was 7 to 22 s in each, when every ledger member or every server lost power; it grows with the log, which a member reads whole at its start: with 1.9 GB, three four-core members took 9 to 13 s to elect a leader. A store that was slowed
on purpose stayed within 128 s in freeing space. 
With a 60 s window and two-core ledger members, commits once stopped for 33 s when every server lost power.
