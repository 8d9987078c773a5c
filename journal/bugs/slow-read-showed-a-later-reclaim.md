# A read that outlasted the window showed a reachable object as reclaimed

- **Found by** seed 84755, on `175ed705`, with a window of 100 ms.
- **Cause.** A gateway asks the stores for their newest versions while it asks the leader for the snapshot. A store that answered a whole window later said "reclaimed", which has no version to compare with the snapshot.
  The leader is asked again only if some of the objects are reclaimed and others are not, so a read of only such objects passed. Nothing was reclaimed early.
- **Fix.** An early "reclaimed" is not kept. The store is asked again at the snapshot, and refuses one that has left the window. A read of a reclaimed object so takes a round trip more.
- **Test.** `OneTripStoriesTest.anEarlyAnswerDoesNotShowAsReclaimedWhatTheSnapshotReaches` failed first.
