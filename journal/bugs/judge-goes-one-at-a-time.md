# The judge takes three ordinary shapes one object or one commit at a time

**Found by** an independent tester (a model), in 0.5.0, on real processes with no fault.

| what is deleted | on real processes | calls in `JudgeCallsCostTest`, and for its twin |
| --- | --- | --- |
| An archive whose pictures are also under 20 live revisions | With 80,000 pictures, no verdict in 640 s | 13,075 and 30 |
| Documents with parent pointers only inside them | 40 times the calls of documents that also refer to their folder | 815 and 79 |
| Folders of 3,000 objects, one in each commit | 24 times the calls of one commit | 2,335 and 80 |

**Cause,** by the tester's reading. `Confirm` decides objects in batches, and gives up past about 16 rows for each. The rest are climbed from one at a time, with a round trip for each link. And a commit with over 2,048 orphans is judged by itself, but is too small for its walk to spread.

**Fix.** The workers find the dead among all unseated objects together, and the living move up in rank without a climb. [Falls and raises](../falls-and-raises.md) has the options that lost, the wrong guesses and the figures.
The pictures now take 1.9 s and 5,672 calls, and the documents 2,328 calls. For the third shape, a pass now takes [a run of such commits](../runs-of-commits.md).

**Cost.** A verdict has a new field, so raises begin only once an upgrade is finalized. A reseating makes a mend of supports begin again.

**Tests.** The three cases of `JudgeCallsCostTest` were expected to fail, and now take 153, 122 and 105 calls. `ManyUnseatedStoriesTest` checks that the verdicts stay exact.
