# Leads that nobody has followed

Each was read in the code or seen once, by a model. None has a test. Remove a line when it is tried.

## Ledger and histories

- The oracle would reject the ledger's repeat of a refusal for a future version, which names no ids.
- If a wrong clock made TIDs repeat and no node of the lost history is ever heard, a client's lost TID is not recognised. With a wrong clock, or two clusters that both run on after a restore, only chance keeps ids apart.
- Random seeds have no restore or recovery that loses commits, because the oracle knows one history.
- `Redial` on starved cores; `SmallestHeap`'s refusal may stop being true; a member left on an old release; moving a member; gateways that reach only a relay.
- The ledger's memory under many large pulls at once.
- The `ageMs` of sweeps and questions leaves out time with no leader.
- Commits once stopped for 72 s after a member lost power, on starved cores.
- A commit in the 100 ms before a new leader's first tick is charged with the stop before it. Moving one of three members paused commits for 25 and 39 s, on starved cores. An overtaken candidacy may raise the term once more.

## Stores

- The memory bound leaves out an audit's marks.
- On a full disk, a flood of small saves can get an application's own re-link refused.
- Neither the conversion of a 0.1.0 index nor RocksDB's own flush asks for disk room.
- On a full disk: a ledger table that is too large to compact. The charge for changed pages also counts against the members' disks.
- An import of 3 million scattered reclaimed ids left the cluster unhealthy for over 240 s, on starved cores. On three cores it was healthy within 25 s with two copies, at three spacings of the ids, and within 48 s with six. Every copy folds the ids by itself, so scarce cores may explain it.
- An entry of `unheardDrains` stays if its node never returns.
- After a restart, a copy's reported size is only what has been replayed. Unreadable pages were repaired only in the simulator.
- Two damaged tables whose third copy is gone, or has been stopped by a write to its own damaged row, do not mend each other.
- A short store keeps its copies if moving them would cost a rack. A third copy that outgrows its disk is never called off if there is no fourth store. A drain may count half-arrived bytes twice.
- The ballast allows for an open log file of 4 MiB, which a kill after a larger commit may exceed. With no room for a part, a large commit's parts stay on a collector's heap.

## Collector

- On four saturated cores, one small detach of the editorial load was judged for 60 s. Up to 256 tops of a commit are searched one after another, which may be why.
- A dead chain of 200,000 links that commits had loaded cost 113 index rows for each link, before scans had to wait.
- A [run of mid-sized deletions](runs-of-commits.md#what-is-left) is judged on one core, and has not been timed beyond six million objects. A run of such undos still goes one at a time.
- A verdict is applied in one step. One link that brings back the orphans of very many small commits rewrites all their rows in one save.
- The judge [catches up](judge-catching-up.md) at about 27,000 commits/s, on a loop that other copies share. Nobody has run it at 40,000 commits/s, or with hundreds of partitions.
- A large group that older orphans refer to is searched again whole, though a search from those orphans would do.
- The oracle compares the objects of a preview's rows only once all their bytes are counted.
- Eight quick sweeps at once were not tried on small heaps.
- A pause keeps replaced versions after their commit's orphans have been linked again.
- The survey of a long live list gains less as the index grows.
- An audit's `GetRanks`, `FindUnreleased` and `GetRefs` are cut by ids, not bytes, and `Witness` retries a refusal with no pause. 4,096 partitions have not been run.
- The room checks in `RowRemoval` and `Evacuation` have no test of their own.
- A dead chain of 201,000 links that commits had loaded took 146 s on a crowded machine. Long holds over heavy churn.

## Clients and tools

- An export's TID, a ticket and `preview --since` name no history, so another cluster's may pass.
- The inputs of `import`, `restore` and `salvage` are not checked for their owner, nor is a secret that all can read refused. Another user could take a stopped cluster's port, and hear its token.
- A prepared link on a large orphan has it swept again and again during the lease.
- Streamed JSON reads were not tried with slow clients or small gateways. The ledger's rows of feed positions grow through a long hold.
- 60 previews at once each took over 40 s, and one under faults took 63 s. `ReadMemory` ends a wait only when another turn starts or ends. Wide commits may starve in `ReplacedRefs`.
- Under a mix of large calls, a gateway with 256 MiB refused all of 53 reads near the size limit. One gateway exited round a freeze with nothing in its log, perhaps by the tester's own harness.
- A 3 MiB body hangs with `curl --http2` in cleartext, but not with the JDK's client.
- The cache counts serialized bytes.
- With most gateways frozen, the doubling waits can use up a call's timeout. A frozen gateway still gets calls while the others fail their probes too. Relinks run one at a time on a gateway, and backed up at 25 a second.
- The time of an import's closing check was not measured at scale.
- Not run: all stores full at once; an upgrade on a full disk.
  No record has been checked with a recovery that loses commits, or with heavy faults at 4,000 commits/s.

## From the runs on many machines, and the newest mechanisms

- A relay's machine was lost while the judge was 14 minutes behind. Whether it ran out of memory is not known.
- Stores moved 45 MB/s to give back 12 MB/s of everyday garbage.
- Single small sweeps stayed open for 30 s on 1,000 nodes.
- The judge's hedged rounds and its stride after a failure have no test of their own. Nor has the import's send window.
- One collector of 256 MiB ran out of heap while it built 8M objects. A later import, build and burst of that size peaked at 425 MiB resident.
- Not yet tried by an independent tester: rotating credentials, and nodes that share one certificate; the page's actions; the purge by ranges; relays for survivors; edits on a full disk.

## ZODB

- Objects that a pack removed after they were copied stay loadable until the release, so dead weak references may come back to life.
- `_alone_with` takes an exclusive `flock` on a read-only descriptor, which NFS refuses, so a `blob-dir` there may never be trimmed.
- Code that takes two names from `Blob.committed()` may lose the first at once. 0.3.0 spared it for 60 s.
- A storage of 0.3.0 that writes the root drops the keeper. A release past the sweep limit needs an approval that the manual's step 6 does not name.
- Not run: the keeper across a backup, a restore and a salvage; a migration from PostgreSQL; an operator's undo of a BTree's split; the manual's rescue of a folder that awaits approval.
