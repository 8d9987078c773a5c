# A short manual

**Problem.** The docs had 28 pages and about 60,000 words. They had no tutorial and no glossary, gave exceptions before examples, and repeated the `.proto` and `--help`.

**Choice.** There are twelve chapters by task, with performance and sizing beside them, and six reference pages for what the `.proto` and `--help` leave out.
A package's rules moved into its `package-info.java`, and past runs into this journal. Most tuning values, such as heap shares and batch sizes, are now stated only in the code.

**What the code contradicted.** The runbook quoted a warning, "check this disk", that no store logs. The binary export was described as version 2, without the record that version 4 begins with.

**Commands that a model ran from a fresh clone,** with other folders and ports:

- The tutorial, the demo, the release archive, the three example programs, the simulator and the fault run.
- The commands of the chapters on operations and backup, a drain, a rotation, and an upgrade to the same release. Restores, the rotation and the upgrade had one node of each role.
- The migration, from `Data.fs` to a reclaimed folder, on a small Zope site without Plone.

**Not run in that trial.** Nobody has run the commands for systemd and Docker. The trial also left out `mvn install`, `apt-get`, writing a fixture, the whole test suite, the benchmarks, `relink`, `abort`,
a forced recovery that goes ahead, the upgrade from 0.2.0, nginx, and nodes on separate machines.

**As a newcomer.** A throwaway order, added in Java by the manual's four steps but without a new format version, compiled and reached the ledger's state at the first try.
The table that follows a commit through the code skipped the classes between its entries in four places, such as `CommitBatch` between `Judge` and `SmallCommit`. They were added.
The model that made both trials had written the manual, so they show that the steps work, and not that they are easy.

## The second cut, for 0.5.0

**Problem.** With the new features the manual had grown to 28,234 words, against a limit of 22,000. Words are counted with `cat README.md docs/*.md docs/*/*.md | wc -w`, which includes code and the bars of tables.

**Choice.** The cut left 21,577 words, with a new page on leaving.

- Most of the saving is what stood twice: in two chapters, or also in the `.proto`, `--help`, a metric's `HELP` line or a command's own refusal. The rest that went was detail of behaviour on which no user acts.
- About 900 words moved beside the code that they describe, and so only left the count. They are the binary export (`BinaryFrames`), the steps for a new command (`cli`'s `package-info.java`), nginx with TLS (`examples/nginx.conf`), the wrapped methods of ZODB, some rules of the API (the `.proto`), and [the inner counters](counters.md).
- Shortening every sentence would have kept more facts, but the first cut had already made some of them riddles. Dropping the reference pages would have met the limit alone, but they hold promises that testers check.

**What was wrong.**

| the manual said | what is so |
| --- | --- |
| Commits need two of a partition's three stores | With two killed, eight commits over 80 s each took under 0.2 s. Only erasure waited |
| Stores and collectors decide a commit's size | The smallest heap of any ledger member, store or collector does, and that of the call's gateway |
| "Use five" ledger members, beside an example with three | The example has five, and the guarantees say when they help |
| After a refused undo, first undo the later commit | That takes back someone's work. `--links-only` keeps it, and is what the refusal and `RescueHistoriesTest` try first |
| Nothing on a small site's disk, and earlier "three times the packed database" | It must also hold all that one window replaces or deletes |
| The tutorial's bodies "are erased" 10 s after the drop | The erasure lag still read 20 s |

**The trial.** A model unpacked the archive and installed the Python package into a fresh environment, outside the checkout. It changed only folders, ports and `--memory-mib`. It had also rewritten the pages, so this shows that the steps work, and not that they are easy.

- The tutorial, as extracted from its page, and the Python program.
- A small site: the rescue with a refused undo, `--links-only` and `relink --commit`; an encrypted backup, its check, `restore-subtree`, a restore, an export and an import; a standby with `promote` and `token import`; growth to three of each role; a salvage.
- A Zope site without Plone: the migration, a deletion, `winnow-zodb restore`, and leaving to a `Data.fs` on which Zope then ran and committed. This found one fault, the message "1 items".
- Zones on one machine, whose page named a rack that `up` does not make, and `up --restored` with `token reinstate`.
- A script compared every option in the manual's commands with `--help`, and its names and quoted messages with the sources. All exist.

Not run: systemd, Docker, `mvn install`, a bucket, separate machines, an upgrade and a rotation. Tests cover the last four.

**Files as people write them.** Each sample was rewritten with other line ends, spaces, scripts, quotes and comments. None was misread, and each refusal named the file or the value.

| file | variants | read as expected | refused |
| --- | --- | --- | --- |
| A node's settings, through its parser | 27 | 19 | 8 |
| JSON Lines to import | 15 | 9 | 6 |
| A backup's key | 10 | 9 | 1 |
| A list of tokens | 37 | 12 | 25 |
| `application.json` | 17 | 13 | 4 |
| A plan for `tools/fleet-run`, with a stub for `winnow` | 11 | 9 | 2 |

A plan whose lines end in CR alone is refused as having no line for the host, which does not name the cause.
