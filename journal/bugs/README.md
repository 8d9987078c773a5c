# Bugs

Each file records one bug, with its cause and what was done about it. The [known issues](../../README.md#known-issues) name those that are still open.

## Backup, restore, import, export and salvage

- [A backup changed its format before the upgrade was finalized](backup-changed-format-before-finalizing.md)
- [A backup's damaged file blocked restores that did not need it](backup-damage-blocked-other-restores.md)
- [A backup could date a longer window too late](backup-dated-a-setting-too-late.md)
- [A backup deleted every key that began with `catalog`](backup-deleted-its-neighbours.md)
- [A running backup exited when its newest log file was removed](backup-exits-when-its-log-is-removed.md)
- [A backup joined two histories of a restored ledger](backup-joined-two-histories.md)
- [The backup's lag began again at an election](backup-lag-began-again-at-an-election.md)
- [A backup's log had a wide list whole four times a second](backup-log-kept-whole-lists.md)
- [A backup's file names had the locale's digits](backup-names-followed-the-locale.md)
- [A backup's folder needed hard links](backup-needed-hard-links.md)
- [`backup --once` never finished a later base](backup-once-never-finished-a-base.md)
- [A backup could not get off a full disk](backup-stayed-on-a-full-disk.md)
- [A step of a backup's log had no bound in bytes](backup-step-had-no-bound-in-bytes.md)
- [A backup stuck on a full bucket, and ended at a locked file or a cut answer](backup-stopped-at-a-buckets-ordinary-faults.md)
- [`backupTid` stood after damage inside a file](backup-tid-stood-after-damage.md)
- [A backup that had lost a file went on reporting its TIDs](backup-trusted-its-catalog.md)
- [One bad file of a gap's scan left a standby unpromotable](bad-scan-file-left-a-standby-unpromotable.md)
- [A base never ended on a slow link, and no backup began on an older MinIO](base-never-ended-on-a-slow-link.md)
- [The status vouched for a bucket under its former name](bucket-under-another-name-kept-its-report.md)
- [`restore --check` vouched for files that it had not read](check-vouched-for-unread-files.md)
- [A jump of the time of day deleted a backup's history](clock-jump-deleted-backups.md)
- [A zstd file that was cut in a later frame passed as sound](cut-zstd-file-passed.md)
- [A damaged file in a bucket was taken for an endless outage](damage-in-a-bucket-was-taken-for-an-outage.md)
- [`--dir` with a copy of a folder acted on the original](dir-of-a-copy-reached-the-original.md)
- [One object that edits had grown blocked every import](edited-object-blocked-every-import.md)
- [Emptied wide lists killed a standby's store at every start](emptied-lists-killed-a-standby.md)
- [An export across a forced recovery held half a commit](export-across-a-recovery.md)
- [An export that met an import wrote a part of it as the whole](export-during-an-import.md)
- [An export failed if every store restarted just before its end](export-lost-its-marker.md)
- [An export gave a body as lost that a store had](export-trusted-a-stale-mark.md)
- [A base with holes was published after a failed fsync](failed-fsync-left-holes-in-a-base.md)
- [The feed refused the TID of the cluster's own export](feed-refused-an-export-tid.md)
- [A finished base named a TID that the backup did not cover](finished-base-named-an-uncovered-tid.md)
- [A backup on a full disk could not delete what had expired](full-backup-disk-stayed-full.md)
- [Going back to 0.3.0's backup made covered moments unrestorable](going-back-spoiled-backed-up-moments.md)
- [A hold stopped a standby half way through a gap](held-standby-stopped-inside-a-leap.md)
- [An assistant that hung held up a base](hung-assistant-holds-up-a-base.md)
- [An import that did not fit took every store's last byte](import-filled-every-disk.md)
- [An import could be finished after a writer had failed](import-finished-after-a-failed-writer.md)
- [An import stored dangling references](import-stores-dangling-references.md)
- [An import took ids that clients already held](import-took-ids-that-were-handed-out.md)
- [The reclaimed ids of an import stopped the stores](imported-reclaimed-ids-stopped-the-stores.md)
- [An interrupted restore could not be finished if the backup had gone on](interrupted-restore-could-not-finish.md)
- [The Java `Import` took an id twice, and handed out reclaimed ids](java-import-leads.md)
- [The Java `Import` took objects past the limits](java-import-passed-the-limits.md)
- [One lost body kept a backup's full disk full](lost-body-kept-a-backup-disk-full.md)
- [A lost body was restored as a sound, empty one](lost-body-was-restored-as-empty.md)
- [One missing part of a backup's log lost the sound parts before it](missing-part-lost-the-log-before-it.md)
- [`backupTid` stood after the backup had found its folder damaged](moved-backup-kept-its-old-tid.md)
- [Reading the log of an import stopped a ledger member](old-log-of-an-import-stopped-the-ledger.md)
- [One bad bit in the catalog made a whole backup useless](one-bit-spoiled-a-backup.md)
- [`promote` took a follower that was reading for dead](promote-left-a-busy-follower-behind.md)
- [A read at a time of day showed half an import](read-during-an-import.md)
- [Three leads on restore and salvage that lose nothing](restore-and-salvage-leads.md)
- [`restore --at` a lost TID gave the kept history's state](restore-at-a-tid-that-the-backup-never-saw.md)
- [`restore --at` a time before a forced recovery gave an older state](restore-at-skipped-lost-commits.md)
- [A restore held all of a log file's edits in memory](restore-held-all-edits-of-a-file.md)
- [A restore gave a body as lost that the backup had](restore-missed-a-sound-body.md)
- [An interrupted restore was refused once the backup had gone on](restore-rerun-missed-its-state.md)
- [`restore-subtree`, run again after a kill, linked a second copy](restore-subtree-linked-twice.md)
- [`restore-subtree` made a commit that was too large](restore-subtree-made-too-large-a-commit.md)
- [`restore --at` installed the window and sweep limit of a later time](restored-moment-got-later-safeguards.md)
- [`restore --at` lacked orphans that were readable at that moment](restored-moment-lacked-its-orphans.md)
- [A restore that was run again freed reclaimed ids, and kept reclaimed bodies](resumed-restore-loaded-another-state.md)
- [The lag of a retired backup grew for ever](retired-backup-lagged-for-ever.md)
- [`salvage` and `up` gave wrong advice, and `backup` gave up at its start](salvage-and-up-gave-wrong-advice.md)
- [Salvage dropped orphans that were inside their window](salvage-dropped-orphans.md)
- [A salvage withdrew the declaration that bodies hold ids](salvage-dropped-the-declaration.md)
- [One damaged table of three made salvage give up](salvage-gave-up-on-one-damaged-table.md)
- [One lost body made salvage write nothing](salvage-gave-up-on-one-lost-body.md)
- [`salvage` guessed the number of partitions](salvage-guessed-the-partitions.md)
- [`salvage` left behind a body that two stores had whole](salvage-hid-an-earlier-body.md)
- [Salvage called a body lost that an older generation had](salvage-ignored-older-generations.md)
- [`salvage` after an orderly stop lacked the last commits](salvage-lacked-the-last-commits.md)
- [Salvage mixed two histories](salvage-mixed-two-histories.md)
- [One damaged block stopped `salvage`](salvage-stopped-at-a-damaged-block.md)
- [After salvage, ids could begin below those of the old cluster](salvage-went-on-below-earlier-ids.md)
- [An import could not be finished if its senders left out different copies](senders-left-out-different-copies.md)
- [A standby refused what its primary took](standby-refused-what-its-primary-took.md)
- [A standby skipped commits after its backup was moved](standby-skipped-commits-in-a-moved-backup.md)
- [A standby stopped at a bad file that it had long applied](standby-stopped-at-a-file-it-had-applied.md)
- [A standby waited where it should have refused](standby-waited-instead-of-refusing.md)
- [A standby was promoted with an earlier window and sweep limit](standby-was-promoted-with-earlier-safeguards.md)
- [`restore-subtree` brought back a deleted sibling, and copied shared objects twice](subtree-brought-back-its-parent.md)
- [`restore-subtree` took a stale state, or none](subtree-came-back-stale.md)
- [`restore-subtree` copied a document again with its folder](subtree-copied-a-member-twice.md)
- [`restore-subtree` made a call for each object that it shared with the database](subtree-explained-each-shared-object.md)
- [`restore-subtree` brought back what a restore had rolled back](subtree-from-an-abandoned-history.md)
- [`restore-subtree` grafted from another database's backup](subtree-from-another-database.md)
- [The guard against a second copy was slow, and claimed too much](subtree-guard-is-slow-and-too-wide.md)
- [`restore-subtree` built a wide list anew for each of its edits](subtree-history-rebuilt-every-list.md)
- [An interrupted `restore-subtree --map` could not be run again](subtree-map-blocked-the-next-run.md)
- [Three faults of the check that links a subtree once](subtree-map-of-the-loser.md)
- [`restore-subtree` missed a copy that had been moved](subtree-missed-a-moved-copy.md)
- [`restore-subtree` took a sibling for an earlier copy](subtree-took-a-sibling-for-its-copy.md)
- [`restore-subtree` took a stale version of a shared document](subtree-took-a-stale-shared-member.md)
- [A repeated undo said that it had left out objects which it had restored](undo-repeat-called-restored-objects-left-out.md)
- [A backup to a URL went into a local folder](url-was-taken-for-a-folder.md)
- [An audit of a wide level never ended, and so neither did an import](wide-level-kept-an-import-from-ending.md)

## Preview, explain, undo and the status page

- [Any later drop refused the undo of a rescue](any-later-drop-refused-an-undo.md)
- [A busy folder refused every relink](busy-folder-refused-rescues.md)
- [A busy hub refused every undo of links](busy-hub-refused-an-undo.md)
- [Commands and the page gave advice that failed](commands-gave-advice-that-failed.md)
- [A complete undo of a Plone deletion said STILL DETACHED](complete-undo-was-called-detached.md)
- [A relink was stored, and answered with a conflict](election-ran-a-relink-twice.md)
- [`explain` blamed a move into a detached folder, and called a build a commit](explain-blamed-a-move-or-a-build.md)
- [`explain` called a dangling id reachable](explain-calls-a-dangling-id-reachable.md)
- [`explain` dated what 0.1.0 had reclaimed to the moment of the upgrade](explain-dated-old-reclaims-to-the-upgrade.md)
- [`explain` gave its advice only if the machine was fast enough](explain-depended-on-luck.md)
- [A full disk took a detach, and refused every way back](full-disk-refused-every-way-back.md)
- [`grace` took its ticket too late, and `relink` took any ticket from the future](grace-and-relink-tickets.md)
- [A late `relink` undid a later detach](late-relink-undid-a-later-detach.md)
- [Saving one long list blocked every relink](long-list-blocked-every-relink.md)
- [Undoing the newest commit first refused the older one](newest-first-was-refused.md)
- [One reclaimed object kept 5,999 others from being put back](one-reclaimed-object-blocked-an-undo.md)
- [Some orphans were offered only a rescue that had to fail](orphans-with-no-rescue.md)
- [The page advised options that it lacks, and could hide its trash](page-advised-options-that-it-lacks.md)
- [After an election, the status page gave a node that was down "0 B" free](page-gives-a-down-node-no-free-space.md)
- [The page hid failures, and said things that were not true](page-hid-failures.md)
- [The page's Resume trusted its plan for two minutes](page-trusted-an-old-plan.md)
- [`preview` hid an accident in the row of an older orphan that linked to it](preview-absorbed-a-newer-detach.md)
- [A preview read marks of different times](preview-across-verdicts.md)
- [A complete preview counted objects that were never orphans](preview-counted-live-objects.md)
- [`preview` gave a due time up to a window too late](preview-due-time-too-late.md)
- [`preview` said that nothing waits while the index was built](preview-empty-during-a-build.md)
- [A set that was linked again hid new detaches inside it](preview-hid-a-detach-in-a-relinked-set.md)
- [`preview` hid a large set whose drop was not known](preview-hid-a-set-with-no-known-drop.md)
- [`preview` showed nothing for a large detach with several tops](preview-hid-an-emptied-folder.md)
- [Uploads kept a preview from being complete](preview-incomplete-under-uploads.md)
- [An edit inside a detached folder took its top out of `preview`](preview-lost-a-top-after-an-edit.md)
- [`preview` showed two tops as one](preview-merged-tops.md)
- [`preview` miscounted objects that moved while it ran](preview-miscounted-moves.md)
- [`preview` missed orphans that only a reclaimed object led to](preview-missed-unreleased-references.md)
- [A complete preview left out what hung from an object that was reclaimed while it ran](preview-missed-what-a-reclaimed-top-held.md)
- [Rows of `preview` still named a commit after its undo](preview-named-an-undone-commit.md)
- [A row of the preview had a due time that was too late](preview-row-was-due-too-late.md)
- [A preview since a TID of a lost history claimed to be complete](preview-since-a-lost-tid.md)
- [A question stood on after its relink, or kept its first count](question-outlived-its-relink.md)
- [Until an upgrade was finalized, a refused undo or relink was called forgotten](refused-rescue-was-called-forgotten.md)
- [An undo that was refused was made afterwards](refused-undo-was-made.md)
- [Partly open: what a partial relink left before the first count went without approval](relink-before-the-count.md)
- [One `relink` committed twice, and undid a newer detach](relink-committed-twice.md)
- [`relink` exited 0 for an object that stayed detached](relink-exited-0-while-detached.md)
- [A relink of more objects was taken for a repeat](relink-of-more-taken-for-a-repeat.md)
- [A relink that its twin overtook gave a later TID](relink-overtaken-by-its-twin.md)
- [Relinking the preview's rows missed most tops](relinked-rows-missed-tops.md)
- [A set that was linked again stayed in the status](relinked-set-stayed-in-the-status.md)
- [Many relinks under one wide parent stopped a gateway](relinks-filled-the-gateways-heap.md)
- [The repeat of a stored relink was refused](repeat-of-a-relink-was-refused.md)
- [A slow relink of a reclaimed object did not say why it failed](repeated-relink-lost-its-reason.md)
- [Undos and relinks queued until their windows had ended](rescues-queued-past-their-windows.md)
- [Rescues reported success, and the objects were then reclaimed](rescues-reported-a-false-success.md)
- [A resumed rotation took two steps](resumed-rotation-took-two-steps.md)
- [`preview --by` was always INCOMPLETE for a busy token](search-by-a-busy-token-was-incomplete.md)
- [A dropped reference to itself refused an undo](self-reference-refused-an-undo.md)
- [The status page showed things that were false or stale](status-page-showed-stale-things.md)
- [The preview hid the row that held nearly all the bytes](trash-hid-its-largest-row.md)
- [The trash hid some of what waits](trash-hid-what-waits.md)
- [A search of the trash missed rows, and said that it was complete](trash-search-claimed-to-be-whole.md)
- [The check of a whole undo outlasted the command](undo-check-outlasts-the-command.md)
- [An undo cut off a subtree that a later commit had left in the parent’s care](undo-cut-off-a-moved-subtree.md)
- [A detach could not be undone, though its orphans were still kept](undo-ended-while-orphans-stayed.md)
- [An undo was told that it would detach an object, though another commit had overtaken it](undo-gave-the-wrong-reason.md)
- [An undo in a pause was refused for work that did not exist](undo-in-a-pause-blamed-an-upload.md)
- [An undo between a cut and its paste](undo-inside-a-move.md)
- [An undo cut off an object whose old parent its own commit had deleted](undo-missed-a-parent-of-its-own-commit.md)
- [An undo of a move's links took back a delete at the new place](undo-of-a-moves-links-takes-back-a-delete.md)
- [The late undo of a tiny commit in parts was refused as too large](undo-of-a-self-link-was-too-large.md)
- [An undo of links took the save of a wide list for a delete](undo-of-links-blamed-a-wide-save.md)
- [An undo of links gave up the order without need](undo-of-links-gave-up-the-order.md)
- [An undo of links took back a later delete and a later move](undo-of-links-took-back-a-later-delete.md)
- [The outcome of an undo did not say how it differed from its plan](undo-outcome-hid-differences.md)
- [An undo of links reported success, though its parents had been reclaimed](undo-passed-over-reclaimed-parents.md)
- [A pause did not keep what the commits of 0.2.0 had replaced](undo-refused-after-an-upgrade.md)
- [Harmless undos were refused until an upgrade was finalized](undo-refused-before-finalizing.md)
- [An undo restored a body that named a reclaimed object](undo-restored-a-body-with-a-reclaimed-id.md)
- [An undo threw away what later commits had put below a created object](undo-took-later-children.md)
- [An undo cut off live work, by trusting a path through a reclaimed object](undo-trusted-a-reclaimed-parent.md)

## The sweep limit and the judge

- [Nothing went on while all copies of a partition were behind the log](all-copies-behind.md)
- [After an edit of the trash and a rebuild, another approval took a question's orphans](another-approval-takes-edited-trash.md)
- [After a rebuild, answered questions starved the collectors](answered-questions-starved-collectors.md)
- [Approving one commit took the orphans of another](approval-took-another-commit.md)
- [The 257th approval forgot the first](approvals-were-forgotten.md)
- [Part of an approved detach was asked about again](approved-set-asked-again.md)
- [A batch held every change of every hub](batch-held-every-hubs-changes.md)
- [Once the sweep limit could bind, everyday reclaiming fell behind for good](count-slowed-everyday-sweeps.md)
- [The count for the sweep limit stopped after eight vain climbs](count-stopped-after-vain-climbs.md)
- [The count for the sweep limit stopped on a long chain of another commit's orphans](count-stops-on-a-long-dead-chain.md)
- [Under a sweep limit, an orphan waited for walks of a long live list](count-walked-a-live-list.md)
- [Beside chains that were cut and B-trees that were rebuilt, small orphans waited](cut-chains-held-up-the-judge.md)
- [Orphans left their question by passing through a folder that was cut](cut-folder-freed-waiting-orphans.md)
- [A deposed leader told collectors the old sweep limit](deposed-leader-told-the-limit.md)
- [An earlier commit's orphan hid a detach from the sweep limit](earlier-orphan-hid-a-large-detach.md)
- [A large set was refused inside its window, for the size of a store's heap](early-set-had-no-room.md)
- [A folder that had lost a page did not overtake the judge](folder-that-lost-a-page-did-not-overtake.md)
- [A detach was taken for an edit, once the path above it was forgotten](forgotten-path-hid-a-detach.md)
- [The judge fetched a whole backlog at once, and scanned a wide commit into memory](judge-fetched-a-backlog-at-once.md)
- [The judge takes three ordinary shapes one object or one commit at a time](judge-goes-one-at-a-time.md)
- [A judge that was behind never caught up](judge-never-caught-up.md)
- [The judge's copy could be a large set's only witness](judges-copy-was-the-only-witness.md)
- [An order with no ticket took away the guard against emptying the database](late-order-dropped-the-default-guard.md)
- [A lowered sweep limit did not stop a pending detach](lowered-limit-missed-early-sets.md)
- [A small detach with many tops held the judge for a minute](many-tops-held-the-judge.md)
- [A search's marks outlived the sweep limit under which they were made](marks-outlived-the-limit.md)
- [Moving one document out of a detached folder let the detach pass the sweep limit](move-out-split-the-count.md)
- [A worker that could not send cost its receivers their shares](mute-worker-cost-its-receivers.md)
- [After a rebuild, a preview's row claimed one top where it had several](old-garbage-claimed-one-top.md)
- [Rows of a set that had overtaken the judge went too early](overtaken-rows-went-before-the-judge.md)
- [Every resting overtaker held the rows of its last stretch](overtakers-held-their-rows.md)
- [An upgrade under a pause forgot a pending approval, and a partial re-link then let the rest go](pause-hid-a-question.md)
- [A pause kept the versions of moves that were judged late](pause-kept-what-a-late-judge-cleared.md)
- [A large detach was not listed if a folder below its top had parent pointers](probe-took-undecided-for-small.md)
- [A burst's index rows waited behind small sets](purge-waited-for-overtakers.md)
- [While a question stood, every later candidate stayed in the queue](question-held-the-cursor.md)
- [The status asked about sweep 0, whose objects were already reclaimed](question-with-the-id-0.md)
- [A rebuild ended or shrank questions of the sweep limit](rebuild-ended-questions.md)
- [A rebuild in a pause asked about many small detaches as one](rebuild-in-a-pause-asked-about-small-detaches.md)
- [An ordered rebuild asks for approval if the judge is a window behind](rebuild-past-the-judge-asks.md)
- [After a rebuild, an approval took a larger detach that nobody was asked about](rebuild-widened-an-approval.md)
- [A top that came back let the rest of its detach pass the sweep limit](rescued-top-let-the-rest-pass.md)
- [Saves inside a detached ring let its commit pass the sweep limit](ring-in-use-passed-the-limit.md)
- [A pointer that jumped about a ring ran every collector out of heap](ring-pointer-stopped-the-collectors.md)
- [One save kept a large detach out of the status](save-hid-a-large-detach.md)
- [One save inside a detach let it pass the sweep limit](save-passed-the-limit.md)
- [Searches kept a collector behind the log, and it kept the judge](searches-starved-the-log.md)
- [A second rebuild gave a question's orphans to a made-up commit](second-rebuild-moved-a-question.md)
- [A detached set that moves kept in use was never named, and an election forgot its age](set-in-use-was-never-named.md)
- [The leader's list of sets in use slowed commits](sets-in-use-slowed-commits.md)
- [A limit that is a share counted a folder that was cut](share-counted-a-cut-folder.md)
- [Two waiting detaches that shared a subtree misled the status and the dialogs](shared-subtree-of-two-questions.md)
- [Short detaches were named as a detached set in use, and a folder that one document kept visiting was not](short-detaches-named-as-in-use.md)
- [A sift joined unrelated detaches, which then waited for an approval that they did not need](sift-joined-unrelated-detaches.md)
- [A walk on slow machines kept losing its cache](slow-walk-lost-its-cache.md)
- [An upload under 4 MiB could return an id that was already reclaimed](small-upload-is-not-kept-in-use.md)
- [A limit that was lowered just before a window ended did not count that detach](stale-limit-settled-a-detach.md)
- [The status called 407 objects past a limit of 61,250](status-called-a-small-rest-past-the-limit.md)
- [A tangled load can outrun the judge, above all after a rebuild](tangle-outruns-the-judge.md)
- [Two judges undid each other's work](two-judges-undid-each-other.md)
- [A wide edit was decoded for every row](wide-edit-decoded-for-every-row.md)
- [A wrong index vouched for the sweep limit](wrong-index-vouched-for-the-limit.md)

## The window, lags and orders

- [An order without a ticket, held up in a proxy, ended a newer pause or hold](delayed-order-ended-a-newer-pause.md)
- ["Due for" counted up inside the window](due-for-counted-inside-the-window.md)
- [A list of millions of due candidates was decoded many times a second](due-list-was-read-for-every-lag.md)
- [After an election, the window ran on although an undo had found no room](election-forgot-a-refused-rescue.md)
- [The erasure lag began again when a store came back](erasure-lag-forgot-a-returning-store.md)
- [The erasure lag left out files that a ledger member had yet to delete](erasure-lag-left-out-log-files.md)
- [The erasure lag was too low after a longer window, and near faults](erasure-lag-was-too-low.md)
- [The search for detached sets in use raised a false alarm](false-alarm-from-a-lagging-copy.md)
- [A fast clock on the leader ended holds and leases early](fast-leader-ended-holds.md)
- [A fast clock on the leader shortened every window](fast-leader-shortened-windows.md)
- [A flapping store or gateway slowed windows far more than it had to](flapping-slowed-windows.md)
- [A full disk refused a link, and still let its target go](full-disk-dropped-refused-links.md)
- [`hold add --from` took a TID that was yet to come](hold-from-a-future-tid.md)
- [A hold from an old TID took over another hold's floor](hold-keeps-older-orphans.md)
- [The lags left out time in which the ledger had no leader](lag-leaves-out-time-with-no-leader.md)
- [The reclaim lag missed the releases that were not in memory](lag-missed-batches-not-in-memory.md)
- [The reclaim lag grew although nothing was left](lag-outlived-its-settled-list.md)
- [A longer window took time off the reclaim lag that a hold had taken off already](lag-was-low-after-ledger-restarts.md)
- [Lags fell when a node restarted](lags-low-after-a-restart.md)
- [A new leader understated the purge and erasure lags](lags-low-after-election.md)
- [A late judge was called "suspended"](late-judge-was-called-suspended.md)
- [A sweep's late ranks hid an old orphan from the reclaim lag](late-ranks-hid-the-lag.md)
- [After a long stop, an idle database said that its windows were late](late-windows-in-an-idle-database.md)
- [A longer window did not keep the orphans that were already due](longer-window-lost-the-trash.md)
- [A longer window put the reclaim lag back to 0](longer-window-reset-the-lag.md)
- [Work done in a lost history hid the lag](lost-history-hid-the-lag.md)
- [The median member's clock was miscounted when answers were late or missing](median-clock-miscounted.md)
- [New copies hid the erasure lag of kept versions](new-copies-hid-the-erasure-lag.md)
- [With `--json`, orders printed `{}`](orders-printed-empty-json.md)
- [The purge lag grew for ever, with nothing left to purge](purge-lag-that-never-ended.md)
- [A rebuild started every window again](rebuild-restarts-every-window.md)
- [A rebuild shortened the reclaim lag](rebuild-shortened-the-lag.md)
- [A refused order acted later, and an old one was called refused](refused-order-acted-later.md)
- [A restore with no orphans suspended the promise for a window](restore-suspended-the-promise.md)
- [`resume 0` ended whichever pause stood](resume-zero-ends-any-pause.md)
- [`serve --grace` was ignored on an existing folder](serve-ignored-a-longer-window.md)
- [A later, smaller refusal ended the keeping of a refused paste's target](smaller-refusal-ended-the-keeping.md)
- [With 30,000 questions, a status stopped all commits](status-stopped-commits.md)
- [An order with another order's ticket was answered with success and not carried out](ticket-for-another-order.md)
- [The lag of a store's undated files began again with each leader](undated-files-began-again-with-each-leader.md)
- [An upgrade of `serve` undid a shorter window](upgrade-of-serve-undid-a-shorter-window.md)
- [A window could end in an outage that was not yet noticed](window-ends-in-an-unnoticed-outage.md)
- [A window that only doubt kept open showed no delay](window-in-doubt-showed-no-delay.md)
- [The window ran out while no gateway could reach a store](window-ran-in-an-outage.md)
- [The window ran while the stores got no log, and stood still through elections](window-ran-while-stores-got-no-log.md)

## Sweeps, the index and the audit

- [A late witness held up a set that was ready](a-late-witness-held-up-a-set.md)
- [A live referent ended sifting](a-live-referent-ended-sifting.md)
- [A sweep overslept the end of a longer window](a-sweep-overslept-a-longer-window.md)
- [A build that ended before it wrote kept the next one waiting](abandoned-build-kept-its-table.md)
- [An audit doubts an object that the judge is reviving (open)](audit-doubted-what-was-being-revived.md)
- [An audit called a sound index wrong after a store restarted](audit-lost-a-question-with-its-store.md)
- [An audit read its marks while another thread added to them](audit-read-marks-while-they-grew.md)
- [Two audits blamed a sound index](audits-blamed-a-sound-index.md)
- [A long build began again for ever, and a lost one waited for minutes](build-gave-up-by-the-clock.md)
- [Open: orphans that fall due wait for the whole build](build-holds-back-due-orphans.md)
- [One failed call left an index without supports, for good](build-left-no-supports.md)
- [A build's coordinator needed memory for the square of the partitions](build-needed-the-square-of-the-partitions.md)
- [A build that lacked room started again and again, and the status named no disk](build-without-room-named-no-disk.md)
- [One fault made a build of the index begin again, or never end](builds-began-again.md)
- [A busy owner lost its build](busy-owner-loses-its-build.md)
- [Orphans went one level every 20 s, under "the promise is being kept"](cascade-of-releases.md)
- [An upgrade threw the index away if converting it took 15 s](conversion-taken-for-lost-index.md)
- [Copies could queue different candidates](copies-queued-different-candidates.md)
- [One cut link from a collector to the leader stopped all reclaiming](cut-collector-stopped-reclaiming.md)
- [A store called bodies damaged that it had erased itself](erased-bodies-were-called-damaged.md)
- [A failed build started every window again](failed-build-restarted-windows.md)
- [Building the index stopped the stores](index-build-stopped-the-stores.md)
- [An index whose collectors were all lost was never built again](lost-index-was-never-placed.md)
- [An audit's marks, an import's last check and the queue of dead rows had no bound](marks-and-queues-had-no-bound.md)
- [The mend of supports never ended beside a queue](mend-never-ended-beside-a-queue.md)
- [A mix of collectors stopped reclaiming, and the status did not say why](mixed-collectors-stopped-unnamed.md)
- [The audit of a new index gathered every id on one collector](new-index-listed-every-id.md)
- [Under a steady load the lag grew, though the orphans went](old-orphans-dated-new-sets.md)
- [After a partial build, old garbage was blamed on a commit](partial-build-blamed-a-commit.md)
- [An orphan that a prepared transaction linked was swept again and again](prepared-orphan-was-swept-again.md)
- [The purger rested whenever it had released what was in memory](purger-rested-with-work-left.md)
- [A limit that was lowered around a rebuild missed the rest of an old detach](rebuild-forgets-sizes.md)
- [After a rebuild, pending orphans counted as one commit](rebuild-merged-commits.md)
- [After a rebuild, the ledger read the same log once for each lane](rebuild-read-the-log-once-for-each-lane.md)
- [Open: a rebuild under load slows commits](rebuild-slows-commits.md)
- [Behind a proxy, one `winnow audit` ran four audits and failed](repeats-started-more-audits.md)
- [A dead ring waited for a live list's new ranks](ring-waited-for-a-lowering.md)
- [A scan of the past had no bound](scan-of-the-past-had-no-bound.md)
- [A collector on a slow link had a sound index rebuilt](slow-link-false-alarm.md)
- [A slow read showed a reachable object as reclaimed](slow-read-showed-a-later-reclaim.md)
- [Shapes that took a round trip a link](slow-shapes.md)
- [A small orphan waited for the walk of a long live list](small-orphan-waits-for-chain.md)
- [Sweeps went in circles on what the judge was unmarking](sweeps-circled-on-what-the-judge-was-unmarking.md)
- [Three figures of the status were wrong](three-figures-of-the-status.md)
- [Trials of edits starved the log](trials-of-edits-starved-the-log.md)
- [A sweep that had to lower a long list failed for ever](way-down-never-ends.md)
- [A backlog of very wide commits costs more than in 0.4.0](wide-commits-cost-the-judge-more.md)
- [A quick sweep over many wide objects timed out for ever](wide-rows-time-out.md)

## Disk space and erasure

- [A trickle of writes kept pruned references](a-trickle-kept-pruned-references.md)
- [The ballast's surplus could keep a disk full](ballast-kept-a-disk-full.md)
- [A collector stopped on a nearly full disk, and again at its restart](collector-stopped-on-a-nearly-full-disk.md)
- [A compaction on a full disk stopped every store](compaction-used-up-the-reserve.md)
- [A store that had copied a large transaction pruned it 100 times slower](copied-versions-were-pruned-slowly.md)
- [The size of a new copy left out its references](copy-size-left-out-references.md)
- [Edits overran a full disk](edits-overran-a-full-disk.md)
- [An emptied store filled up with its own copies](emptied-store-filled-up.md)
- [An empty store that was being filled showed an erasure lag](empty-store-showed-an-erasure-lag.md)
- [Holes that a copying tool had filled never came back](filled-holes-stayed-filled.md)
- [Finalizing an upgrade stopped a gateway or relay whose disk was full](finalizing-stopped-a-full-gateway.md)
- [A refused rewrite of live objects stopped all reclaiming on a full disk](full-disk-kept-all-for-a-rewrite.md)
- [On full disks, purging scattered objects stopped every store](full-disk-purge-rewrites-pages.md)
- [A full disk refused an application's link, and the orphan went](full-disk-refused-a-link.md)
- [A full disk refuses a deletion that also saves a page](full-disk-refuses-a-deletion-that-writes.md)
- [The planner gave new copies to a node whose disk was full](full-node-got-new-copies.md)
- [A set of hashed ids was purged at a fixed, slow rate](hashed-ids-are-purged-slowly.md)
- [Versions that were kept for an undo hid all other late erasure](kept-versions-hid-late-erasure.md)
- [After an upgrade, a large set waited for all old regions to be erased](large-set-waited-for-old-erasure.md)
- [A node whose disk was at zero bytes could not start](nodes-could-not-start-at-zero-bytes.md)
- [A store or ledger member stopped when something else took its last byte](nodes-stopped-at-zero-bytes.md)
- [An archive of schema 1 kept its bodies](old-archive-kept-bodies.md)
- [The parts of a commit hid the erasure lag](parts-hid-the-erasure-lag.md)
- [A store's plans for large sets had no bound on memory](plans-had-no-bound.md)
- [The purge after a plan allowed itself all ten minutes](purge-allowed-itself-ten-minutes.md)
- [A question kept the old bodies of objects that had been reclaimed](reclaimed-objects-kept-their-versions.md)
- [A disk that was full for 295 ms delayed all reclaiming by 20 minutes](refusal-of-unknown-size-outlasted-the-full-disk.md)
- [A refused rename left freed files in the trash](refused-rename-left-files-in-the-trash.md)
- [Stores that restarted swamped the leader](restarted-stores-swamped-the-leader.md)
- [A returning store replayed the log until its disk had no byte left](returning-store-filled-its-disk.md)
- [Saves on a full disk used up the reserve, and stopped every store](saves-used-up-the-reserve.md)
- [A store with too small a disk stopped commits on a roomy cluster](small-store-stopped-commits.md)
- [A sparse burst gave back only half of its space](sparse-burst-keeps-its-rows.md)
- [Tiny scattered bodies kept their space](specks-keep-their-space.md)
- [A store with a stalled disk kept dead bodies in the ledger's log, and counted as healthy](stalled-store-keeps-bodies-in-the-log.md)
- [Expired bodies stayed while the floor stood, and the lag was 0](standing-floor-kept-expired-bodies.md)
- [A store erased nothing until it had looked up every region](start-checked-every-region.md)
- [Starved compactions stalled saves](starved-compactions-stalled-saves.md)
- [A restarted store moved bodies for a set that had been given up](store-planned-for-a-set-that-had-ended.md)
- [After a forced recovery, stores without room for two generations never served again](stores-ahead-lacked-room.md)
- [A ledger member that got no appends kept erased bodies, under an erasure lag of 0](stuck-member-kept-bodies-unreported.md)
- [With no free byte, `up` started nothing](up-started-nothing-on-a-full-disk.md)
- [Uploads were taken while full stores were down](uploads-while-full-stores-were-down.md)

## Damage, copies and placement

- [The manual advised emptying the only copies of the database](advice-to-empty-the-last-copies.md)
- [A store that caught up on emptied lists ran out of heap](catching-up-held-all-earlier-rows.md)
- [One damaged byte put a store in a crash loop](check-of-all-bodies-looped-a-store.md)
- [A store that crashes inside a large transaction copies its whole partition](crash-in-a-large-transaction-copies-everything.md)
- [A node in a crash loop was never replaced](crash-loop-kept-its-copies.md)
- [Damage that a peer's state copy met stopped the leader, and its table was kept](damage-met-by-a-state-copy.md)
- [A store with a damaged table counted as a sound copy](damaged-table-counted-as-healthy.md)
- [A drain dropped a partition's last current copy](drain-dropped-the-last-copy.md)
- [A dead store that was drained left the status with its bodies](drained-dead-store-was-never-gone.md)
- [A store that was down throughout its drain was filled again](drained-node-was-refilled.md)
- [An empty generation hid a sound one for good](empty-generation-hid-a-sound-one.md)
- [A bad bit in the change feed stopped the leader, again after its restart](feed-damage-stopped-the-leader.md)
- [A copy counted as healthy a moment before it served](filled-copy-counted-before-it-served.md)
- [Nodes that had gone left no trace, and two racks looked healthy](gone-nodes-left-no-trace.md)
- [A store whose disk hung was given a lost copy, and never called off](hung-disk-was-given-copies.md)
- [The last sound copy of a lost body expired from the backup](last-sound-body-expired.md)
- [A late copy of an edit was applied again](late-copy-of-an-edit.md)
- [The status undercounted the lost bodies that it did not name](lost-bodies-were-undercounted.md)
- [The error for a lost body often did not name it](lost-body-error-was-vague.md)
- [The loss of a zone filled the other zones' disks](lost-zone-filled-the-others.md)
- [A move deleted a partition's only copy on a rack](move-deleted-a-racks-only-copy.md)
- [A move hid that a spare file had been cut short](move-hid-a-short-spare-file.md)
- [New stores followed a ledger node that had no log, and commits stopped](new-copy-followed-an-empty-ledger-node.md)
- [A new copy kept stopping three damaged tables, and never finished](new-copy-stopped-three-damaged-tables.md)
- [A new copy waited for the very store that it was to replace](new-copy-waited-for-a-hung-peer.md)
- [A new copy counted before it was read back](new-copy-was-not-read-back.md)
- [A store added to one of three racks stayed almost empty](new-store-stayed-empty.md)
- [Placement by room left a rack unused, and moved a copy for ever](placement-by-room-regressions.md)
- [Each read of a damaged row stopped its copy again](read-of-known-damage-stopped-a-copy.md)
- [A copy forgot ids that it had just reclaimed](reclaimed-ids-forgotten.md)
- [A removed segment was checked through its open handle](removed-segment-passed-its-check.md)
- [A restart made a damaged table pass for sound](restart-forgot-a-damaged-table.md)
- [A returning store deleted the last sound copy of a body](returning-store-deleted-the-last-body.md)
- [An export named a body as lost that a returning store had](returning-store-kept-its-bodies-back.md)
- [A catching up that was given up forgot that a file had been short](reverted-catching-up-forgot-a-short-file.md)
- [A body that had just been mended was repaired again](rewritten-body-was-repaired-twice.md)
- [An object that was written again still counted as lost](rewritten-object-stayed-lost.md)
- [A store that caught up on large commits ran out of heap](saved-bodies-stayed-on-the-heap.md)
- [After a power loss, a damaged table could go back unnoticed](table-went-back-after-a-power-loss.md)
- [Three damaged tables never mended, and one bad row could stop a partition](three-damaged-tables-never-mended.md)
- [Two drains never ended](two-drains-never-ended.md)

## The ledger and its recovery

- [One crash made a restored cluster forget to pause](a-crash-forgot-a-restore.md)
- [One crash during a change of members left no leader](a-removal-left-no-leader.md)
- [The client's cache kept commits that a recovery had lost](cache-kept-lost-commits.md)
- [The cache kept a lost commit for ever](cache-passed-a-lost-commit.md)
- [`ledger add` hung on another spelling, and `ledger remove` could not be run again](changes-of-members-that-did-not-end.md)
- [Prepared transactions that only checked many objects killed the ledger](checks-in-parts-killed-the-ledger.md)
- [Closing the ledger's log could deadlock](closing-the-log-could-deadlock.md)
- [A restored ledger took a commit that was validated in the lost history](commit-validated-in-a-lost-history.md)
- [A leader that only its fellow members reached kept the lead](cut-off-leader-kept-the-lead.md)
- [An empty ledger member stopped while it copied a peer's state](empty-member-stopped-on-a-newer-record.md)
- [An empty member trusted a leader, or a log, that named no database](empty-member-trusted-an-unknown-leader.md)
- [The feed passed over a forced recovery in silence](feed-passed-over-a-recovery.md)
- [A TID that another cluster gave while this one ran](feed-takes-a-tid-of-a-parallel-cluster.md)
- [One flipped bit in a member's file started a forced recovery](flipped-bit-forced-a-recovery.md)
- [Followers kept the whole log on their heaps](followers-cached-the-whole-log.md)
- [A forced recovery could count on a store that the kept log was about to be cut above](forced-recovery-missed-a-cut.md)
- [A forced recovery took a slow member for a missing one](forced-recovery-missed-a-slow-member.md)
- [A copy that had saved only a database's founding records was taken for one of a lost history](founding-records-taken-for-a-lost-history.md)
- [A relay that was frozen passes on records that the ledger has lost](frozen-relay-passes-on-lost-records.md)
- [Gateways joined the database that empty members founded](gateway-joined-an-empty-ledger.md)
- [A leader whose entries did not arrive kept the lead](half-dead-leader-kept-the-lead.md)
- [A handover could stop commits for over five seconds](handover-stopped-commits-for-five-seconds.md)
- [An empty ledger stopped the stores for good](held-pull-answered-by-another-database.md)
- [Idle connections to Raft's port stopped a ledger member](idle-connections-at-rafts-port.md)
- [A late heartbeat made a running node look silent](late-heartbeat-silenced-a-node.md)
- [A test stopped the leader before every member was proven](leader-stopped-before-all-were-proven.md)
- [A leader that gateways reached, but no store did, kept the lead](leader-without-stores-keeps-the-lead.md)
- [A ledger member trusted the page cache after a failed fsync](ledger-trusted-pages-after-failed-fsync.md)
- [Listings of a large commit killed the ledger](listings-of-a-large-commit-killed-the-ledger.md)
- [A lock was held while a commit's parts were read](lock-held-while-parts-were-read.md)
- [A member that had lost part of the kept log counted as sound](member-proven-without-the-kept-log.md)
- [A member with an old disk stopped if the others were slow to start](old-disk-stopped-before-the-others-started.md)
- [A member that was once alone could spoil the ledger's log](once-lone-member-undid-commits.md)
- [One legal commit stopped every ledger member, again at each restart](one-commit-stopped-the-ledger.md)
- [The ledger took a collector's record from a lost history](record-from-a-lost-history.md)
- [After a forced recovery, stores deleted what a salvage needed](recovery-deleted-what-salvage-needed.md)
- [A forced recovery relied on a store that had missed an import](recovery-relied-on-a-store-that-missed-an-import.md)
- [A forced recovery relied on a damaged copy](recovery-trusted-a-damaged-store.md)
- [Request ids filled the ledger's heap](request-ids-filled-the-heap.md)
- [A restored cluster answered at the old database's TIDs](restored-cluster-answered-an-old-tid.md)
- [A restored ledger gave the same TIDs again, and lost new commits](restored-ledger-gave-the-same-tids.md)
- [A restored ledger gave ids again](restored-ledger-gives-ids-again.md)
- [A follower that answered heartbeats got no entries](silent-append-connection.md)
- [A ledger member with a slow disk ran out of heap](slow-follower-ran-out-of-heap.md)
- [Slow members kept the lead in two cases that 0.4.0 had handled](slow-members-kept-the-lead.md)
- [A leader whose disk stalled never handed over](stalled-leader-never-handed-over.md)
- [Not a bug: the status of a deposed leader](status-from-a-deposed-leader.md)
- [A ZODB transaction committed what it had read from lost commits](zodb-committed-what-a-recovery-had-lost.md)

## Gateways, clients and commits

- [Abandoned calls starved the stores' log](abandoned-calls-starved-the-stores-log.md)
- [An abort gave 0 for a transaction that was stored](abort-denied-a-resolved-commit.md)
- [Four calls that the manual allows failed](allowed-calls-failed.md)
- [An attachment that had lost its end could be linked](attachment-cut-by-a-recovery-was-linked.md)
- [The client's cache answered from before a pause](cache-fresh-after-a-pause.md)
- [The cache showed an object as reclaimed after a recovery had brought it back](cache-kept-a-lost-sweep.md)
- [The cache counted as fresh behind a slow feed](cache-was-fresh-behind-a-slow-feed.md)
- [A call timed out although one gateway worked](calls-timed-out-among-frozen-gateways.md)
- [Replies that nobody counted killed gateways](cancelled-replies-killed-a-gateway.md)
- [Commits with many checks stopped every gateway](checks-filled-the-gateways-heap.md)
- [Behind one address, clients stayed on a gateway that had lost the ledger](client-stayed-on-a-cut-gateway.md)
- [Clients kept returning to a gateway that reached no store](clients-returned-to-a-gateway-without-stores.md)
- [A closed Java subscription never freed its last page](closed-subscription-kept-a-page.md)
- [A pass over a cold index read its blocks one by one](cold-pass-read-row-by-row.md)
- [A connection that never opened was not dialled again](connection-that-never-opened.md)
- [Dead clients kept their connections for an hour](dead-clients-kept-connections.md)
- [Dropping a much repeated id from a wide list stalled its stores](drop-of-a-repeated-id-stalled-stores.md)
- [Adding a document to one of several wide folders loaded the whole list](edits-loaded-whole-lists.md)
- [Edits of many wide lists stalled other commits](edits-of-cold-lists-stalled-commits.md)
- [A fetch was answered at a lost TID](fetch-answered-at-a-lost-tid.md)
- [A late finish committed a transaction whose abort was lost](finish-after-a-lost-abort.md)
- [Previews had no bound, and the largest reads starved](floods-of-large-calls.md)
- [A gateway that woke from a long freeze made an edit again](frozen-gateway-edited-twice.md)
- [While one kind of call was refused, a frozen gateway went on getting a third of the rest](frozen-gateway-keeps-getting-calls.md)
- [One frozen gateway got an upload reclaimed](frozen-gateway-lost-an-upload.md)
- [Half-finished TLS handshakes used up a gateway](handshakes-used-up-a-gateway.md)
- [Idle connections with no token stopped a gateway](idle-connections-stopped-a-gateway.md)
- [A pipe that reached its two minutes ended with `INTERNAL`](idle-pipe-ends-as-internal.md)
- [Java took its own slow upload for the gateway's silence](java-took-its-upload-for-silence.md)
- [A JSON read of long ids was refused far below the limit](json-read-of-long-ids-was-too-large.md)
- [A dated transaction in parts was forgotten after seconds](lapsed-parts-were-called-forgotten.md)
- [One large commit with many subscribers stalled every gateway](large-commit-stalled-the-feed.md)
- [Small requests with large replies stopped the gateways](large-replies-stopped-the-gateways.md)
- [The largest commit could stop a collector if it all fell in one partition](largest-commit-in-one-partition.md)
- [A late repeat was taken for a new request](late-repeat-was-taken-for-new.md)
- [A lease ended while the stores were away](lease-ended-while-stores-were-away.md)
- [An outage of the gateways used up a lease's five minutes](lease-was-used-up-by-an-outage.md)
- [A long poll failed with its gateway, and never tried another](long-poll-never-failed-over.md)
- [A part that came after the prepare was acknowledged, and never stored](new-part-after-the-prepare.md)
- [One read at an old snapshot stopped every store](old-snapshot-read-stopped-the-stores.md)
- [A transaction that took over five minutes to send never committed](parts-expired-while-they-arrived.md)
- [Parts that could be staged but never prepared](parts-staged-past-the-limit.md)
- [A running ZODB site did not follow its `trust` file](python-kept-the-old-authority.md)
- [A commit that was refused for good could be stored later](refused-commit-stored-later.md)
- [A refused prepare kept its locks, and a repeated refusal named no object](refused-prepare-kept-its-locks.md)
- [A vote that a full disk refused kept its locks](refused-vote-kept-locks-on-a-full-disk.md)
- [A renewal prepared again what a recovery had lost](renewal-prepared-a-lost-vote.md)
- [A stored transaction in parts was called invalid when it was repeated](repeated-stage-was-invalid.md)
- [Waiting replies were bounded only for each connection](replies-were-bounded-only-by-connection.md)
- [A `requestId`'s limit counts UTF-16 units](request-id-counts-utf-16-units.md)
- [A request id gave an application an operator’s rights](request-id-made-an-operator.md)
- [With one gateway frozen, half of all `preview`, `grace` and `audit` commands hung](slow-call-waits-on-a-frozen-gateway.md)
- [One frozen gateway ended the lease of a large vote](slow-renewal-ended-votes.md)
- [A commit that took over 20 s to validate was never made](slow-validation-never-commits.md)
- [400 small commits stopped every store](small-commits-stopped-the-stores.md)
- [A small gateway's TOO_LARGE was not final](small-gateways-refusal-was-not-final.md)
- [After an election, a small node that is down no longer lowers the limits](small-node-was-forgotten.md)
- [Staged parts lost their lease while no gateway ran](staged-parts-lost-their-lease.md)
- [After a rebuild, the status named a commit that never was](status-named-a-commit-that-never-was.md)
- [Clients said that a stored commit was not stored](stored-commit-was-called-refused.md)
- [In an upgrade, the repeat of a stored edit was called invalid](stored-edit-was-called-invalid-in-an-upgrade.md)
- [A subscription never got past a reply that took over 3 s to arrive](subscription-restarts-a-slow-reply.md)
- [Past 1,024 subscriptions to a gateway, every other call of that Java client failed](subscriptions-starve-other-calls.md)
- [A commit was refused as TOO_LARGE and then stored](too-large-commit-was-stored.md)
- [`transact` failed because an object that it only read had gone](transact-failed-on-what-it-only-read.md)
- [Transactions in parts waited for each other until their leases ended](transactions-in-parts-deadlocked.md)
- [An undated request committed after its abort or refusal](undated-copy-committed-after-its-abort.md)
- [A full disk let a running upload be reclaimed](upload-reclaimed-on-a-full-disk.md)
- [A legal wide commit was never made, and blocked every store](wide-commit-blocked-the-stores.md)
- [An undated write of a reclaimed object is forgotten (open)](write-of-a-reclaimed-object-was-forgotten.md)
- [An append lost a blob's content, once its local copy had been trimmed](zodb-append-lost-a-trimmed-blob.md)

## ZODB and its migration

- [What only another ZODB database referred to was reclaimed](another-database-kept-nothing.md)
- [A benchmark changed a database that was in use](bench-changed-a-live-database.md)
- [The blob cache filled its disk, and stayed full](blob-cache-filled-its-disk.md)
- [A blob that ended like a migrated record could not be read](blob-taken-for-a-migrated-record.md)
- [`restore --check` covered a TID that `restore --at` refused](check-covered-a-tid-that-restore-refused.md)
- [`--finish` missed a site behind a symbolic link, and three smaller faults](finish-missed-a-site-behind-a-link.md)
- [One database of a transaction can commit without the other](finish-tears-two-databases.md)
- [A historical connection saw half of a transaction from before a migration's end](historical-read-saw-an-earlier-copy.md)
- [An import or a restore resets `_p_mtime`](import-resets-modification-times.md)
- [The keeper hid a deletion that was made before the release](keeper-hides-a-deletion.md)
- [A killed `--release` stopped reclaiming for a day](killed-release-left-its-hold.md)
- [The migration checked its copy against the iterator that made it](migration-checked-itself.md)
- [`--finish` ended the migration while a worker went on committing](migration-ended-beside-a-writer.md)
- [What only a mounted database referred to was reclaimed after a migration](migration-lost-what-a-mount-used.md)
- [The migration copied a lagging ZEO replica](migration-read-a-replica.md)
- [A migration through ZEO stored half a blob](migration-stored-half-a-blob.md)
- [A migration took a mounted database for the main one](migration-took-a-mounted-database.md)
- [A blob in a snapshot past the window was called missing](old-blob-was-called-missing.md)
- [An ordinary pack forced a new migration](pack-ended-the-migration.md)
- [After a takeover, a refused read was taken for "no such version"](refused-read-was-taken-for-no-version.md)
- [`relink` was taken between a migration and the site's first start](relink-taken-after-a-migration.md)
- [`winnow-zodb restore --oid` brought back an old version, or a folder's front page](restore-by-oid-took-a-namesake.md)
- [`winnow-zodb restore` failed again and again beside one editor](restore-lost-to-one-editor.md)
- [On a migrated site, `winnow-zodb restore` lost comments and history](restore-took-the-keeper-for-a-user.md)
- [`winnow-zodb restore` turned back a live object, and hid Plone's comments](restore-turned-back-a-live-object.md)
- [An item that was restored twice could get a wrong place in its folder](restored-twice-took-a-wrong-place.md)
- [The runbook led to an undo of the migration](runbook-undid-the-migration.md)
- [A second `--finish` vouched for a blob that the first had left out](second-finish-compared-nothing.md)
- [The short cut-over missed objects that had gone back to older states](short-cut-over-missed-older-states.md)
- [An exception from a signal broke a ZODB connection](signal-broke-a-zodb-connection.md)
- [The storage refused a long vote, a reader's token and a byte order mark](storage-refused-a-long-vote-a-reader-and-a-bom.md)
- [Later commits made `winnow-zodb` crash, or miss a deletion](trash-died-or-missed-after-later-commits.md)
- [One later edit ended every undo of a deleted Plone folder](undo-tab-promised-too-much.md)
- [`winnow undo` turned a migrated object's `_p_serial` back](undo-turned-a-serial-back.md)
- [A `.zexp` export silently left objects out](zodb-export-left-objects-out.md)
- [Three things that the ZODB storage missed after a forced recovery](zodb-missed-what-a-recovery-lost.md)
- [Three transactions that FileStorage takes were refused](zodb-refused-what-filestorage-takes.md)
- [`winnow-zodb trash` listed an item that had just been added](zodb-trash-listed-a-live-item.md)

## Nodes, commands and the rest

- [Some of an operator's actions leave no record](actions-without-a-record.md)
- [A collector could answer for the dead store whose address it had taken](another-role-answered-for-a-dead-node.md)
- [The release archive lacked the upgrade steps](archive-lacked-the-changelog.md)
- [`can-stop` allowed stops that ended all service](can-stop-counted-what-was-not-there.md)
- [Valid certificates were refused, and useless ones were issued](certificates-were-misjudged.md)
- [Commits were slowed without an overload](commits-slowed-without-overload.md)
- [A prepare with `keepLocks` could report conflicts without holding its locks](conflicts-came-without-their-locks.md)
- [Dead tokens worked again](dead-tokens-worked-again.md)
- [Running out of direct memory did not stop a node](direct-memory-did-not-stop-a-node.md)
- [Five wrong assumptions about libraries and the kernel](disk-calls-that-differ-from-their-names.md)
- [After a JDK update, `down` stopped nothing and exited 0](down-after-a-jdk-update.md)
- [An empty `dir` made the working directory the node's folder](empty-dir-took-the-working-directory.md)
- [Two failures that no node can see](failures-that-no-node-can-see.md)
- [The migration's final check replaced a good copy with an old state](final-check-rolled-back-a-good-copy.md)
- [An upgrade was finalized while a member was down](finalizing-ignored-a-silent-member.md)
- [A finished edit on a full disk stopped every store](finished-edit-stopped-every-store.md)
- [The health and an alert hid trouble](health-hid-trouble.md)
- [The status was healthy on the last word of a node that had been emptied](healthy-on-a-dead-nodes-word.md)
- [An IPv6 node's default name is refused as `--name`](ipv6-default-name-is-refused.md)
- [`add-hold` failed for ever if its JSON had the field `shorten`](json-shorten-always-failed.md)
- [A secret that others could read or write was accepted](loose-secret-was-accepted.md)
- [A volume's `lost+found` inside `data/` stopped a store](lost-and-found-stopped-a-store.md)
- [A command whose output could not be written exited 0](lost-output-exited-0.md)
- [Maintenance took steps that it should not have](maintenance-began-again.md)
- [A gateway's name kept a dead store listed as up](name-kept-a-dead-store-up.md)
- [A growing buffer of Netty's could overwrite others](netty-buffer-overwrote-its-neighbours.md)
- [newId failed long before its timeout](new-id-inherited-a-deadline.md)
- [Nodes outgrew their memory, and the kernel killed stores](nodes-outgrew-their-memory.md)
- [Nodes that swapped IP addresses stopped all commits](nodes-that-swap-addresses.md)
- [A temporary folder mounted `noexec` stopped nodes with no word of why](noexec-temporary-folder.md)
- [Copying a partition stopped the stores that it was copied from](old-lists-stopped-the-peers.md)
- [Starting 0.1.0 once on upgraded folders destroyed the ledger](old-program-wiped-upgraded-folders.md)
- [One cluster hid another's alerts, and the page showed old figures as new](one-cluster-hid-anothers-alerts.md)
- [An announced maintenance paged the operator](planned-work-paged.md)
- [`status | head` said that it may have acted](reading-command-said-it-may-have-acted.md)
- [A large read was refused at the moment that memory came free for it](reads-were-refused-with-memory-free.md)
- [Refusing a sweep destroyed the tops that were not yet relinked](refusal-lost-the-rest.md)
- [A commit that was refused for a reused request id could be stored later](reused-id-refusal-lapsed.md)
- [`upgrade --finalize` refused a database that `serve` ran](serve-could-not-be-finalized.md)
- [Settings that were ignored, or lost in a restore](settings-ignored-or-lost.md)
- [A rotation that was never ended made the next one say "done"](skipped-run-hid-a-rotation.md)
- [Small edits ran every store out of heap, and again at each start](small-edits-killed-every-store.md)
- [Open: stalls and growth that were seen once or twice](stalls-that-were-seen-once.md)
- [Open: steps that take more than they are charged for](steps-that-are-still-undercharged.md)
- [Open: commits that outrun the judge take the reclaim lag past a minute](sudden-overload.md)
- [A command sent the operator's token to whatever had taken a stopped cluster's port](token-went-to-a-stopped-clusters-port.md)
- [A ledger host with `_` in its name was taken, and no cluster formed](underscore-in-a-host-name.md)
- [`up` adopted another user's folder and secret](up-adopted-a-foreign-folder.md)
- [An upgrade in the middle of a fold left dead rows in the index](upgrade-in-a-fold-left-dead-rows.md)
- [An upgrade could not go on after two kinds of failure](upgrade-met-a-failure.md)
- [Partly open: a rebuild, an audit and a purge wait for the slowest machine](waiting-for-the-slowest-machine.md)

## Tests and benchmarks

- [`bench dead-chain --no-import` waited for a collector that it had paused](benchmark-waited-for-its-own-pause.md)
- [The story of a rewrite during an evacuation depended on luck](evacuation-story-depended-on-luck.md)
- [Tests that had been loosened, and rules that had none](loosened-tests.md)
- [The manual contradicted itself in seventeen places](manual-contradicted-itself.md)
- [A Python test lost its ports while its cluster was down](python-test-lost-its-ports.md)
- [The server's tests logged a leaked buffer](tests-leaked-buffers.md)
- [Tests could skip in silence in CI](tests-skipped-in-silence.md)
- [Two tests raced with what they tested](two-tests-raced.md)
- [Java's collector changed the course of a seed](javas-collector-changed-a-seed.md)
- [A checked record and a seed failed through their checkers](checks-that-failed-late.md)
