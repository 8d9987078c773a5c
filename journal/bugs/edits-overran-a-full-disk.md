# Edits overran a full disk

**Problem.** The leader counted an edit by the ids that it names. But a store writes a narrow list whole at each edit, and a wide one after a 32nd of it has changed.
On a real disk of 1 GiB, three commits that counted 3.5 MB took about 32 of the last 36 MB. In `SpaceStoriesTest`, dropping one id from each of 21 wide lists stopped all three stores.

| option | verdict |
| --- | --- |
| Count the whole list for every edit | A busy folder would count as gigabytes a second, and be refused on a disk with ample room |
| Count each edit's share of the next rewrite | Not enough: many lists can be one change short of it |
| The share, and room for each list once, until its last edit is durable | Chosen. A prepared transaction keeps that room until it ends |

So on a full disk an edit needs as much room as a write of its list. The lists' sizes are not in the log, so a new leader keeps no room for those of transactions that were prepared before it.
