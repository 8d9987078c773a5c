# One database of a transaction could commit without the other

- **Found by** an independent tester (a model), who read that one database's `finish` can outlast another's lease of five minutes.
- **How it showed.** The first `finish` commits, and all its answers are lost. ZODB then aborts the second database.
- **Cause.** ZODB finishes its databases in turn, and after any exception it aborts them all. Nothing recorded what had been decided.

Tests for the whole kind showed four more ways: a `finish` that arrives after the client has given up, a signal during either `finish`, an outage of the second database, and a second lease that has ended. In each a third database was aborted too.

## Fix

The outcome of the first database to finish is the decision, and that cluster keeps it for 10 minutes. The others' leases are renewed until it is known.

1. If the first `finish` gets no answer, the storage sends `abort` until that gives a TID or 0. It changes over one timeout before the others' five minutes end.
2. With a TID, every other database finishes, even if ZODB tells it to abort. With 0 they abort, and no late `finish` can commit.
3. A later database whose lease has ended votes again, with ZODB's conflict resolution.

A storage is given only a copy of the transaction's metadata. The copies share one `extension` dict, by which the storages find each other.

## Beside another storage

An independent tester (a model) then put two real clusters and a FileStorage into transactions, and froze, killed or cut off a cluster after the vote. Two tears remained.

- **A FileStorage committed, and Winnow did not.** ZODB finishes in the order of the sort keys, and a path comes before `winnow:`. The storage took itself for the only database, so it gave up when its lease had ended. Now `Connection.tpc_finish` is wrapped, and any storage's commit is the decision.
- **A new vote got one timeout**, where a finish gets nine minutes. A signal during it also left a request id that could not be finished. Now the commit records that it needs a vote, and repeats that through an outage.

We did not make Winnow's key sort first. Old and new processes would then take their locks in different orders, and a signal during Winnow's finish would still abort the other storage.

## What is left

A resource that is not a ZODB connection decides nothing, and another storage that finishes after Winnow's follows only as far as ZODB makes it.

The decision lives in the process, as it does for every ZODB storage. So a transaction can still tear if that process dies between two finishes, if a cluster is out of reach for nine minutes or loses the vote in a forced recovery, or if a conflicting commit comes after a lease has ended. Except for the first, the caller gets an `UnfinishedCommitError` that says what has committed.

| option | why not |
| --- | --- |
| Give up the first `finish` before the other lease ends | A frozen gateway still delivers it later |
| Finish the second database while the first is silent | If the client is only cut off from the first, that lease ends. This tears a transaction that would abort whole |
| Leases with no end | A hung client would keep its locks for ever |
| Settle it in a background thread, and return sooner | A script exits after the error, and the thread ends with it |
| Take all of a thread's votes for one transaction | A commit inside another resource's vote would decide for the transaction around it |
| Let a later database learn its outcome by `abort` too | That frees its locks just when it must commit |
| Let the second cluster ask the first when a lease ends | It would cover a dead process, but clusters would need each other's addresses and credentials |

## A dead process, looked at again

Nothing was built. The second cluster holds a vote whose owner has gone silent, and sees the same whether the first has committed or not. So when the lease ends it must guess, or keep the locks until somebody who reaches both clusters tells it. That is the known limit of a two-phase commit.

| option | why not |
| --- | --- |
| Another process of the site finishes what it finds in the first database's commits | It helps only if one is running, and looks within the lease of 30 s. The first vote's metadata would have to name the second's request id, which is chosen later, and anew after some conflicts. Every process would poll the history |
| Keep a vote of several databases locked until such a process decides it | It closes the gap, but a script that dies would leave its objects unwritable until the site or an operator steps in. It needs a new kind of prepare, and a first cluster that remembers the outcome for as long. It is the one that we would build |

`test_all_or_none_commit_though_the_process_dies_between_finishes` is expected to fail, as is the case of a conflict after a lapsed lease.

**Cost.** A commit to several databases may wait for minutes longer than `timeout`. A commit to one is as it was.

**Tests.** `test_two_databases.py` replaces the expected failure. Eight of its first nine cases failed before the fix, and the ninth guards against grouping by thread. Seven more cover the other storage and the new vote. Five of those failed before their fix, and one hung.
