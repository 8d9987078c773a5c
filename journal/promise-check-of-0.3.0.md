# The promises of 0.3.0, checked against a record of calls

An independent tester (a model that wrote none of the system) listed the promises, recorded every call of many clients while real nodes failed, and checked the record.
The recorder and checker are one Go program, which is not in this repository. It uses only the JSON API, and shares no code with Winnow or with `chaos`.
It runs the acknowledged commits in the order of their TIDs, and works out by itself what each one orphaned.

**No commit was lost, and nothing was reclaimed early or twice.** Two wrong answers were found and fixed. Reclaiming is slow after a rebuild, and that is open.

## The promises

| from | promise | how it was checked |
| --- | --- | --- |
| README 1 | Nothing reachable inside the window is deleted or unreadable | Every sight of a reclaimed object comes a window after its last use, given the pauses, holds and changes of the window. Clients use orphans and read snapshots just as their windows end |
| README 2 | A reference to a deleted object is refused | Nothing that was seen reclaimed is later read, linked or checked, nor is anything that refers to it |
| README 3 | An acknowledged commit survives, and is analysed once | Each read equals the model, byte for byte. TIDs follow real time. Every named version was current. All attempts of a request agree, also 90 s later. Referrers are exact at their TID |
| README 4 | Nothing is skipped or deleted twice | In the end every id is read. Just the orphans have gone, the status has their exact number and bytes, and audits are clean |
| README 5 | Orphans go within 10 minutes, and lag is reported | No orphan is seen later. The lag is compared with the oldest due orphan that was seen afterwards. Waits count from the end of the last suspension |
| README 6 | Bodies are erased | Every node's files are searched, during the run and at its end. In the end they hold only current bodies: none that was aborted, staged, replaced or reclaimed |
| transactions | A prepared transaction finishes, unless it is aborted or its lease ends | All steps agree on one outcome, also when `finish` races `abort`. `EXPIRED` never comes early, for parts either, and a lease does end. The TID is from after the `finish` was sent |
| transactions | Its objects are locked and kept, and the status lists it | No commit writes them meanwhile. Transactions hold orphans past their windows. `conflicts` are current, and nothing comes before their resolution |
| api | Edits append and drop, keep the body, and do not conflict | The model applies them, mostly to eight busy lists. Every `CONFLICT` has a stale version, or a wait of 4 s, as its cause |
| api | A read or `fetch` at a TID is that snapshot, for a window | As for reads. Each referent is named by an earlier object, comes once, and is not in `skip` |
| api | The feed, `list-commits` and `list-versions` are exact | Each page equals the model's, with its metadata. One client follows the whole feed, so a commit that nobody was told of would show |
| api | An undo acts once, and restores just what the commit replaced or dropped | The model works out its writes. It is not too old inside the window, or while its commit awaits approval |
| judge | No orphan of a commit past the limit goes before its approval | The limit changes between 300 and 20,000, and sets of 5,000 to 60,000 are detached. Most are approved well after their windows. Only such commits await approval |
| judge | A preview counts every orphan, or says that it is incomplete | Its total, and each commit's rows, lie between the orphans that were surely there and those that may have been |
| operations | `explain`, the status and orders are true | Each path stood during the call. Totals never fall, and stand still in a pause. A node that is out makes the cluster unhealthy. A ticket repeats its answer |
| upgrade | Nodes change their program one at a time, and can go back until it is finalized | All of the above held through that, with other faults meanwhile. The newer program was this one, with a higher schema and two more fields |
| guarantees | The cluster heals | No node exits by itself, and it settles within 330 s of the load's end |

**The checker can fail.** 28 lies were planted in the record of run 2, one at a time, and the intended rule caught each. They included a lost part, a commit that passes a lock, a stale referent, and a set that goes without approval.

## The runs

Each had three ledger members, three stores, three collectors and two gateways, on a crowded machine, with the clients on the same cores. The window was 5 to 15 s.
Faults hit one node, the leader, a whole role or all nodes. Cuts were whole, one-way or partial. "Offered" counts editors' steps, of which some are meant to be refused, and later uses of orphans come on top.
The mean includes outages, cold JVMs and the wait for the last calls.

| run | at | cores | seconds | commits | a second: offered, mean, median | reclaimed | faults | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | before both fixes | 4 | 143 | 19,028 | 400, 133, 156 | 105,099 | 9 kills, 5 freezes, 6 cuts | finding 1. The checker was also wrong about late repeats of an undo, and about incomplete previews |
| 2 | before the second fix | 4 | 413 | 99,074 | 400, 240, 243 | 424,573 | An upgrade, back, again, and finalized: 40 restarts. 6 kills, 1 freeze, 7 cuts | nothing |
| 3 | 25c975eb | 4 | 575 | 136,911 | 300, 238, 292 | 535,659 | 55 kills, 30 freezes, 15 cuts, 5 empty and 3 old disks, 4 rebuilds | nothing |
| 4 | ced69858 | 12 | 404 | 1,479,678 | 4,400, 3,660, 4,466 | 2,378,062 | 3 kills, 13 freezes, 8 cuts, 2 empty and 2 old disks, 5 rebuilds | finding 2; it also showed 3 and 4 |
| 5 | before the second fix | 12 | 206 | 842,705 | 4,400, 4,084, 4,485 | 1,195,302 | none, and no orders | finding 2 |

Run 4 had 115,477 finishes, 40,467 aborts and 3,893 lapsed leases, about a quarter of them in parts, and 1,337 undos. In runs 2 to 4, 50 commits waited for approval past their windows.

## Findings

1. [A repeated undo called restored objects left out](bugs/undo-repeat-called-restored-objects-left-out.md). Fixed.
2. [Conflicts could come without their locks](bugs/conflicts-came-without-their-locks.md). Fixed. It showed only at the full rate.
3. **A backlog of small detaches goes slowly after a rebuild.** Open. In run 4 the lag rose from the first rebuild on, and reached 491 s. With the load over, about 3,000 objects went a second for two minutes, and then about 12,000. The status showed the lag throughout.
   Run 5 made about 6,000 orphans a second, and its lag stayed near 5 s. A further run, with a pause of 145 s and one rebuild, cleared 914,000 objects in about 70 s. The judge was over 45 s behind at first, and got through about one second of commits a second, with the load over.
   That is the likely cause, but it was not profiled.
4. A repeat of a commit that was refused for a lock gets `CONFLICT` with no `ids`. The ledger keeps only the refusal's ground. It was left so, and the checker now allows it.
5. A gateway of this size makes one undo or relink at a time. In run 1, two or three a second were too many, and some were answered only after their windows. The later runs sent fewer.

## The check of previews in `chaos`

It was read for a second time, with its history. The two changes for tops that are linked again follow the manual. But it was too loose in two ways.
Since old garbage has `tops: 0`, such a row could have any size. And nothing noticed a complete preview that hid orphans.
`PreviewTotalsCheck` now bounds the totals from both sides. Three planted lies passed before it, and fail now. The upper bound has some slack: what was committed during the call, or reclaimed since the last status.

| `./winnow chaos` | commits | a second | result |
| --- | --- | --- | --- |
| `--seed 4401 --rate 500 --duration 3m --burst 20000 --faults rebuild-index,kill-leader` | 85,209 | 441 | No promise was broken, in 6 faults |

## Not checked

The recorder made no power loss, full or damaged disk, clock jump or drain, and had no relay, fifth member, backup, export, gRPC, Java or Python client. `chaos` covers most of those.
Nobody checked here the default window, a limit that is a share, a preview's later pages, where `linksOnly` puts a reference, transactions near the size limits, repeats after 10 minutes, or separate machines.
