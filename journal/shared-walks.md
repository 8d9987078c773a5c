# Appending to a live list

**Problem.** Each append to a list with a tail pointer makes the old tail a candidate, whose only way to the root is the whole list. A stamp settles only what was queued before its
walk began, so walks must be repeated, but one at a time should do. A list of 300,000 cost 4,800 rows for each append.

Claims did not share these walks, for two reasons. A walk yields only to an older one's trail, and a younger walk that is ahead on the same chain never meets that.
And a candidate that had to wait came up the chain again at each try, as far as the claim.

| option | built | why, or why not |
| --- | --- | --- |
| Whoever meets any trail waits | no | On a ring all can wait for each other, again and again |
| **An older walk ends the younger ones whose trail it is on** | yes | The oldest always finishes. Claims now also begin after 128 round trips, not only after 16,384 rows |
| **A waiting walk adds its path to the claim that it waits for** | yes | It lapses with that claim, and needs no timer of its own |
| Renew a stamp if no object on its path has lost a reference | no | It could reach a few rows an append. But every copy must then know the whole path, and one that forgets it causes a leak |

| rows for each append, at 20 to 50 a second; virtual time, one run each | before | without the first rule | without the second | with both |
| --- | --- | --- | --- | --- |
| 30,000 scattered links, 3 s window | 2,088 | | | 195 |
| 6,000 links, 2 s window (`SharedWalkStoriesTest`) | | 266 | 726 | 114 |

**This misses the aim of 10 rows.** One walk is always under way, so the cost is the walk's speed divided by the rate of appends, or the list's length for each window if that is less.
The lag was 25 s, about two walks, against 21 s before.

Ranks have since [been built, and won](ranks.md). The mechanisms of this entry are gone.
