# Leads that nobody has followed

Each was read in the code or seen once, by a model. None has a test. Remove a line when it is tried.

## Ledger and histories

- `preview --since` can miss detaches after a restore with a wrong clock. The oracle would reject the ledger's repeat of a refusal for a future version, which names no ids.
- If a wrong clock made TIDs repeat and no node of the lost history is ever heard, a client's lost TID is not recognised.
- Random seeds have no restore or recovery that loses commits, because the oracle knows one history.
- `Losses.canFeed` with a cut that is not applied; `Redial` on starved cores; `SmallestHeap`'s refusal may stop being true; a member left on an old release; moving a member; gateways that reach only a relay.
- Damage that is met while a `StateCopy` is served stops that member without marking its table.
- The ledger's memory when 4M scattered references are replaced in one commit, and under many large pulls at once. A ledger member ran out of heap once, at the second restart after an import of 4 billion reclaimed ids.
- `ForcedRecoveryTest.theOnlyLogLeft…` failed once on a crowded machine, and not in 12 runs on a starved core.
- Under constant short stalls the window's clock runs slow. The blockers say so, but `promiseKept` stays true. A gateway's own `TOO_LARGE` is not logged as a refusal. A deposed leader answers `GetTerms` unconfirmed.
- Some 25 s after a member lost power, its log held a body that was reclaimed 10.6 s before, while `erasureLagMs` said 4.9 s. Commits stopped for 72 s in the same run, on starved cores.

## Stores

- Table damage in several copies at once. A new copy's bodies are checked and fsynced, but not read back. The archive of 0.1.0 may keep bodies.
- The memory bound leaves out an audit's marks, the plans of large sets and an import's decoded requests.
- On a full disk, a flood of small saves can get an application's own re-link refused. A store can start with no free byte only once, and with under 8 MiB of write-ahead logs.
- A collector with 8 MiB free once stopped after a detach, and again at its restart. `awaitDiskRoom` ignores unsaved bytes.
- On a full disk: a member's copy of its open log file at a start, and a ledger table that is too large to compact. The charge for changed pages also counts against the members' disks.
- An import of 3 million scattered reclaimed ids left the cluster unhealthy for over 240 s, on starved cores.
- An upgrade in the middle of a fold may leave copies at different points of it. An entry of `unheardDrains` stays if its node never returns.

## Collector

- A partial relink before a detach's first count leaves a rest that counts by its own size. An object that another detached set links after that set's detach counts only for the later commit.
- A small detach that refers to a large later one may get a needless question. Thirteen relinked questions once still stood after 30 s; `QuestionReview`'s back-off is suspected.
- A folder is not named as in use while the same document, with a parent pointer, keeps being moved in and out.
- A set that mixes tops of different ages passes on the oldest due time, so the lag may be too high under rolling shared versions.
- `Reachability.prove` takes a round trip a link; `Shortcuts` could serve it. Candidates that are counted together for the sweep limit wait for each other.
- The status once showed a question with the id 0, about 25,517 objects that were already reclaimed; `Causes.main` may give 0 for a stale search. Under a limit, none of a tangle of that size had gone after 136 s on busy cores.
- Not run: a git-like history under a sweep limit; a dead tangle that points into a large live tree, whose sift reads up to 4M rows and parks other sweeps.
- `explain` still blames a move that takes two commits. `CandidateQueue.groupOldLists`, and the room checks in `RowRemoval` and `Evacuation`, have no test of their own.
- A job that waits for approval holds its partition's cursor. The status keeps the first count after a partial relink.
- A dead chain of 201,000 links that commits had loaded took 146 s on a crowded machine. The cost of `OrphanCount` for a folder of a million; `Pieces.deliver`; long holds over heavy churn.

## Clients and tools

- 60 previews at once each took over 40 s. `ReadMemory` ends a wait only when another turn starts or ends. Wide commits may starve in `ReplacedRefs`. A stopped window may keep request ids.
- Under a mix of large calls, a gateway with 256 MiB refused all of 53 reads near the size limit. One gateway exited round a freeze with nothing in its log, perhaps by the tester's own harness.
- The heap that half-finished TLS handshakes take. A fast flood can close a new connection before it shows its token. A 3 MiB body hangs with `curl --http2`, but not with the JDK's client.
- The cache counts serialized bytes, and counts as fresh on a link that is slower than the feed. `transact` throws `RECLAIMED` when an object that it only read has gone.
- With most gateways frozen, the doubling waits can use up a call's timeout. A frozen gateway still gets calls while the others fail their probes too. A connection that never opens is not dialled again.
- The lag of a backup that has been retired grows for ever, and no order clears it. A removed `rescued` file is not noticed. The time of an import's closing check was not measured at scale.
- A restore does not search older stretches for a lost body's sound copy until they expire. `salvage` takes the number of partitions from the highest that it finds.
- The status said "and 25 more" of 1,998 lost bodies. `relink` under a parent with a lost body ended with "no memory for more large reads".
- Not run: the connection limit under floods; the cache across a forced recovery; two backups across elections; salvage with doomed files; a record with relays, full disks, a recovery that loses commits, or over 1,100 commits/s.
