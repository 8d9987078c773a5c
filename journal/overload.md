# Slowing commits under overload

**Problem.** With more commits than the cluster could take, the reclaim lag grew without end. All runs here are single ones of `bench editorial --rate 6000` with a 10 s window, on 11 nodes that shared four cores of a busy machine.

## What starved

The guess was the pacer. It was wrong: once reclaiming had stopped, hardly any paced work was waiting. The pacer is unchanged.

| code | objects | commits a second | reclaim lag |
| --- | --- | --- | --- |
| before | 200,000 | about 1,800 | 733 s after 808 s. Nothing was reclaimed after 150 s |
| a first limit, alone | 200,000 | down to 83 | 191 s and rising, with 150 refusals a second |
| with `BatchSpan` | 500,000 | about 2,800, never slowed | 25 s at worst, then 5 to 11 s |
| the same | 350,000 | about 2,100, never slowed | 34 s at worst, then 7 to 12 s |

In the first two runs, one detach of a few thousand objects was judged alone for a minute, probably because it had just under 256 tops, which are searched one after another. That is not mended, and the larger libraries do not meet it, so the rows are not a clean comparison.
The judge never recovered from that minute, even with commits nearly stopped. Each row came with its changes through the newest commit, so a batch was full after a few commits. `BatchSpan` looked only about as far as the last full batch got.
[A fuller repair](judge-catching-up.md) has since replaced it.

Also, every round of 32 releases or more waited up to three minutes for sweeps that were behind, which under overload they always are. That was read in the code. A round of small sets now waits 10 s.

## What to slow commits by

| option | built | why, or why not |
| --- | --- | --- |
| The reclaim lag, with a list of excuses | no | A standing question hides overload for days, and a burst has no clear end |
| A delay for each commit, in proportion to the lag | no | Its effect depends on the number of clients. The lag answers a window late, so it would swing |
| **Each stage's front, and a limit near the rate that it is seen to manage** | yes | Standing still and catching up both differ from losing ground, without a rule for each cause |

In the simulator, with commits about three times as fast as one stage:

| begins after | worst lag: judge, sweeps, releases |
| --- | --- |
| five slow moves and 10 s | 62, 50, 51 s |
| **three and 8 s** | 44, 38, 43 s |

A new leader first took the commits before its term to have come at its own current limit. That fed the limit into itself, and it sank to its floor. The limit that it inherited did the same, while the front was among the commits of the first, steep fall. A slow front there now lowers nothing.

The purge lag rose to over 160 s in the last two runs, and fell only in a few steps. A limit from that front's speed would have cut commits to a tenth, so purging's limit follows the lag alone.
That limit has not yet bound in any run.

## On real processes

One run was slowed, for the judge, while a test run shared its four cores. Within 15 s the limit fell to 1,579, and commits from 1,470 a second to about 350. The limit then rose evenly to 7,900 over 100 s.
The reclaim lag was about 16 s at worst, and 523 attempts of 900 clients were turned away. The cut was deeper than needed: a stage that shares its cores with commits manages far more once they slow.

## Since then

Only the analysis still slows commits. [The other stages could not tell an overload from one slow machine](bugs/commits-slowed-without-overload.md#the-brake-was-removed-from-four-stages).
