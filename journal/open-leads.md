# Leads that nobody has followed

Each was read in the code or seen once, by a model. None has been shown on real processes, so none has a test. Remove a line when it is tried.

## Ledger and histories

- Two forced recoveries from the same old log may give the same ids on a restored database (`Leader.startEpoch`).
- `hold --from`, `preview --since` and tickets do not check for a lost TID. If a wrong clock made TIDs repeat and no node of the lost history is ever heard, a client's lost TID is not recognised.
- Random seeds have no restore or recovery that loses commits, because the oracle knows one history.
- With no leader, a stranger's log that names no database still counts when an empty member compares, and members' names are not checked.
- `Losses.canFeed` with a cut that is not applied; `Redial` on starved cores; `SmallestHeap`'s refusal may stop being true; a member left on an old release; moving a member.
- `Status.Get` does not confirm that its leader still leads. Gateways that reach only a relay.
- Damage that is met while a `StateCopy` is served stops that member without marking its table.
- The ledger's memory when 4M scattered references are replaced in one commit, and under many large pulls at once. A ledger member ran out of heap once, at the second restart after an import of 4 billion reclaimed ids.
- `ForcedRecoveryTest.theOnlyLogLeft…` failed once on a crowded machine. `Survey`'s timeout of 1 s is suspected.

## Stores

- A store with a damaged table still counts toward `healthy`. Table damage in several copies at once. A new copy's bodies are checked and fsynced, but not read back.
- A dead node's address taken by another role. The archive of 0.1.0 may keep bodies. A store whose disk is at zero bytes cannot start.
- The memory bound leaves out an audit's marks, the plans of large sets and an import's decoded requests. `WideObjectsTest` does not cover the feed, backups, sweeps or copying a store.
- On a full disk, a long flood of small saves can use up the room for re-links while the window runs on.
- An import of 3 million scattered reclaimed ids left the cluster unhealthy for over 240 s, on starved cores.
- On a full disk: pruning, a collector's purge, a member's copy of its open log file at a start, and a ledger table that is too large to compact.
- `Roster.caughtUp` ignores what is durable. The planner can choose a newcomer whose disk is full. An entry of `unheardDrains` stays if its node never returns.

## Collector

- A set that mixes tops of different ages passes on the oldest due time, so the lag may be too high under rolling shared versions.
- After a 59 s outage of the ledger, the earlier code reported 21 s for an orphan that had been due for 82 s. Not tried on the new lag.
- A 257th approval during one pause may forget the first (`SweepLimit.APPROVALS_KEPT`). After an upgrade under a pause, the status lists no pending approval until `resume`.
- The mutants `count_hubs` and `count_met_commits` were refitted to larger or other faults, so nothing shows that their first faults are still caught.
- A job that waits for approval holds its partition's cursor. The status keeps the first count after a partial relink. An earlier commit that edited a set can get a needless question.
- A dead chain of 201,000 links that commits had loaded took 146 s on a crowded machine. The cost of `OrphanCount` for a folder of a million; `Pieces.deliver`; long holds over heavy churn.

## Clients and tools

- Ids that were handed out before an import can belong to imported objects afterwards (seen once, with a file made to collide).
- 60 previews at once each took over 40 s. `ReadMemory` ends a wait only when another turn starts or ends. Wide commits may starve in `ReplacedRefs`. A stopped window may keep request ids.
- A feed call that is far behind is not charged while it gathers its pages. The heap that half-finished TLS handshakes take. A fast flood can close a new connection before it shows its token.
- The cache counts serialized bytes. A `Subscription` may never finish a reply that takes over 3 s. `transact` throws `RECLAIMED` when an object that it only read has gone.
- A 3 MiB body hangs with `curl --http2`, but not with the JDK's client.
- `grace` gets its ticket after its preview, so it may override a detach or a longer window that came meanwhile. `relink` does not refuse a ticket from the future.
- `salvage` may refuse a store that missed over 64 elections. An interrupted restore may never finish once its base has expired. After a ledger is restored, `restore-subtree --at` a lost TID may keep references to ids that were given again. A backup's `rescued` file is not inspected.
- A restore resets a lowered sweep limit, which the manual does not say. If the ledger is restored to after all that a backup had read, `--at` in the lost TIDs gives the kept history's state.
- `salvage` without its output's name advises removing a store's folder. `up` during an open import waits 3 minutes and points to the wrong runbook.
- Not run: TLS and IPv6, the Python example and `Pipe` under faults; variants of configuration files; salvage with doomed files; a record with clock jumps, power losses, full disks, five members or over 1,100 commits/s.
