# Testing after 0.5.0

Independent testers (models) worked on real processes. Three tried 0.5.0 for under an hour each. Six more each read a group of fixes, and tried to break it for half an hour.

## On 0.5.0

| part | what was found | what passed |
| --- | --- | --- |
| A checked record | [Rows that went before the judge](bugs/overtaken-rows-went-before-the-judge.md) | 512,000 commits under 246 faults: no loss, no wrong read, nothing reclaimed early |
| Stores and collectors at their limits | [Four ways to lose a refused link](bugs/full-disk-dropped-refused-links.md), [a store's crash loop](bugs/catching-up-held-all-earlier-rows.md), [a forgotten small node](bugs/small-node-was-forgotten.md) | The largest shapes at 256 MiB under faults |
| Clients and ZODB | [A site behind a link, and three smaller faults](bugs/finish-missed-a-site-behind-a-link.md), [a slow transaction](bugs/parts-expired-while-they-arrived.md), [a deletion on a full disk](bugs/full-disk-refuses-a-deletion-that-writes.md) | 10,000 commits of the ZODB storage and the Java client under faults, and a migration from PostgreSQL |

The recorder is now kept in [`tools/record-check`](../tools/record-check/README.md).

## On the fixes

Every one of the six found bugs that the fixes had caused, though each fix had passed its script and its new tests. Most were of one kind: a rule against a rare disaster also refused, or waited for, something ordinary. Each bug's file has its own.
One also found that [a once-lone member could make sound stores delete](bugs/once-lone-member-undid-commits.md), which 0.5.0 does too. Of the fixes for these finds, only those of the ledger and of admitted calls have had a tester.

New seeds found that the first fix of [builds' patience](bugs/build-gave-up-by-the-clock.md) left a build hanging in about one seed in 700. The 750 seeds that had been run on it were clean.

An independent reviewer (a model) read every test that had been changed. It found six that had become weaker, and four of those were made as strict again. What is left: no test gives `RescueCheck` an undecided explanation, and the oracle owes staged parts their lease only until five minutes after the first. No test rebuilds while collectors run two releases.

## Leads that nobody has followed

**Ledger.**
- Can a once-lone machine make *restarted* newer stores delete? `Siblings.areEnough` compares bare TIDs.
- `token import` leaves the old token valid if its name was reused, though it exits 1. Reusing a name makes the ledger forget the revoked hash.
- `Membership.isStray` may reject the true ledger, if a lone member was moved twice and a restarted node first hears the middle disk. A caller's objection may outlast a forced recovery.
- A leftover `raft.restored` could pause a much later start.
- A busy leader resists its removal. A full disk on a ledger node that is no member may refuse commits.

**Transactions and calls.**
- One client that stages several transactions in turn, with over 8,192 parts in all, can block itself. Waiting for the graphs' room counts toward the five minutes.
- A transaction that gives way stops keeping the orphans that its parts link.
- No client has seen the refusal at 512 waiting calls on real processes.
- With 19 kinds of call flooded at once, a small commit took 27 s. Allowances are for each kind, and add up.
- A collector of 256 MiB once ran out of heap on a wide commit behind a large detach, before the judge's memory was bounded. That shape was not run again.

**Stores and collectors.**
- A live object that 0.5.0 left with a purged support may hide its subtree from every mend.
- An id that moves to a later refusal takes that one's smaller need of room, and staged parts are not counted in it. After `keep`, the status speaks of a full disk though none is.
- The earlier rows of a catching up claim no room on the disk.
- `DiskRoom.admitPart` asks every store, also those that the part does not touch.
- A store's start looks up every region before it erases, and with 16 open segments nearly every read of a large partition opens a file.
- The reclaim lag was about 6 s too low near faults, in 66 of 1,521 looks.
- Not tried: 2 GiB under faults, repair at 85%, EDQUOT, hour-long backlogs, and a mend of supports on many machines.

**Backups.**
- A standby may stick in a copy of its backup, if the old place began a new base after the copy was made.
- A passing 500 or 504 for an existing key may count as damage.
- A `promote` that is killed against a ledger of 0.5.0 may never set the safeguards.

**ZODB and rescues.**
- `undo` may say that all is kept, though a subfolder that a later commit dropped has been reclaimed.
- A migration from RelStorage with history once stopped with "it may be damaged" while packs ran.
- A restored working copy leaves its baseline unlocked. `deleted.csv` has hex oids, and `--oid` takes decimal.
- `winnow-zodb --help` without ZODB ends in a traceback.
