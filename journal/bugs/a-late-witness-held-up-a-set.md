# A late witness held up a set that was ready

- **Found by** a run on 64 machines, where a condemned set of 50 million objects went 96 s after its window, beside three saturated collectors. That run was not profiled.
- **Cause.** A witness got a rival only while it was still reading. Once it had read its share, every later round waited for it, and a failed call under the seal chose a copy that had read nothing.
- **Fix.** A witness that is 200 ms late gets a rival: any independent copy for a small set, and for a large one a standby that has read its share inside the window. A failed call under the seal keeps a large set's witness.
  The walk that spares part of a large set repeats a failed call alone.
- **Tests.** `LateWitnessStoriesTest` delays reports by 1.5 s. A small set went 3.3 s after its window and a large one 4.6 s; both now take under 1 s.

**What it does not mend.** If all copies of a partition are behind the log, the set [waits for them](all-copies-behind.md). A set with little of its window left has no standby.
