# `preview` miscounted objects that moved while it ran

- **Found by** reading, and then shown in the simulator. Each time the preview said that it was complete.

| how it showed | cause | fix |
| --- | --- | --- |
| A document that was always reachable was counted | Its row was read before it moved out of a folder, and the folder's after that was deleted | A walk up that meets a newer drop from outside is made again, at that position. After three walks the object is undecided |
| A document of a detached folder was left out | It moved from a part that had not been read to one that had | The queues are read again for what was queued meanwhile, until a round counts nothing that changed during it. After six rounds the preview is incomplete |

- **Rejected, by reasoning.** Calling a preview incomplete whenever a row is newer than its start: on a busy cluster none would be complete, and `grace` would always refuse. A snapshot: the index keeps no old rows.
- **A wrong guess.** The second round first kept what the first had found reachable. A folder that was deleted in between was then listed with too few objects.
- **What it costs.** A second reading of every partition's queue, and the walks for what was detached during the first round. Not timed.
- **Tests.** `MovingPreviewStoriesTest`, whose two stories both failed before. The simulator's oracle now also judges previews during which something was committed or reclaimed.
