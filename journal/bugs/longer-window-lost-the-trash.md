# A longer window did not keep the orphans that were already due

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** An operator paused after a detach, let its window of 10 s end, set the window to an hour, and resumed. The orphans went 21 s after their detach.
- **Cause.** A set was due once the floor had reached it. The floor goes on during a pause, and never goes back, since the stores prune versions behind it.
- **Fix.** `GraceClock.floorLeftMs` tells for how long the floor itself is inside the present window. Until then the gate refuses every due set, and the versions that a pause kept stay. Lengthening the window also ends the open sets, since one may be sealed.

| option | built | result |
| --- | --- | --- |
| Lower the floor | no | The versions behind it are gone, and every copy relies on its rising |
| Stop the floor during a pause | no | A pause would stop all erasure. It also misses orphans that are overdue for another reason |
| A second floor, for reclaiming | no | Exact, but the index's due lists no longer know their TIDs, so they would have to be queued again |
| Act as a hold does | no | It would also stop the early sweeps of detaches that are inside their window |
| Count all that is below the floor as no older than the floor | yes | It needs no new record, and works beside nodes of 0.3.0 while a new node leads |

- **What it costs.** An orphan that was long overdue, or is approved, also stays for the time that was added. Shortening the window again ends that wait. A due sweep that is tried again first makes one small call to the ledger.
- **Tests.** `LongerWindowStoriesTest`, of which three stories failed before. The oracle checks each reclaimed object's true age against the window of that moment. Before, it checked only the floor's steps.
