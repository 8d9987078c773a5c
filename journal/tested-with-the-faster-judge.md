# What testers found beside the faster judge

Three independent testers (models) worked on real processes for 35 to 50 minutes each, on four crowded cores. None saw a commit lost or a reachable object reclaimed.

| what was tried | found | since |
| --- | --- | --- |
| The newest fixes of `561bc5c0`: mends, full disks, standbys, audits and ZODB rescues | [An orphan that a refused paste named was reclaimed](bugs/smaller-refusal-ended-the-keeping.md). [Emptied lists killed a standby](bugs/emptied-lists-killed-a-standby.md). [A restore lost to one editor](bugs/restore-lost-to-one-editor.md). A lead became [a false success of an undo](bugs/undo-passed-over-reclaimed-parents.md) | Fixed, the restore in part. No tester has tried those fixes |
| Falls, raises and runs of commits: about 415 rounds of random graphs against a model, with kills, pauses, rebuilds, nodes of 256 MiB and one rolling upgrade | Three shapes that [had become dearer](falls-and-raises.md#what-we-got-wrong) than in 0.5.0. Counts, previews, undos and audits were exact | Fixed. Only 17 rounds ran on `64f73b89`, and the hedged reseating and the bounds on memory came after them. We ran 98 more rounds of its script on the last version, and all were exact |
| Compaction, plans that yield, and 27,863 edits of wide lists against a model, with kills, nearly full disks, and upgrades and back | [Slow syncs put erasure past the ten minutes](commits-before-space.md#a-wrong-turn), by our own change | Fixed, and tried again once |

A second reader, also a model, went through the changed tests and made five stricter again: `FormatsTest`, `WideListsTest`, `PastTest`, `JudgeHistoriesTest` and `AuditFaultStoriesTest`.
It let two weaker ones stand, because the behaviour changed on purpose: a plan that is behind is no longer assured of the disk, and a short list of refused links keeps an object that was only to be written.

About 20,000 new seeds ran near the end, and one found [a false doubt of the audit](bugs/audit-doubted-what-was-being-revived.md).

## Leads

- A judge's collector of 256 MiB died once while it reseated, before raises were bounded by the heap. Its output was not kept.
- With the judge late, a gateway refused rescues for up to five minutes with "no memory for more large reads". Rescues that wait for the judge may hold that allowance.
- By reading, `SmallGapFinder` forgets a thin set's gaps at a restart, and comes last in the cleaner's turn. `ListEdits.listOf` joins all waiting edits' ids without charging for them.
- With syncs of 80 ms, ordinary dead bodies were 113 s old and still ageing when the run ended.
- Not tried: backups during a removal of rows, a disk that reaches zero in a compaction, tables of gigabytes, approvals of sets that a pass marked, and an upgrade with the last version of the judge.
