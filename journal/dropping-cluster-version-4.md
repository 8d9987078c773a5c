# Rolling only from the last release

**Problem.** 0.4.0 could run beside 0.3.0, so it had two behaviours in 33 files, chosen by the cluster version. Six known issues existed only in the older one, and every new mechanism would have needed a third form.

**Decision.** A rolling upgrade begins only at a finalized 0.4.0. Older data is still read, and its log is replayed to the same state, but no node acts as 0.3.0 did.
The first step deleted 789 lines of the product and added 181. It deleted 768 lines of tests and added 136.

## An older cluster

After a full stop, the first leader raises the cluster to version 5 in its term's first batch. That is the state which finalizing gave, so nothing else needs to know.

| option | why not |
| --- | --- |
| Make users run 0.4.0 first | Every release must open all older data by itself |
| Raise to the newest version at once | A cluster that was never finalized could not go back to 0.4.0 |
| Refuse every folder that has no `version.json` unless a flag is given | New folders have none either, and the flag would end up in every script |
| Raise the handshake's version | It would shut out the finalized 0.4.0 too |

A node with no `version.json` asks the ledger's members before it touches its folder, in schema 4 and naming no database. An old leader answers in schema 4, and the node refuses to start.
Asking in schema 5 would be wrong twice: 0.3.0 cannot read it, and 0.4.0 takes such a message from its own database as news that the upgrade was finalized.

The check cannot see old nodes whose ledger has no leader just then. By reading, they then take version 5 if they run 0.4.0, and refuse the new node's messages if they run 0.3.0. That was not tried.

## Old questions

The ledger has no record of what a commit orphaned before version 5. While the index lasts, its marks are exact. After a rebuild, such a question's orphans may be counted for another commit.

| option | built | result |
| --- | --- | --- |
| Copy the index's marks to the ledger, and keep every orphan that an old question might own | in 0.4.0 | 230 lines in the collectors, for a case that happens once in a database's life |
| The gate refuses all sweeps while such a question stands | no | A rebuilt index can end the question by a wrong count, and the protection would end with it |
| The build's collector pauses | no | It misses the questions that 0.4.0 has already taken through a rebuild |
| The leader logs a pause that names the question, at a build's marker and at the start of each term | yes | `OldQuestions`, 50 lines |

The pause is the leader's, so the ledger is now upgraded before the collectors. At first the term's start put that pause straight into the log. The leader's own list then lacked it, so `resume` could not end it. The story had hidden that behind a restart, and the real programs showed it.
The pause costs all reclaiming until an operator looks, where 0.4.0 held back only the older orphans.
Other garbage from before version 5 loses its commit at the first rebuild, and counts as one detach, as it did in 0.3.0.

An undo of links across commits of version 4 no longer searches the stores. If the ledger cannot tell whether a later commit dropped the same reference, it is refused, and `--skip-conflicts` makes it.

## Collectors

No commit waits for a collector, so `upgrade` restarts them together. A mix still happens: the `upgrade` of 0.4.0 takes them back one at a time, and so may an operator.
A request among collectors therefore has another id in each schema, and the other release simply does not serve it. Giving each changed request a new id by hand was rejected, because a request can change its meaning and keep its form.
The first version of that rule covered the rebuild too. That was wrong, since stores serve some of those requests, and a rebuild in mid-upgrade would have waited for good.

Rows are not covered. A collector of either release must be able to open the other's table.

## Libraries

RocksDB 11.8.1 and 11.14.0 both write tables of format 7. That number is now set explicitly, so a later default cannot end the way back unnoticed.
`RollingUpgradeTest.fromTheLastRelease` takes the real program of 0.4.0 forward, back, through a mix of collectors and forward again, under load. That also covers Ratis's files and messages.
