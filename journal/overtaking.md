# Overtaking on every collector

**The problem.** Due commits overtook the judge only while it searched a large commit, and only on the judge's own loop. A judge that was behind for any other reason held back every orphan.
An independent tester (a model) saw ordinary orphans wait 73 to 94 s beside a stream of range deletes. On 64 machines the one overtaker reclaimed about 500 objects a second, where 7,000 fell due.

## What we built

`Overtaking` runs beside the judge. Whenever that is behind the window, it hands stretches of due TIDs to the collectors, one at a time to each, and the newest first.
The rule for one commit, in `DueCommit`, has not changed. A commit first gets an eighth of its share. Those that need more are searched afterwards, by two partitions of a node at a time, unless theirs is resting from a search that found nothing.

| option | built | verdict |
| --- | --- | --- |
| Each partition takes fixed slices of TIDs, with no coordinator | no | All would have to ask the ledger whether the judge is behind, and a slow one's slices would wait for it |
| The oldest stretch first | no | It repeats what the judge is about to do, and a fresh orphan waits for the backlog |
| Trust the last commit that the judge has heard of | yes | A judge that was stuck on the reply to its verdict knew of no later commit, so nothing overtook. It asks the ledger |
| Search the hard commits of a stretch before reclaiming the rest (`d146f09f`) | earlier | Ordinary orphans wait for searches that nearly always fail |

## Figures

```sh
./winnow bench hard-commits --size 900000 --duration 15s --warm-up 8s --rate 300 --objects 20000 --connections 40 --no-audit
```

That is 20 deletes of 3,000 leaves a second, with a window of 5 s. The cluster had one ledger member, store and gateway, and three collectors with 16 partitions, all on four saturated cores. Each row is one run with its own seed.

| | ordinary orphans after their window: p50, p99 | the judge ends after the stream |
| --- | --- | --- |
| `d146f09f` | 7.9 s, 15.1 s | 141 s |
| Stretches, and [the pass](one-pass.md) | 2.6 s, 12.3 s | 97 s |
| Also an eighth of the looks at first, proofs side by side, and four times the rest | 1.6 s, 2.8 s | 82 s |

The last three changes were not measured apart, and that build had others too. Before them a brief search was limited only in round trips, so it read all the leaves of every range before it gave up.
The stream is short, and the tester's own load was not run again.

## What is left

- The judge took about 0.3 s for each of these commits. Its profile is flat, and the time goes to serial round trips and records. Their own orphans are late, and the reclaim lag shows that.
- Nothing overtakes if the limit is a share, and little does in a tangle or a long queue.
- A proof reads the row of each hub that a deleted document shows, so a slow partition of hubs slows every stretch.
- A new judge offers the whole backlog again, though after the newest commits.
