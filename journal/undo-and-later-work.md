# An undo and the work of later commits

## The rule

An undo never undoes or orphans the work of another commit unasked. By default it changes nothing, and names what is in the way. `plan-undo` runs the same code without committing, and the page shows its answer.

A whole undo removes the references that its commit T added. An object that the root then does not reach may go only if it [holds what it held after T](bugs/newest-first-was-refused.md), and T created it or it was an orphan before T. The second case keeps "an undo can be undone".

"It was an orphan before T" needs no past graph. Suppose that the root reached it before T. The undo restores what T dropped, so a later commit must have cut that path, and the lowest cut leads to the object or to one of its remaining ancestors. So the gateway asks the ledger which references those lost after T, and [whether one was on a path](bugs/any-later-drop-refused-an-undo.md).
An ancestor that has been reclaimed is no longer in the index. That can happen only once a sweep has run after T left the window, so from then on every older object is in the way.

The check does not ask whether the object is reachable now. With that question, an operator who undoes T and then a later detach of T's parent would lose the same objects in two steps.

## Making the check atomic

| option | why not |
| --- | --- |
| Commit, let the judge count, and take the undo back if it orphaned too much | Applications see the state in between, and a crash leaves it |
| Refuse every undo that removes a reference to an older object | It refuses every move, and most commits on a B-tree |
| Check the version of each object on the path that keeps a subtree | One busy folder above it starves the undo |
| Refuse if any reference to an object on that path is dropped | With parent pointers, references to a folder are dropped all the time. It is used only until the cluster version is 5 |
| The ledger watches just the path's references, and the commit checks the version of each object that may go | Chosen. The leader already watched drops for relinks, and now knows each one's parent |

The search runs in the gateway, on `GetReferrers`, which collectors of 0.3.0 answer too. A plain walk upward drowns in the children of a folder with parent pointers, so it also tries the path that `explain` gives, and looks up each step of it.
It reads no snapshot. A path that it found is safe by the watch. A path that it missed because of a move would give a false refusal, so a drop during the search makes it answer `UNAVAILABLE`.

## An undo of links

A reference is in the way if a later commit dropped it again from the same parent. A drop from another parent is not: without T, the object would still be in T's folder. Counting those would let one change to a list of favourites block the return of a whole folder.
The exception is [the place to which T moved the object](bugs/undo-of-a-moves-links-takes-back-a-delete.md).

The ledger's history of drops has the answer. For a commit that awaits approval, it keeps the later pages that touch the same parents and objects.

## Options and the plan

`--may-detach` and `--skip-conflicts` are how an operator asks. Without them, a site whose bodies hold ids would have no undo while the index is down, and one deleted document would keep thousands in the trash.
The plan is a call of its own, not a flag. A gateway of 0.3.0 ignores an unknown field of a gRPC request, and would have made the undo.

## What it costs

- A whole undo that removes a reference to an older object needs a collector that has caught up. One that removes none, or only references to its own unchanged objects that lead nowhere else, does not.
- The check gives up after about 100,000 objects, or [10 s](bugs/undo-check-outlasts-the-command.md).
- An undo of links whose parent was written again reads the history of drops since T. That grows with the age of T and the rate of drops, and was not measured.
- Until an upgrade from 0.3.0 is finalized, every older object that would be detached is in the way. So is a later drop from any parent, if [the parents' versions](bugs/undo-of-links-blamed-a-wide-save.md) cannot tell.
- For a commit that already awaited approval under 0.3.0, the later pages that had expired by the upgrade are gone, so drops in them are not seen.
