# A busy owner loses its build

**Open,** and no test shows it yet. **Found by** [the second run on 64 machines](../where-the-time-goes.md#the-second-run), with no fault.

The first build of 200 million objects changed its owner five times, and took 369 s. In the run before it had one owner, and took 237 s. It ended, and its audit was clean.

**What we saw.** The owners' machines had no idle time, and their collectors often got only 0.1 to 0.3 of the core, since the store beside them comes first. A deputy takes over after 5 s without a report, unless the owner answers within 2 s.
Each new owner began the audit's mark again. The old owner's mark went on trying other copies for minutes, with hundreds of lines in its log. One machine was also much slower than the rest, and missed heartbeats.

**Not known** is whether that machine or a change to audits made the difference between the runs.

**The likely fix** is of the same kind as [the judge's](two-judges-undid-each-other.md): silence is taken for death. The log already names the owner, so a lease there could replace the deputies. A mark should also stop when its owner has lost the build.
