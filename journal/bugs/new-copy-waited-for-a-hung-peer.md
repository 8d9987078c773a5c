# A new copy waited for the very store that it was to replace

- **Found by** a story that began to fail when unrelated changes moved the simulator's random choices.
- **How it showed.** A store whose disk hung was replaced 18 s late, and later still each time that the new copy chose it as its source.
- **Cause.** Such a store answers probes. A copy begins with a snapshot, which waits for a save that never ends.
- **Fix.** A copy whose save has been under way for ten seconds refuses to begin a new snapshot, so another peer is asked.
- **Not chosen.** Saying so in the answer to a probe, which could not be used during an upgrade.
- **Cost.** If the only peer takes that long to save, the new copy asks more often.
- **Test.** `DrainStoriesTest.aHolderWhoseDiskHasHungForAsLongAsTheDeadAreAwaitedIsReplaced` failed before, and is unchanged.
