# Nothing went on while all copies of a partition were behind the log

- **Found by** [the run with two billion objects](../two-billion-objects.md#why-the-burst-failed), where the three copies of the hot partition were up to 120 s behind.
- **Cause.** A copy that is behind refuses a call for a position that it lacks, so that the caller asks another. When all refused, the work began again, and then needed a later position. With any lasting lag it never ended.
- **Fix.** Work keeps its position, and waits for a copy that is behind but moving (`LaggingCopies`). It gives up on one that stands for 10 s, or that is 10 s behind a copy which could answer.

| what began again | now | the story, before |
| --- | --- | --- |
| A seal lapsed after 2 s, before any witness had come to it | A seal stays until a commit touches a member. One that is past its 2 s is then lifted at once | With a lag of 4 or 20 s, the set stayed |
| A pass of the judge failed after 8 s, and the next was shorter | It waits, and so does every long search | With a lag of 20 s, no verdict in 100 s |
| A leading copy sent a record again because it had not yet applied it | It waits for its own record, for 30 s | One reference was released 21 times |
| A copy that long work had put behind handed on the lead, and lost that work | It keeps the lead during a long walk or condemnation, unless another copy is 10 s ahead | 1,760 ids were condemned for a set of 1,200 |

## The seal

| option | built | verdict |
| --- | --- | --- |
| A longer seal | no | A re-link would wait as long |
| The gate tells a witness what was used since its position | no | The leader would keep that for every commit, and the safety rule would rest on a second source |
| **A seal that holds up nobody does not lapse** | yes | An `Execute` needs the same unbroken seal as before, and no commit waits longer |

Re-links that keep coming still break every seal that a lagging witness needs. That set waits until the lag is under 2 s.

## Changed by reasoning alone

- Every portion of a border needs every partition. With 34 helpers at once, a busy partition would answer them all late, and all would fall back to the judge. There are now eight at a time.
- The judge held four copies of a set that it had found, and now holds two.
- A coordinator that finds another still condemning its set waits, where it used to search the set again after six tries.

## On real processes

Three collectors shared one core with six busy loops for 150 s, from a detach of 300,000 objects on. There were 1,500 commits a second and a window of 60 s. It was one run each, on a crowded machine.
The first commit has only [the earlier fixes](searches-starved-the-log.md). Other changes lie between the two, and the copies were never more than about a second behind when we looked.

| | `ade5d477` | `e9de1456` |
| --- | --- | --- |
| The verdict; the set went after its window, s | 36; 0.9 | 41; 5.4 |
| Reclaim lag at every 30 s, s | 9, 34, 70, 93, 98 | 10, 20, 30, 19, 6 |
| Healthy after every node was killed and started with cold files, s | 31 | 24 |

So the slow return of the collectors after a restart with two billion objects did not show here, and its cause is not known.

**Tests.** `AllCopiesBehindStoriesTest` and `LongCondemnationStoriesTest`. Each story failed before its fix.
