# Open: the feed takes a TID that another cluster gave while this one ran

- **Found by** an independent tester (a model), on real processes.
- **How it shows.** A backup is restored beside the old cluster, which takes one more commit. A consumer saves that TID and moves to the new cluster. The feed goes on from it, and never says that every object went back. A read `at` it is answered too.
- **Cause.** A TID is a time. [Those from before the founding or the import](restored-cluster-answered-an-old-tid.md) are refused, but any later number passes.
- **Until it is fixed,** the manual says to throw saved TIDs away.

| option | why it was not built |
| --- | --- |
| Refuse a TID that is not a commit's | Callers may now pass an order's TID or a time of day. A read would need the feed's pages too |
| Let the request name its database, with the status's `founded` | It protects only callers that save it with their TID, so it belongs in a cursor that replaces the bare TID. That is the right fix, and changes the API |

**Test.** `HistoryStoriesTest.norDoesItAfterATidThatAnotherClusterGaveWhileThisOneRan`, which is expected to fail.
