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
