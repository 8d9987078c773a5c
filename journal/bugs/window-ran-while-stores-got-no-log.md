# The window ran while the stores got no log, and stood still through elections

- **Found by** an independent tester (a model) who read the code, and by a story of frequent elections.
- **How it showed.** Stores that were cut off from the log still answered the gateways' probes, so a window could end in the first 15 s in which no re-link could be validated.
  With an election every second, no window ended at all.
- **Cause.** A probe shows only that a copy serves. And a new term takes back all time that no probe has confirmed, while an idle cluster was probed only once a second.
- **Fix.** `RelinkWatch` follows the clock that the best store of the worst partition reports. Once that has stood still for half a second, the time is in doubt and ends no window. After 3 s it is taken back.
  A new leader asks for quick probes at once.

| option | built | result |
| --- | --- | --- |
| A probe waits for the last commit | no | Stores that are steadily 3 s behind would stop all reclaiming, though commits work. It also needs a new format |
| Watch for a standstill in the heartbeats | yes | It works beside nodes of 0.3.0 |

- **A bug that the fix exposed.** A story of holds failed, because the lag under a hold varied with the age of the collectors' last report. That age is not taken off while the wait stands still.
- **What it costs.** The leader looks at every store's copies once a tick. A step that takes all of a partition's stores over 3 s lengthens windows by that much.
- **Tests.** `ShortOutageStoriesTest.norWhileTheStoresAnswerButGetNoLog` and `ReclaimingGoesOnStoriesTest.aWindowGoesOnThoughThereIsAnElectionEverySecond`. Both failed before.
