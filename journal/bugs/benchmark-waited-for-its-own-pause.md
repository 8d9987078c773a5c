# `bench dead-chain --no-import` waited for a collector that it had paused

- **Found by** an independent tester (a model).
- **How it showed.** It hung after loading, whenever a candidate fell due meanwhile.
- **Cause.** It loads under a pause, and then waited for the reclaim lag to fall.
- **Fix.** Under a pause it waits only for analysis.
- **Test.** `CatchingUpTest`, which tests the condition alone; it was written with the fix. The tester's script no longer hangs, but still exits 1: the benchmark's final count rightly notices the one orphan that the script adds.
