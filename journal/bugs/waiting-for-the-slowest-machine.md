# Partly open: a rebuild, an audit and a purge wait for the slowest machine

- **Found by** our own stories, after one slow collector had held up a run on 64 machines.
- **Cause.** A partition's first copy judged, swept and released however slow it was, and a build sent every slice to every copy. Nothing knew that a machine was slow.
- **Fix.** Each collector watches how late the timers of an idle loop ring (`SlowMachine`). After about ten seconds of lateness it calls itself slow. Its copies then come last in the order of leading,
  and a build drops them wherever two others remain. It stays slow for a minute after the last sign, and twice as long each time, so that a long walk cannot be moved back and forth for ever.
- **Tests.** In `SlowCollectorStoriesTest`, the judge, a purge and a rebuild each leave a collector that has been slow for 20 s.

One of four collectors has late timers and a slow disk. The three tests that are expected to fail slow it at the instant when the work begins, and want 5 s.

| 8,000 objects, simulated time | equal collectors | before | slow for 20 s already | slow from that instant | the same, with a hasty trial |
| --- | --- | --- | --- | --- | --- |
| a rebuild | 1.9 s | 33 s | 10.5 s | 32 s | 11 s |
| an audit | 0.3 s | 42 s | not changed | 42 s | 1.3 s |
| reading a reclaimed set's references | 0.8 s | 23 s | 1.1 s | 14 s | 2.1 s |

**The hasty trial** called a machine slow after two late timers, had the others look twice a second, and left its copies out of audits. Two of the three tests passed, and we dropped it all the same.
Two pauses of a JVM would then throw away a walk of minutes, or a third of a build's copies. And an audit exists to check each copy: one that skips a copy which still serves as a witness is only quick because it checks less.
We did not trace where the rebuild's remaining 8 s go.

On real processes at 600 commits a second, the judge's collector ran for 60 ms in every 760. The reclaim lag peaked at 11 s, and was then 1 to 2 s. Without this change it reached 25 s, and 60 s while commits were still slowed. Those are single runs on a crowded machine.

**Costs.** A collector has one more thread, which wakes ten times a second. A build that has dropped a slow collector begins again if both other copies of a partition fail.

**What it does not see.** A slow disk or a slow core makes no timer late, and nor do stops of under 50 ms. A slow owner keeps its build. Below cluster version 5 nothing moves, since older programs cannot be told.
