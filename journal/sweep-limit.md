# Counting one commit's orphans together

[sweep-questions.md](sweep-questions.md) has since put the question in the log, and made the count go on where the search stops.

**Problem.** With a limit of 5,000, one commit that dropped a folder's 19,800 children was reclaimed unasked: its candidates lie in every
partition, in jobs of 2,048, and the limit applied to each sweep. A sweep that did wait held its slot and its condemned set, bystanders included, and its
approval lived in the leader's memory under a name that changed at each retry.

| option | verdict, by reasoning |
| --- | --- |
| A running total for each commit, at the ledger | Up to the limit is lost before anyone is asked |
| A share of the limit for each candidate | The small children of an emptied folder go, and a commit that moves many objects is stopped for nothing |
| A dry run of the whole commit before any sweep | Exact, and searches everything twice |
| Widen the sweep itself to all of its commits' candidates | Chosen. Exact, and what it counts is what it reclaims |

Ordinary commits still share a sweep: if their total is within the limit, so is each. The job is split only when it is not.

Widening by the job's own commits was not enough. Another commit's candidate that hangs below one of the children finds that child dead, and takes it. So
the search also widens by the commits of the candidates that it finds. The mutant `count_met_commits` shows the loss.

**Cost.** Widening asks every partition, for each sweep. The ledger counts objects, and says that the limit cannot bind while there are fewer, so the default
limit costs a partition at most one question a second (or a window, if that is shorter), and one small row for each tick that moves candidates. A ledger from
0.1.0 has no count and starts from its next id, which is only ever too high. We have not measured a cluster in which the limit binds.

**Asking fewer.** In production the limit does bind, so every ordinary sweep asked all partitions, and read each member again to find its commit.

| option | verdict, by reasoning |
| --- | --- |
| Let a sweep go uncounted below the limit divided by the partitions | Part of a large commit's orphans goes unasked |
| Partitions tell the ledger of their heavy commits, and how far they have looked | Every sweep then waits for the slowest partition |
| Each copy remembers which partitions a commit touched | Chosen. An object is queued only under a commit that used it, so the answers are the same. It is soft state: about an unknown commit all are asked |

The search now reports the members that were ever queued, and only those are read again. A commit whose candidates are all alive is not widened at all.
In the stories, an unlink asks two partitions, and a folder of 501 is read three times (probe, search, witness), not four. Commits that touch more than 64 partitions,
those from before a restart or a rebuild, and those that only a `Suspect` names in a partition, still ask all: `counts_of_all_partitions` shows how often.

**What is left.**
- A partition's cursor cannot pass a job that waits, so after a crash the work since then is done again.
- Candidates that 0.1.0 had already made due have no record of their commit, and count one by one.
- What a search leaves to a later `Release` counts by itself.
- Each partition with a candidate of the commit counts it once for itself.
