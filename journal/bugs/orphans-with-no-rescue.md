# Some orphans were offered only a rescue that had to fail

- **Found by** an independent tester (a model), on the page and with `explain`.
- **How it showed.**
  - A write kept a detached folder past its commit's window. Its row was not yet due, and its Undo was refused.
  - A subfolder awaited approval, and its parent's detach was approved. Undo had no parent left to write, and Approve had not said so.
  - `explain` of the end of a chain of 1,500 with parent pointers named no top, and gave no advice.
- **Cause.** The page knew only undos, which end with the commit's versions or its parents. `explain` advised only if it had walked up to the top and the root reached the former parent.
  In the chain, the sweep that found the write had turned the hints toward the end. Each step up then read ahead 256 rows in the wrong direction, and the walk ran out after 550 to 950 steps.
  A first story did not show that, because its ids were spread over the partitions, so nothing was read ahead.

## Fix

A link from a reachable object works for as long as the orphan exists. So every offer now ends there.

- The page's Undo tries the whole undo, then its links, and then `relink-commit` under the former parent or one that the operator chooses. Rows of no known commit, and explanations, have "Link again".
  It also moves on if an undo expires while its dialog is open. That was missing at first for links, and is the likely reason why a test of the page once failed.
- `explain` advises on every orphan, and names `undo` only if its plan is not refused.
- The mark names the top, so `explain` reads that row if its walk is cut short. It calls the former parent enough only if a walk down from the top meets the walk up.
- Approve names the waiting detaches that [would lose a former parent](shared-subtree-of-two-questions.md#the-counts).

| option | built | result |
| --- | --- | --- |
| Keep a commit's versions while a use keeps its orphans | no | One object that is written forever would keep them forever, against the promise of erasure |
| Keep a waiting detach's former parents | no | An approved set would stay for an unrelated question. The operator is told instead, and can undo first |
| Make the read-ahead follow referrers too | no | It would only move the depth at which the top is lost |

## Where bodies hold ids

Winnow cannot write the application's bodies, and its next save would drop a reference that the body lacks. So once the whole undo has ended, only the application can link the orphan.
The page then offers a pause, and names the object. The ZODB chapter has the script. A second root for rescued objects was considered, and not built: it would keep them as a pause does, and the application would still have to link them.

**Tests.** `DeepOrphanStoriesTest` failed first. `RescuePageTest` has the page's cases; two were run with the old page, and failed.
