# The journal

Each file records one design decision or one run: the problem, the options with their numbers, the wrong guesses, and the choice.
An entry describes Winnow as it was then, so it may name classes and mechanisms that have since gone. The [manual](../README.md#documentation) describes the present.

Bugs have [an index of their own](bugs/README.md).

## Finding orphans

- [One judge in place of the counts](judge.md)
- [The judge on real processes](judge-on-processes.md)
- [A judge that is far behind](judge-catching-up.md)
- [Preview, explain and the status from the marks](answers-from-the-marks.md)
- [Ranks keep live candidates, in place of stamps](ranks.md)
- [Appending to a live list](shared-walks.md)
- [Many candidates in a set that one use keeps](kept-climbs.md)
- [Partitions follow their own edges](local-edges.md)
- [One search on all collectors](spread-search.md)
- [Jumping along chains](chain-jumps.md)
- [Sifts and shortcuts](sifts.md)
- [Work leaves a slow collector](slow-collectors.md)
- [Naming a detached set that uses keep alive](sets-in-use.md)
- [Counting one commit's orphans together](sweep-limit.md)
- [The sweep limit's question is a fact in the log](sweep-questions.md)
- [Reading the past at any backlog](epochs-and-entries.md)
- [A longer epoch for a partition of hubs](long-epochs.md)
- [Where the time goes on 64 machines](where-the-time-goes.md)
- [A failed call loses only its own work](failed-calls.md)
- [One pass judges an epoch](one-pass.md)
- [Overtaking on every collector](overtaking.md)
- [From the walk to the verdict, and catching up](walk-to-verdict.md)
- [Deciding a large commit's unseated objects together](falls-and-raises.md)
- [A run of mid-sized commits shares one pass](runs-of-commits.md)

## Reclaiming, and its pace

- [One large set, one sweep](long-sweeps.md)
- [Sweeping inside the window, and keeping the result](early-sweeps.md)
- [A seal reads no rows](short-seals.md)
- [Asking about survivors in two hops](survivor-relays.md)
- [A large set's releases wait for the removal of its rows](parked-releases.md)
- [Work carries a due TID](due-tids.md)
- [Catching up after every collector was down](catching-up.md)
- [More orphans than heap](small-heap.md)
- [Background work is paced by the time it really takes](pacing.md)
- [Resting only for someone's sake](pacing-by-harm.md)
- [Slowing commits under overload](overload.md)
- [What an object costs in a burst, and what commits pay](cheap-bursts.md)
- [What a burst does to commit latency](burst-latency.md)
- [Being ready when the window ends](ready-when-the-window-ends.md)
- [Everyday reclaiming among many partitions](everyday-reclaiming.md)
- [What a dead object costs, and what its index rows and headers add](cost-of-a-dead-object.md)
- [What happens after the window, and who pays for it](after-the-window.md)
- [What a commit waits for while a burst is prepared](commits-before-space.md)

## The index and the audit

- [Index rows are stored in pages of 32 ids](index-pages.md)
- [Index rows are stored in blocks of present ids](index-blocks.md)
- [Compacting the index behind its purge](purge-by-ranges.md)
- [Building the index from the stores](bootstrap.md)
- [A build sets hints from the root down](build-hints.md)
- [Exact index builds, and what happens when the index is wrong](exact-builds.md)
- [A build sorts its references, and a slow copy slows it](sorted-builds.md)
- [A cheaper index build](cheaper-builds.md)
- [A build starts at the floor and replays the window](window-replay.md)
- [The audit compares sums, and marks where the data is](audit-by-sums.md)
- [A build has one owner](build-owner.md)
- [Audits and builds for two billion objects](audits-that-go-on.md)
- [A lost partition is built alone](partial-builds.md)
- [Supports are mended through the log](mending-supports.md)
- [Large commits in an epoch, and what entries cost](large-commits-in-an-epoch.md)

## Stores and disk space

- [Punch first, then move only what holds a page](segments-and-rewriter.md)
- [Move bytes, not objects](region-maps.md)
- [Set the doomed aside before they die](planning-space.md)
- [How long everyday garbage waits](everyday-space.md)
- [What the purge lag measures](purge-lag.md)
- [A row for 16 headers](header-pages.md)
- [Let most dead headers wait](lazy-headers.md)
- [When a large set's headers go](dead-headers.md)
- [Erase where the cleaner frees, and check a copy before it counts](erasure-and-checked-copies.md)
- [Bodies in the ledger's log](erasing-the-log.md)
- [A store that returns erases before it has caught up](erasing-while-catching-up.md)
- [Charging memory in the stores](charging-memory-in-the-stores.md)
- [Reading cold data off the loop](cold-data.md)
- [A full disk is `UNAVAILABLE`](full-disk-error.md)
- [What each step expands into](what-each-step-expands-into.md)
- [One floor decides which versions outlast the window](pruning-floor.md)
- [Data that only waits is written once](waiting-rows.md)
- [One rule for returning the space of rows](one-rule-for-compacting.md)

## The ledger

- [Consensus: Apache Ratis, behind a gate](consensus-library.md)
- [The restart rule](restart-rule.md)
- [What the ledger keeps, and how it confirms that it leads](ledger-state.md)
- [The ledger on a disk that errs or is slow](ledger-disk-faults.md)
- [An election as soon as the leader's process ends](leader-exit.md)
- [A position names its history](histories.md)
- [Whom a request is for](whom-a-request-is-for.md)
- [The grace window's clock](grace-clock.md)
- [Orders that come late, and what pauses and holds protect](orders.md)
- [A leader that is slow, and not dead](slow-leader.md)
- [Changing the ledger's members](changing-members.md)
- [A clean restart in a bare majority](farewells.md)
- [Short appends go over the nodes' transport](direct-appends.md)

## Partitions and copies

- [Ids: one counter, blocks of 4,096](id-blocks.md)
- [Sets of ids at any density](id-sets.md)
- [Hashes as ids, and a real history](hash-ids.md)
- [Reclaimed ids as runs](reclaimed-ids-as-runs.md)
- [Placement as a pure function, with no record of moves](placement.md)
- [One table and one folder for each copy, replaced only when the new one is whole](replica-copies.md)
- [Copy and export objects, and pin nothing](streaming-objects.md)
- [A node that comes back fetches what it missed](catching-up-in-place.md)
- [Replicas pull the stream, and only busy ones pull eagerly](stream-pulls.md)
- [A slow call is probed, not repeated](hedging.md)
- [Traffic that grows with the cluster, and the cost of an idle copy](traffic-and-idle-cost.md)
- [What copies and imports spend their time on](cheaper-copies.md)
- [Trouble in one partition stays there](troubled-partitions.md)

## The API and the clients

- [One path for gRPC and JSON](api-encodings.md)
- [Many calls on one stream](pipes.md)
- [What a read and a commit wait for](read-path.md)
- [Reads and creates in fewer round trips](round-trips.md)
- [Reads at a known TID](reads-at-a-known-tid.md)
- [Edits: adding and dropping a reference without a version](edits.md)
- [Commits in two steps](two-step-commits.md)
- [Transactions in parts](transactions-in-parts.md)
- [The change feed lives in the ledger's state](change-feed.md)
- [Metadata, and lists of the window's past](commit-metadata.md)
- [Getting past a frozen gateway](client-failover.md)
- [Clients that stall](stalled-clients.md)
- [Bounding the work that a request causes](small-requests-large-work.md)
- [The Python client speaks HTTP/1.1, with binary messages](python-client.md)
- [The ZODB storage](zodb-storage.md)
- [Migrating a ZODB database](zodb-migration.md)
- [Dated requests](dated-requests.md)
- [Upgrades and lost commits in the random simulation](simulated-upgrades-and-losses.md)
- [Gateways answer hot reads from memory](gateway-cache.md)
- [Transactions that no node holds whole](large-transactions.md)
- [A way out for ZODB](zodb-way-out.md)
- [Each client has a token of its own, and the ledger says who did what](named-tokens.md)
- [A trash for Zope](zodb-trash.md)
- [A short cut-over](short-cut-over.md)

## Operators' tools

- [Undo, and the versions that it needs](undo.md)
- [Explaining without slowing the collector](explain-and-preview.md)
- [A preview that hides nothing](preview-that-hides-nothing.md)
- [The status page lists the trash, and acts on it](trash-on-the-page.md)
- [Upgrades without a stop](rolling-upgrades.md)
- [Rotating credentials](rotating-credentials.md)
- [A unit, a Dockerfile, a dashboard and the licences](what-operators-install.md)
- [A backup is scans and a log, taken side by side](continuous-backup.md)
- [Import loads a running cluster](import-into-a-running-cluster.md)
- [What an import proves before it loads](import-safety.md)
- [Bases, restores and imports that need not wait for one machine](transfers-on-many-machines.md)
- [Reading the stores without a ledger](salvage.md)
- [A question outlasts the index that asked it](lasting-questions.md)
- [The ledger keeps what each commit orphaned](marks-in-the-ledger.md)
- [An undo and the work of later commits](undo-and-later-work.md)
- [Folders and buckets share one format, whose files never change](backups-in-buckets.md)
- [A standby is an import that stays open](standby.md)
- [Checking a rescue](checking-a-rescue.md)

## The runtime and the code

- [Fibers on single-threaded loops](fibers.md)
- [Where a transaction's CPU goes on four cores](handoffs.md)
- [One connection to each peer, with large messages in pieces](transport.md)
- [One codec, derived from records](record-codec.md)
- [The JVM's settings](jvm-settings.md)
- [Tens of RocksDB instances in one node](many-small-tables.md)
- [What the code assumes of its libraries and disks](library-assumptions.md)
- [Which classes were split, and which mechanisms stay apart](splits-and-mechanisms.md)
- [A short manual](short-manual.md)
- [Rolling only from the last release](dropping-cluster-version-4.md)
- [A gateway's call stays on one thread](one-thread.md)
- [Where a commit's CPU goes](commit-cpu.md)
- [A whole database in one process](one-process.md)
- [Admitting calls](admitting-calls.md)

## Tests and trials

- [The simulator](simulator.md)
- [A hundred thousand seeds](hundred-thousand-seeds.md)
- [Can the simulator fail?](mutants.md)
- [An independent check of the promises](promise-check.md)
- [Checking that nodes do not leak](leak-check.md)
- [Tests side by side](tests-side-by-side.md)
- [Tests that failed on a crowded machine](tests-on-a-crowded-machine.md)
- [Using it as a new operator](operator-trials.md)
- [A test of two-step commits and undo](tested-prepare-and-undo.md)
- [Edits, fetches and catching up, tried by a tester](tested-edits-fetch-and-catching-up.md)
- [A trial of cold reads, upgrades and migration](tested-cold-reads-and-upgrades.md)
- [Leads that nobody has followed](open-leads.md)
- [Limits, libraries and fuzzing before 0.3.0](limits-and-fuzzing.md)
- [The promises of 0.3.0, checked against a record of calls](promise-check-of-0.3.0.md)
- [The promises of 0.5.0, checked against a record of calls](promise-check-of-0.5.0.md)
- [A reading of checks that were changed after they failed](loosened-checks.md)
- [Independent trials of 0.3.0, and of the first fixes to it](tested-after-0.3.0.md)
- [Rotation, edits, backups and full disks, tried together](tested-where-mechanisms-meet.md)
- [Tests that were replaced after 0.4.0](replaced-tests.md)
- [Trials of the first fixes after 0.4.0](tested-after-0.4.0.md)
- [The upgrade to 0.5.0, and a soak of two hours](tested-for-0.5.0.md)
- [The reproduction scripts of earlier bugs, run before 0.5.0](reproductions-for-0.5.0.md)
- [Testing after 0.5.0](tested-after-0.5.0.md)
- [What testers found beside the faster judge](tested-with-the-faster-judge.md)

## Measurements

- [The baseline](baseline.md)
- [Measuring without flattering](measuring.md)
- [A benchmark that does not flatter](honest-benchmark.md)
- [Earlier figures](earlier-figures.md)
- [What limits commits on one machine](throughput.md)
- [What the fixes since fd991a4 cost](cost-of-the-fixes.md)
- [What the fixes since 0.3.0 cost](cost-of-the-fixes-since-0.3.0.md)
- [What each failure cost](cost-of-failures.md)
- [Time to space on one machine, against 0.2.0](time-to-space-on-one-machine.md)
- [Time to space and commits, against 0.4.0](measured-after-0.4.0.md)
- [Partitions take turns, so that space stays back](taking-turns.md)
- [The first run on separate machines](first-fleet-run.md)
- [From 28 machines to 772](fleet-runs.md)
- [The judge on 64 machines, and 200 million objects on 1,000 nodes](fleet-runs-with-the-judge.md)
- [64 machines and 1,000 nodes, for 0.5.0](fleets-for-0.5.0.md)
- [Two billion objects on 64 machines](two-billion-objects.md)
- [What would gain most after 0.3.0](after-0.3.0.md)
- [Counters for diagnosis, as of 0.3.0](counters.md)
- [What the fixes since 0.5.0 cost a commit](cost-of-the-fixes-since-0.5.0.md)
- [The real shape](the-real-shape.md)
- [What a hub of three million referrers costs](what-a-hub-costs.md)
