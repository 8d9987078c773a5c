# Leads that nobody has followed

Each was read in the code or seen once, by a model. None has a test. Remove a line when it is tried.

## Ledger and histories

- The oracle would reject the ledger's repeat of a refusal for a future version, which names no ids.
- If a wrong clock made TIDs repeat and no node of the lost history is ever heard, a client's lost TID is not recognised. With a wrong clock, or two clusters that both run on after a restore, only chance keeps ids apart.
- Random seeds have no restore or recovery that loses commits, because the oracle knows one history.
- `Redial` on starved cores; `SmallestHeap`'s refusal may stop being true; a member left on an old release; moving a member; gateways that reach only a relay.
- The ledger's memory under many large pulls at once.
- `ForcedRecoveryTest.theOnlyLogLeft…` failed once on a crowded machine, and not in 12 runs on a starved core.
- A gateway's own `TOO_LARGE` is not logged as a refusal. Elections about once a second all but stop the window's clock. The `ageMs` of sweeps and questions leaves out time with no leader.
- Commits once stopped for 72 s after a member lost power, on starved cores. A restarting store held bodies for 10 to 12 s while `erasureLagMs` said 5 s.

## Stores

- Table damage in several copies at once. A new copy's bodies are checked and fsynced, but not read back. The archive of 0.1.0 may keep bodies.
- The memory bound leaves out an audit's marks, the plans of large sets and an import's decoded requests.
- On a full disk, a flood of small saves can get an application's own re-link refused. A member that must catch up on a full disk stops again. A build on full collectors restarts in a loop.
- Neither the conversion of a 0.1.0 index nor RocksDB's own flush asks for disk room.
- On a full disk: a ledger table that is too large to compact. The charge for changed pages also counts against the members' disks.
- An import of 3 million scattered reclaimed ids left the cluster unhealthy for over 240 s, on starved cores.
- An upgrade in the middle of a fold may leave copies at different points of it. An entry of `unheardDrains` stays if its node never returns.
- An export or a backup trusts a copy's mark of a lost body without asking its peers again. `salvage` skips the generations beside a copy that it passes over.
- With no sound peer, a damaged row stops its copy for 3 s at each read, and perhaps at each turn of `Scrub.spotCheck`. `Outlet`'s `withRefs` runs outside `intact`.
- A short store keeps its copies if moving them would cost a rack. A holder whose refill does not fit begins it again twice a second. A drain may count half-arrived bytes twice.
- The ballast allows for an open log file of 4 MiB, which a kill after a larger commit may exceed. With no room for a part, a large commit's parts stay on a collector's heap.

## Collector

- A move inside a just-detached set sometimes gets a question of its own. `CountCostTest` and the shapes under a limit do not check that a count is right.
- Why counted sweeps fall behind after some minutes is not traced. Hint paths of over 64 steps take a round trip a row, and `DueGroups.commitsOf` reads the whole backlog. No mutant covers the position check of `ClimbedPaths`.
- Under a limit, a mix of tangles that are dropped and linked again lagged 326 s, and 104 s and rising after the first fix.
- An object that another detached set links after that set's detach counts only for the later commit.
- A small detach that refers to a large later one may get a needless question. A relink that touches no top waits for the review's rest.
- A set that is reachable only between two looks keeps its age as a set in use. With a floor that moves in steps of 1 s, as from 500 partitions × gateways on, one went unnamed for three windows.
- A set that mixes tops of different ages passes on the oldest due time, so the lag may be too high under rolling shared versions.
- Candidates that are counted together for the sweep limit wait for each other. The survey of a long live list gains less as the index grows.
- An audit's `GetRanks`, `FindUnreleased` and `GetRefs` are cut by ids, not bytes, and `Witness` retries a refusal with no pause. 4,096 partitions have not been run.
- `CandidateQueue.groupOldLists`, and the room checks in `RowRemoval` and `Evacuation`, have no test of their own.
- `reclaimLagMs` counts a wait for approval, which hides any other lag.
- A dead chain of 201,000 links that commits had loaded took 146 s on a crowded machine. The cost of `OrphanCount` for a folder of a million; long holds over heavy churn.

## Clients and tools

- A relink that overlaps its twin may return the parent's later version, and not its own TID.
- 60 previews at once each took over 40 s. `ReadMemory` ends a wait only when another turn starts or ends. Wide commits may starve in `ReplacedRefs`. A stopped window may keep request ids.
- Under a mix of large calls, a gateway with 256 MiB refused all of 53 reads near the size limit. One gateway exited round a freeze with nothing in its log, perhaps by the tester's own harness.
- The heap that half-finished TLS handshakes take. A fast flood can close a new connection before it shows its token. A 3 MiB body hangs with `curl --http2`, but not with the JDK's client.
- The cache counts serialized bytes. A cached `RECLAIMED` may outlive a recovery that lost only the sweep. The feed may pass into a database that was wiped and founded again.
- With most gateways frozen, the doubling waits can use up a call's timeout. A frozen gateway still gets calls while the others fail their probes too. Relinks run one at a time on a gateway, and backed up at 25 a second.
- The lag of a backup that has been retired grows for ever, and no order clears it. A removed `rescued` file is not noticed. The time of an import's closing check was not measured at scale.
- `salvage` guesses the number of partitions for folders in which this release has never started. `restore-subtree` does not see an earlier copy that was moved to another parent.
- Not run: the connection limit under floods; salvage with doomed files; all stores full at once; an upgrade during a copy or on a full disk; random damage to a backup; clients that run across an upgrade.
  No record has been checked with five members, drains, a recovery that loses commits, or heavy faults at 4,000 commits/s.
