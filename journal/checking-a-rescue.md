# Checking a rescue

## The problem

A rescue adds references, and a reference keeps nothing unless the root reaches its parent. Each front end checked that in its own way, and independent testers (models) got a false success out of each:

| rescue | what it checked | what it missed |
| --- | --- | --- |
| `relink`, `restore-subtree` | the first id | the others, if a live page shared the first |
| `undo` | the first 100 objects that this run wrote | everything, in a second run, which writes nothing. It also exited 0 if the collectors were down |
| the page | the first 20, and the row's top | what later commits had dropped inside the tree, as a recursive delete does |
| `relink --commit` | the parent, beforehand | orphans that a rebuild lists under another TID |

## The check

`RescueCheck` gets the request and the TID of its reply, and not what some attempt wrote. So a second run gets the same verdict. It asks two things:

1. Does the root reach every parent that lost a reference in the commit, or every id of a relink? Up to 1,000 are explained one by one, which needs no verdict of the judge. More are first filtered by their marks, 1,000 to a call.
2. Does anything still wait under the commit's mark? That is the row which the operator saw, so it finds later drops inside the tree and unlinked uploads alike. A whole undo [leaves out what the commit created](bugs/complete-undo-was-called-detached.md).

The answer is kept, still detached or not known, and only the first is a success.

## Options

| option | verdict |
| --- | --- |
| Mend each front end | Four copies in two languages had drifted apart once already |
| Put the verdict into the rescue's reply | Every program would get it. But an undo needs no collector, and would then wait for one, or answer "not known" whenever the judge is a second behind. A repeat could not be told from a new wait |
| Refuse a rescue that would not be enough | A recursive delete takes several undos, and none is enough by itself |
| Walk down from the restored references | It reads the whole tree, and never sees what a later commit took out of it |
| Ask the ledger for all drops since the commit | On a site in use, that is every delete since |
| **A call of its own, `check-rescue`** | Chosen. It only reads, so a client repeats it until the judge has come far enough |

The judge must have passed the rescue, and not the newest commit. Under steady load it is always a little behind that.

## What it costs

- `undo` exits 1 in three cases where it exited 0: the collectors cannot answer within `--timeout`; it puts a reference back into a parent that was already in the trash; or, after `--links-only`, the commit also created objects without a link. In each, something that the operator may believe saved would have been reclaimed. An object that only gets its body back may still be as detached as it was before.
- `undo` waits until the judge has taken the marks off.
- A program that calls `undo` or `relink` must call `check-rescue` itself.
- After a rebuild that left orphans of no known commit, an undo of an earlier commit is "not known" until those are gone. Before the upgrade is finalized the collectors cannot report that, and only the first question protects.
